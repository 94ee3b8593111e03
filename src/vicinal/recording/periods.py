"""Outages and phases: `outages.csv` and `phases.csv`."""

from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from vicinal.core.errors import InputError
from vicinal.core.sensors.city import City
from vicinal.recording.sensors import not_listed
from vicinal.recording.tables.table import Mistakes, read_rows, write_rows
from vicinal.recording.tables.times import format_time, parse_lone_time_s

OUTAGE_COLUMNS = ("target", "id", "start", "end", "late")
PHASE_COLUMNS = ("name", "start", "end")

_TRUTH = dict.fromkeys(("true", "yes", "y", "1"), True) | dict.fromkeys(("false", "no", "n", "0", ""), False)


class Outage(NamedTuple):
    """A `gateway` or `sensor` is silent in [start_s, end_s). If `late`, its data arrives at `end_s`."""

    target: str
    id: str
    start_s: float
    end_s: float
    late: bool


class Phase(NamedTuple):
    """A period [start_s, end_s) to score separately."""

    name: str
    start_s: float
    end_s: float


def read_outages(path: Path, city: City) -> list[Outage]:
    mistakes = Mistakes(path)
    known = {"gateway": set(city.gateway_ids), "sensor": set(city.sensor_ids)}
    outages = []
    for row, (target, name, start, end, late) in read_rows(path, OUTAGE_COLUMNS, mistakes):
        target = target.lower()
        try:
            if target not in known:
                raise InputError(f"target must be gateway or sensor, not {target!r}")
            if name not in known[target]:
                raise InputError(not_listed(target, name, sorted(known[target])))
            if late.lower() not in _TRUTH:
                raise InputError(f"late must be true or false, not {late!r}")
            outages.append(Outage(target, name, *_span(start, end), _TRUTH[late.lower()]))
        except InputError as error:
            mistakes.add(row, error)
    mistakes.raise_any()
    return outages


def read_phases(path: Path) -> list[Phase]:
    mistakes = Mistakes(path)
    phases = []
    for row, (name, start, end) in read_rows(path, PHASE_COLUMNS, mistakes):
        try:
            if not name:
                raise InputError("name is empty")
            phases.append(Phase(name, *_span(start, end)))
        except InputError as error:
            mistakes.add(row, error)
    mistakes.raise_any()
    return phases


def write_outages(outages: Iterable[Outage], path: Path) -> None:
    rows = (
        (target, name, format_time(start_s), format_time(end_s), str(late).lower())
        for target, name, start_s, end_s, late in outages
    )
    write_rows(path, OUTAGE_COLUMNS, rows)


def write_phases(phases: Iterable[Phase], path: Path) -> None:
    write_rows(path, PHASE_COLUMNS, ((name, *map(format_time, span)) for name, *span in phases))


def _span(start: str, end: str) -> tuple[float, float]:
    start_s, end_s = (parse_lone_time_s(each, short_year=False) for each in (start, end))
    if end_s < start_s:
        raise InputError(f"it ends at {end}, before it starts at {start}")
    return start_s, end_s
