"""Reads the times of one of a publisher's files, from one column or several, in the right zone."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from datetime import UTC, timezone, tzinfo
from pathlib import Path

import numpy as np
import pyarrow.compute as pc

from vicinal.core.arrays import Ints
from vicinal.core.errors import InputError
from vicinal.core.hints.stated_zone import hint_of_zone, zone_in
from vicinal.core.timing import DAY_S
from vicinal.recording import zone_clues
from vicinal.recording.clues import Clues
from vicinal.recording.tables.batches import NO_TIME, TableBatch
from vicinal.recording.tables.table import TableHeader, column_name

_MIDNIGHT = r"(\d)[ T]0?0:00(:00(\.0+)?)?$"
"""What spreadsheets and pandas add to a date."""
_ZONE_OFFSET_S_MIN = 1800
_REMEDY = (
    "--time-format and --timezone describe a file's times; the format %s is Unix time. "
    "Repeat --time for a date and a time in several columns"
)


@dataclass(frozen=True)
class TimeOptions:
    columns: Sequence[str] = ("time",)
    """Their cells are joined with spaces."""
    zone: tzinfo | None = None
    pattern: str | None = None


class FileTimes:
    def __init__(
        self, path: Path, header: TableHeader, remarks: Mapping[str, str], options: TimeOptions, clues: Clues
    ) -> None:
        """`remarks` has, by column, the cell of any row of units."""
        self._options, self._clues, self._name = options, clues, " and ".join(options.columns)
        self.unclear: set[str] = set()
        """The local times that a change of the clocks repeats or skips."""
        self.assumes_utc = False
        zones, hints = set[tzinfo](), list[str]()
        for name in options.columns:
            written = header.written[header.position(path, name)]
            heading = f"{written} {remarks.get(column_name(name), '')}".strip()
            if zone := zone_in(written) or zone_in(heading):
                zones.add(zone)
            elif hint := hint_of_zone((), column_name(heading)):
                hints.append(f"the column {hint!r}")
            elif zone_clues.in_heading(written):
                hints.append(f"the column {written!r}")
        if zones and len(zones) + len(hints) > 1:
            raise InputError(f"{path}: the headings of {self._name} name different zones; correct --time")
        self._zone, self._hint = next(iter(zones), None), next(iter(hints), "")

    def read_us(self, batch: TableBatch) -> Ints:
        """Times with no offset go by their heading or the option, which must not disagree."""
        batch, given = self._joined(batch), self._options.zone
        if self._clues.clock and batch.leading and self._are_dates(batch):
            columns = " ".join(f"--time {name!r}" for name in (*self._options.columns, self._clues.clock))
            raise batch.mistake(
                0, f"{self._name} has only dates, and {self._clues.clock!r} may have the time; give {columns}"
            )
        time_us = self._read(batch, self._zone or given or UTC)
        if self._zone and given:
            problem = f"its heading says {self._zone}; drop --timezone, or rename it"
            self._refuse_unless_same(batch, time_us, given, problem)
        elif not (self._zone or given):
            if hint := self._hint or self._clues.zone or self._hint_by_unix_time(batch, time_us):
                problem = f"by {hint} it may be local; give --timezone, even if that is UTC"
                self._refuse_unless_same(batch, time_us, timezone.max, problem)
            first = replace(batch.only(batch.rows == batch.rows[0]), leading=False)
            self.assumes_utc |= bool(self._read(first, timezone.max)[0] != time_us[0])
        return time_us

    def _hint_by_unix_time(self, batch: TableBatch, time_us: Ints) -> str:
        if not (batch.leading and self._clues.unix and time_us[0] != NO_TIME):
            return ""
        heading, time_s = self._clues.unix
        return (
            f"the column {heading!r}" if _ZONE_OFFSET_S_MIN < abs(time_us[0] / 1e6 - time_s) < DAY_S else ""
        )

    def _joined(self, batch: TableBatch) -> TableBatch:
        if len(columns := self._options.columns) == 1:
            return batch
        *dates, clock = map(batch.filled_texts, columns)
        if digits := re.search(r" (%H%M(%S)?)$", self._options.pattern or ""):
            clock = pc.utf8_lpad(clock, len(digits[1]), "0")  # Or else 100 would be 10:00.
        dates = [pc.replace_substring_regex(each, _MIDNIGHT, r"\1") for each in dates]
        return replace(batch, columns={self._name: pc.binary_join_element_wise(*dates, clock, " ")})

    def _read(self, batch: TableBatch, zone: tzinfo) -> Ints:
        try:
            return batch.times_us(self._name, zone, self._options.pattern, self.unclear)
        except InputError as error:
            raise InputError(f"{error}. {_REMEDY}") from None

    def _refuse_unless_same(self, batch: TableBatch, time_us: Ints, zone: tzinfo, problem: str) -> None:
        if (differs := self._read(batch, zone) != time_us).any():
            raise batch.mistake(int(differs.argmax()), f"its time has no offset, and {problem}")

    def _are_dates(self, batch: TableBatch) -> bool:
        if (
            self._options.columns[1:]
            and pc.any(pc.match_substring(batch.filled_texts(self._name), ":")).as_py()
        ):
            return False  # Midnight has been given in a column of its own.
        time_us = self._read(batch, UTC)
        return bool(np.all((time_us % (DAY_S * 10**6) == 0) | (time_us == NO_TIME)))
