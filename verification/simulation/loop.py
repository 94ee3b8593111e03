"""An event loop whose clock leaps to the next timer."""

import asyncio


class VirtualLoop(asyncio.BaseEventLoop):
    def __init__(self):
        super().__init__()
        self._now_s = 0.0
        self._selector = self

    def time(self):
        return self._now_s

    def run_in_executor(self, executor, function, *arguments):
        """A thread's work takes a few milliseconds, and happens all at once."""
        done = self.create_future()

        def work():
            if not done.cancelled():
                try:
                    done.set_result(function(*arguments))
                except Exception as error:
                    done.set_exception(error)

        self.call_later(0.004, work)
        return done

    def select(self, timeout_s):
        self._now_s += timeout_s
        return []

    def _process_events(self, events):
        pass

    def _write_to_self(self):
        pass
