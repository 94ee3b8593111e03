"""Locks, pools of threads and event loops that block in the simulated kernel."""

import asyncio
import itertools
import selectors
import threading
import time
import traceback
from collections import deque
from concurrent.futures import Executor, Future

from greenlet import getcurrent


class Lock:
    kernel = None

    def __init__(self):
        self._held, self._waiting = False, []

    def acquire(self, blocking=True, timeout=-1):
        kernel = self.kernel
        until_s = kernel.now_s + timeout
        while self._held:
            if not blocking or (timeout >= 0 and kernel.now_s >= until_s):
                return False
            self._waiting.append(getcurrent())
            kernel.block(until_s - kernel.now_s if timeout >= 0 else None)
            self._waiting.remove(getcurrent())
        self._held = True
        return True

    def release(self, *_):
        self._held = False
        for thread in self._waiting:
            self.kernel.wake(thread)

    def locked(self):
        return self._held

    __enter__, __exit__ = acquire, release


def start_thread(thread):
    """In place of `threading.Thread.start`."""

    def run():
        try:
            thread.run()
        except Exception:
            traceback.print_exc()
        ended.set()

    ended = threading.Event()
    thread.join, thread.is_alive = ended.wait, lambda: not ended.is_set()
    Lock.kernel.start_thread(Lock.kernel.process, run)


class ThreadPool(Executor):
    """Each process has threads of its own, even in a pool that is a module's global."""

    kernel = None

    def __init__(self, max_workers=None, thread_name_prefix=""):
        self._size = max_workers or 8
        self._queues, self._unfinished = {}, {}

    def submit(self, function, /, *arguments, **options):
        future, process = Future(), self.kernel.process
        self._unfinished[future] = None
        jobs, workers = self._queues.setdefault(process, (deque(), []))
        jobs.append((future, function, arguments, options))
        if len(workers) < self._size:
            workers.append(None)
            self.kernel.start_thread(process, lambda: self._work(jobs, workers))
        return future

    def shutdown(self, wait=True, *, cancel_futures=False):
        for future in list(self._unfinished):
            if not (cancel_futures and future.cancel()) and wait and not future.cancelled():
                future.exception()

    def _work(self, jobs, workers):
        while jobs:
            future, function, arguments, options = jobs.popleft()
            if future.set_running_or_notify_cancel():
                try:
                    result, settle = function(*arguments, **options), future.set_result
                except BaseException as error:
                    result, settle = error, future.set_exception
                settle(result)
            del self._unfinished[future]
        workers.pop()


class _Selector(selectors.EpollSelector):
    def __init__(self, kernel):
        super().__init__()
        self._kernel, self._sleeper = kernel, None
        self._woken = self._may_be_ready = False
        kernel.watch(self.fileno(), self._on_ready)

    def select(self, timeout=None):
        if timeout == 0 or self._woken or self._may_be_ready:
            self._kernel.take_turn()
        else:
            self._sleeper = getcurrent()
            self._kernel.block(timeout)
        self._sleeper, self._woken = None, False
        ready = super().select(0) if self._may_be_ready else []
        self._may_be_ready = bool(ready)
        return ready

    def wake(self):
        sleeper, self._sleeper, self._woken = self._sleeper, None, True
        if sleeper is not None:
            self._kernel.wake(sleeper)

    def _on_ready(self):
        self._may_be_ready = True
        self.wake()

    def close(self):
        self._kernel.unwatch(self.fileno())
        super().close()


_numbers = itertools.count()


def hash_in_order(self):
    """In place of a hash by address, which would give a set another order in each run."""
    try:
        return self._hash
    except AttributeError:
        self._hash = next(_numbers)
        return self._hash


class _Task(asyncio.Task):
    __hash__ = hash_in_order


class EventLoop(asyncio.SelectorEventLoop):
    def __init__(self, kernel):
        super().__init__(_Selector(kernel))
        self._kernel, self._process = kernel, kernel.process
        self._process.at_exit[self._keep_tasks] = None
        self.set_task_factory(lambda loop, work, **options: _Task(work, loop=loop, **options))
        self.time = time.monotonic

    def add_signal_handler(self, number, callback, *arguments):
        self._process.signal_handlers[number] = lambda: self.call_soon_threadsafe(callback, *arguments)

    async def sock_connect(self, sock, address):
        answered = self.create_future()

        def settle(accepted):
            if not answered.done():
                answered.set_result(accepted)

        sock.dial(address, lambda accepted: self.is_closed() or self.call_soon_threadsafe(settle, accepted))
        if not await answered:
            raise ConnectionRefusedError(111, "Connection refused")

    async def shutdown_default_executor(self, timeout=None):
        if self._default_executor:
            self._default_executor.shutdown()

    def close(self):
        self._process.at_exit.pop(self._keep_tasks, None)
        super().close()

    def _keep_tasks(self):
        self._kernel.remains.append(asyncio.all_tasks(self))

    def _write_to_self(self):
        self._selector.wake()

    def _make_self_pipe(self):
        pass

    _close_self_pipe = _make_self_pipe
