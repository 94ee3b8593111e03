"""Puts a gateway's decisions together: `Filing`, `ClockCheck` and `Outbox`.

They touch the spool's files but no socket or timer, so a test can drive them by hand. The clock is watched
before anything is filed or closed by it.
"""

from vicinal.core.errors import InputError
from vicinal.gateway import datagram
from vicinal.gateway.clock import Clock
from vicinal.gateway.clock_check import ClockCheck
from vicinal.gateway.clock_history import ClockHistory
from vicinal.gateway.datagram import Datagram
from vicinal.gateway.filing import Filing
from vicinal.gateway.folder import Folder
from vicinal.gateway.losses import Saved
from vicinal.gateway.memo import Memo
from vicinal.gateway.notices import DROPS, Notices, Tally, listed
from vicinal.gateway.outbox import Outbox
from vicinal.gateway.spool.spool import Entry, Spool
from vicinal.gateway.windowing.fair_queue import Job
from vicinal.site.gateway_file import GatewayFile

UNREADABLE = "files of the spool cannot be read, so their readings wait; check the disk"


class GatewayCore:
    def __init__(self, file: GatewayFile, spool: Spool, notices: Notices, now_s: float) -> None:
        self.gateway, self.site, self.timing = file.roster.gateway, file.site, file.timing
        self.spool, self.notices = spool, notices
        self.folder = Folder(spool.data_dir)
        self.tally = Tally()
        self.counters = self.tally.counts
        self._losses_memo: Memo[Saved] = Memo(spool.data_dir / "losses", Saved, notices)
        self._saved_losses = self._losses_memo.read() or []
        self.tally.losses.restore(self._saved_losses)
        history = ClockHistory(spool, notices, self.timing, now_s)
        self.filing = Filing(file, spool, self.folder, self.tally, history, now_s)
        self.clock_check = ClockCheck(self.filing, history, notices)
        self.outbox = Outbox(file, spool, self.tally, notices, self.clock_check)

    @property
    def file(self) -> GatewayFile:
        return self.filing.file

    @property
    def clock(self) -> Clock:
        return self.filing.clock

    @property
    def plan(self) -> int:
        return self.file.plan

    @property
    def level(self) -> int:
        """The level at which to write the gateway's files. It can rise at any moment."""
        return self.folder.level

    def hear(self, data: bytes, now_s: float) -> bool:
        """Takes a datagram, as `take` does."""
        readings = self.decode(data)
        return readings is not None and self.take(self.filing.job_of(readings, len(data), now_s), now_s)

    def decode(self, data: bytes) -> Datagram | None:
        try:
            return datagram.decode(data)
        except InputError as error:
            self.counters["malformed"] += 1
            self.tally.losses.add("datagrams could not be read", str(error))
            self.notices.tell("malformed", f"dropped a datagram: {error}")
            return None

    def take(self, job: Job, now_s: float) -> bool:
        """Files a message or queues it. Returns whether `step` is now due sooner than it last said."""
        jumped = self.clock_check.watch(now_s)
        return self.filing.take(job, now_s) or jumped

    def step(self, now_s: float) -> tuple[list[Entry], float]:
        """Closes what is due. Returns the reports that were spooled, and when to step again."""
        self.clock_check.watch(now_s)
        return self.filing.step(now_s)

    def spool_open_windows(self, now_s: float) -> None:
        """Spools each as it stands. One that has not ended is sent only once it has."""
        self.clock_check.watch(now_s)  # After a jump that nobody has noticed, they would seem to have ended.
        self.filing.spool_open_windows(now_s)

    def tell_troubles(self, now_s: float) -> None:
        """Brings the notices up to date."""
        self.tally.tell(self.notices)
        buffer = self.filing.present.buffer
        if len(rows := buffer.arrivals.offset(now_s).nonzero()[0]):
            lag_s = max(buffer.arrivals.lag_s[rows].tolist(), key=abs)
            when = f"up to {abs(lag_s):,.0f} s {'after' if lag_s > 0 else 'before'} their stamps"
            names = listed([buffer.names[row] for row in rows])
            self.notices.tell(
                "lag", f"readings keep coming {when}, through a delay or a wrong clock: {names}"
            )
        else:
            self.notices.withdraw("lag")
        if self.clock_check.verified and (count := self.withheld()):
            text = "their time is not known; `vicinal release` lists them, and sends them"
            self.notices.tell("withheld", f"{count:,} reports are withheld: {text}")
        else:
            self.notices.withdraw("withheld")

    def dropped(self) -> list[str]:
        """What it has lately refused. A sensor that is now listed, or that was retired, is no loss."""
        self.tally.losses.retract(
            DROPS["unknown_sensor"], lambda name: any(name in each.buffer.rows for each in self.filing.lists)
        )
        self.keep_losses()
        unreadable = [f"{UNREADABLE}: {listed(names)}" for names in [self.spool.unreadable()] if names]
        return unreadable + self.outbox.stuck() + self.tally.losses.current()

    def keep_losses(self) -> None:
        """Saves what it has lately refused, so that a restart does not hide that."""
        if self._saved_losses != (losses := self.tally.losses.saved()):
            self._saved_losses = losses
            self._losses_memo.write(losses)

    def withheld(self) -> int:
        return sum(self.spool.releasable().values())
