"""A report's figures and events as tables, one for each CSV file."""

from collections.abc import Iterator, Mapping, Sequence
from datetime import datetime
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from vicinal.report.calendar import Calendar
from vicinal.report.events import Events
from vicinal.report.figures import Figure, Figures, threshold_of
from vicinal.report.limits import COLUMNS, Limit

SCOPES = ("district", "place", "sensor")
OVER, UNDER, UNDECIDED = "over", "under", "undecided"
EMPTY = pa.table(dict.fromkeys(("id", "kind"), pa.array([], pa.string())))


def figures_table(kinds: Sequence[Figures], scope: str) -> pa.Table:
    """A row for each id and kind."""
    tables = []
    for figures in kinds:
        columns: dict[str, NDArray[Any]] = dict(figures.counts())
        for name, figure in figures.statistics().items():
            columns |= {f"{name}_{end}": values for end, values in figure._asdict().items()}
            columns |= {"mean_estimated": figures.estimated_mean()} if name == "mean" else {}
        tables.append(_rows(figures, scope, {"unit": figures.kind.unit}, columns))
    return pa.concat_tables([EMPTY, *tables], promote_options="default")


def exceedances_table(kinds: Sequence[Figures]) -> pa.Table:
    """A row for each limit and id."""
    tables = [table for figures in kinds for table in _exceedances(figures)]
    return pa.concat_tables(tables or [EMPTY], promote_options="default")


def _exceedances(figures: Figures) -> Iterator[pa.Table]:
    statistics = figures.statistics()
    for limit in figures.limits:
        counted = limit.allowed is not None
        figure = figures.exceedances(limit) if counted else statistics[limit.statistic]
        about = {name: getattr(limit, name) for name in ("name", "statistic", "limit", "unit", "allowed")}
        columns = figure._asdict() | {"verdict": _verdicts(figure, most_for(limit))}
        for scope in SCOPES:
            rows = _rows(figures, scope, about, columns)
            yield rows.add_column(0, "scope", pa.repeat(scope, len(rows)))


def most_for(limit: Limit) -> float:
    """The highest figure that keeps it."""
    return threshold_of(limit) if limit.allowed is None else limit.allowed


def _verdicts(figure: Figure, most: float) -> NDArray[np.str_]:
    return np.select([figure.at_least > most, figure.at_most <= most], [OVER, UNDER], UNDECIDED)


def _rows(
    figures: Figures, scope: str, constants: Mapping[str, object], columns: Mapping[str, NDArray[Any]]
) -> pa.Table:
    ids = sorted(known := figures.series.get(scope, {}))
    series = np.array([known[name] for name in ids], np.intp)
    table = {"id": pa.array(ids, pa.string())}
    table |= {
        name: pa.repeat(each, len(ids)) for name, each in {"kind": figures.kind.name, **constants}.items()
    }
    for name, column in columns.items():
        values = column[series].astype(np.float32) if column.dtype.kind == "f" else column[series]
        table[name] = pa.array(values, from_pandas=True)  # NaN becomes an empty cell.
    return pa.table(table)


def with_names(districts: pa.Table, names: Mapping[str, str]) -> pa.Table:
    column = pa.array([names.get(each, each) for each in districts["id"].to_pylist()], pa.string())
    return districts.add_column(1, "name", column)


def with_listing(sensors: pa.Table, listed: pa.Table) -> pa.Table:
    """Adds what today's list says of each sensor. It says nothing of one that has been retired."""
    joined = sensors.join(listed.flatten(), ["id", "kind"], use_threads=False)
    return joined.sort_by([("kind", "ascending"), ("id", "ascending")])


def limits_table(limits: Sequence[Limit]) -> pa.Table:
    return _table(COLUMNS, list(map(msgspec.structs.astuple, limits)))


def alerts_table(events: Events, calendar: Calendar) -> pa.Table:
    names = ("id", "type", "rule", "district", "severity", "state", "simulated", "summary")
    rows = [
        (*(getattr(each, name) for name in names), *_extent(calendar, each.opened, each.closed))
        for each in events.alerts
    ]
    return _table((*names, "opened", "closed", "hours"), rows)


def outages_table(events: Events, calendar: Calendar) -> pa.Table:
    rows = [
        (
            *(each.id, each.state, each.summary, len(each.gateways)),
            sum(gateway.sensors for gateway in each.gateways),
            *("; ".join(gateway.id for gateway in each.gateways), "; ".join(each.districts)),
            *_extent(calendar, each.start, each.end),
            sum(own.devices for own in each.devices),
        )
        for each in events.outages
    ]
    names = ("id", "state", "summary", "gateways", "sensors", "gateway_ids", "districts")
    return _table((*names, "start", "end", "hours", "devices"), rows)


def _extent(calendar: Calendar, began: datetime, ended: datetime | None) -> tuple[object, ...]:
    """The start and end in local time, and how many hours between them lie in the period."""
    until_s = min(ended.timestamp(), calendar.end_s) if ended else calendar.end_s
    hours = round((until_s - max(began.timestamp(), calendar.start_s)) / 3600, 3)
    return *(each and each.astimezone(calendar.zone).isoformat() for each in (began, ended)), hours


def _table(names: Sequence[str], rows: Sequence[Sequence[object]]) -> pa.Table:
    columns = zip(*rows, strict=True) if rows else [pa.array([], pa.string())] * len(names)
    return pa.table(list(map(pa.array, columns)), names)
