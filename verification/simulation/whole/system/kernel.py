"""Machines, processes and threads that take turns on a virtual clock.

A thread is a greenlet, and runs until it blocks. The clock then leaps to the next event. How long each
wake-up takes is drawn from the seed, which is what varies the order of events from one seed to the next.
"""

import asyncio
import hashlib
import heapq
import itertools
import select
import signal
import struct
import traceback
from random import Random

from greenlet import getcurrent, greenlet

FIRST_PID = 1 << 23
"""Above any real one, so that a call that is not simulated cannot reach a real process."""
TURN_S = 2e-6
WAKE_S, DELAYED_SHARE, DELAYED_S = 1e-4, 0.02, 0.01
"""The mean time that a wake-up takes, and that of the few that must wait for a core."""
_STEP = struct.Struct("<dI")


class Machine:
    def __init__(self, name, booted_s):
        self.name = name
        self.party = None
        """Its end of the links that faults can strike."""
        self.booted_s, self.powered = booted_s, True
        self.clock_error_s = lambda: 0.0
        self.disk = None
        self.installed = lambda module: module
        """The name under which this interpreter has the machine's release of a module."""


class Process:
    """It has the methods of `subprocess.Popen` and `psutil.Process` that are used."""

    def __init__(self, kernel, machine, name, output, parent=None):
        self.kernel, self.machine, self.name, self.output = kernel, machine, name, output
        self.errors = output
        self.pid = next(kernel.pids)
        self.command = [name]
        self.returncode = None
        self.stopped = False
        self.signal_handlers = {}
        self.children, self.threads, self.runnable = [], {}, []
        self.at_exit = {}
        """What the system does for it when it ends, in order. The values are unused."""
        self._waiters = []
        if parent:
            parent.children.append(self)

    def start(self, main, delay_s=0.0):
        def run():
            code = 1
            try:
                main()
                code = 0
            except SystemExit as asked:
                code = asked.code if isinstance(asked.code, int) else int(bool(asked.code))
            except BaseException:
                traceback.print_exc(file=self.errors)
            self.exit(code)

        self.image = f"{self.pid} {self.kernel.now_s}"
        """Names this run of a program."""
        self.kernel.start_thread(self, run, delay_s)

    def exec(self, main, delay_s):
        """Called by the process itself, and does not return."""
        self._release()
        self.start(main, delay_s)
        self.kernel.block()

    def exit(self, code):
        if self.returncode is None:
            self.returncode = code
            self._release()
            for thread in self._waiters:
                self.kernel.wake(thread)
        if self.kernel.process is self:
            self.kernel.block()

    def family(self):
        """Itself and its descendants, as far as they are alive."""
        below = [each for child in self.children for each in child.family()]
        return [self, *below] if self.returncode is None else below

    def cmdline(self):
        return self.command

    def kill(self):
        self.send_signal(signal.SIGKILL)

    def send_signal(self, number):
        if number == signal.SIGSTOP:
            self.stopped = True
        elif number == signal.SIGCONT:
            self.stopped, runnable, self.runnable = False, self.runnable, []
            for thread in runnable:
                self.kernel.wake(thread)
        elif number in self.signal_handlers:
            self.signal_handlers[number]()
        else:
            self.exit(-number)

    def wait(self):
        while self.returncode is None:
            self._waiters.append(getcurrent())
            self.kernel.block()
        return self.returncode

    def _release(self):
        self.kernel.remains.append((self.threads, self.at_exit))
        actions, self.threads, self.at_exit, self.signal_handlers = list(self.at_exit), {}, {}, {}
        for action in actions:
            action()


class Kernel:
    def __init__(self, seed, now_s):
        self.now_s = now_s
        self.random = Random(f"kernel {seed}")
        self.pids = itertools.count(FIRST_PID)
        self.process = None
        """The one that is running."""
        self.remains = []
        """What dead processes held. Were it collected, their `finally` blocks would run."""
        self.trace = hashlib.blake2b(digest_size=8)
        """Of which process ran when."""
        self._events, self._order = [], itertools.count()
        self._poller, self._watchers = select.epoll(), {}
        self._scheduler = getcurrent()

    def run(self, first):
        """Runs all processes until this one has ended."""
        events, poll, watchers = self._events, self._poller.poll, self._watchers
        while first.returncode is None:
            due_s, _, action, arguments = heapq.heappop(events)
            if due_s > self.now_s:
                self.now_s = due_s
            if action(*arguments) is not False:
                for descriptor, _ in poll(0):
                    if watcher := watchers.get(descriptor):
                        watcher()

    def after(self, delay_s, action, *arguments):
        """The action must not block. It may return False to say that it did nothing."""
        heapq.heappush(self._events, (self.now_s + delay_s, next(self._order), action, arguments))

    def watch(self, descriptor, watcher):
        """Calls it whenever there is more to read."""
        self._watchers[descriptor] = watcher
        self._poller.register(descriptor, select.EPOLLIN | select.EPOLLET)

    def unwatch(self, descriptor):
        del self._watchers[descriptor]
        self._poller.unregister(descriptor)

    def start_thread(self, process, function, delay_s=0.0):
        def run():
            function()
            del process.threads[thread]

        thread = greenlet(run, self._scheduler)
        thread.process, thread.turn = process, 0
        process.threads[thread] = None
        self.wake(thread, delay_s)

    def wake(self, thread, delay_s=0.0):
        """Ends the thread's present `block`, and no later one."""
        draw = self.random.random
        delay_s += 2 * draw() * (DELAYED_S if draw() < DELAYED_SHARE else WAKE_S)
        self.after(delay_s, self._resume, thread, thread.turn)

    def block(self, timeout_s=None):
        """Lets the others run. asyncio keeps its loop and task by real thread, so they are put aside."""
        if timeout_s is not None:
            self.wake(getcurrent(), timeout_s)
        loop = asyncio._get_running_loop()
        if task := loop and asyncio.current_task(loop):
            asyncio._leave_task(loop, task)
        asyncio._set_running_loop(None)
        self._scheduler.switch()
        asyncio._set_running_loop(loop)
        if task:
            asyncio._enter_task(loop, task)

    def take_turn(self):
        """Charges a busy thread some time, so that it cannot stop the clock."""
        self.now_s += TURN_S
        if self._events and self._events[0][0] < self.now_s - WAKE_S:
            self.block(0.0)

    def _resume(self, thread, turn):
        process = thread.process
        if turn != thread.turn or thread not in process.threads:
            return False
        thread.turn += 1
        if process.stopped:
            process.runnable.append(thread)
            return False
        self.trace.update(_STEP.pack(self.now_s, process.pid))
        outer, self.process = self.process, process
        thread.switch()
        self.process = outer
        return True
