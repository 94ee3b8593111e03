"""The open windows of one list of sensors, and their way into the spool."""

from collections import Counter

import numpy as np

from vicinal.core.kinds import Kinds
from vicinal.core.report import decode_report
from vicinal.core.roster import Roster
from vicinal.core.timing import Timing
from vicinal.gateway.spool.spool import Entry, Spool
from vicinal.gateway.windowing.aggregate import Closer
from vicinal.gateway.windowing.buffer import Intake, Sheet


class Book:
    """Everything in it is filed under one clock `origin`. It leaves the reports that it spools in `made`."""

    def __init__(
        self,
        roster: Roster,
        timing: Timing,
        kind_table: Kinds,
        spool: Spool,
        origin: int,
        counters: Counter[str],
        made: list[Entry],
        site: str,
    ) -> None:
        self.roster, self.kind_table = roster, kind_table
        self.intake = Intake(roster, timing, kind_table, self._recall, counters)
        self._closer = Closer(roster, timing, kind_table, site)
        self._spool, self._origin, self._counters, self._made = spool, origin, counters, made
        self._shape, self._digest = (len(roster.sensors), timing.readings), roster.digest()

    def close(self, window: int) -> None:
        if window in self.intake.changed:
            self.report(window)
        elif window - 1 in self.intake.sheets and not self._spool.newest(window, self._origin):
            # The sensors have just fallen silent. Saying so spares the centre its wait for this gateway.
            self._file(window, self._closer.silence(window), Sheet.blank(self._shape).to_bytes())

    def report(self, window: int) -> None:
        sheet = self.intake.sheets[window]
        del self.intake.changed[window]
        if report := self._closer.close(window, sheet.values):
            self._file(window, report, sheet.to_bytes() if np.isnan(sheet.values).any() else b"")

    def flush(self) -> None:
        for window in sorted(self.intake.changed):
            self.report(window)

    def make_room(self, keep_from: int) -> None:
        """When a long backlog of readings has opened too many windows, reports the oldest at once."""
        if len(self.intake.sheets) > self.intake.windows_max:
            for window in sorted(self.intake.changed)[: -self.intake.windows_max // 2]:
                self.report(window)
            self.intake.forget(keep_from)

    def _file(self, window: int, report: bytes, sheet: bytes) -> None:
        self._made.append(self._spool.add(window, self._origin, report, sheet))
        self._counters["reports"] += 1

    def _recall(self, window: int) -> Sheet | None:
        """Without a record, the report will hold only the new readings. The centre keeps the fuller."""
        record = self._spool.newest(window, self._origin)
        if record is None or decode_report(record.report).roster != self._digest:
            return Sheet.blank(self._shape)
        return Sheet.from_bytes(record.sheet, self._shape) if record.sheet else None
