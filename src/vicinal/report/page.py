"""The report's page: a summary of its tables, in one file that needs no other."""

from collections import Counter
from collections.abc import Mapping, Sequence
from datetime import datetime
from typing import Any

import jinja2
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal import __version__
from vicinal.report import charts
from vicinal.report.calendar import Calendar
from vicinal.report.figures import Figures
from vicinal.report.limits import COUNTED, Limit
from vicinal.report.tables import SCOPES, most_for

ROWS_SHOWN = {"district": 50, "place": 25, "sensor": 15}
CHARTS_SHOWN, EVENTS_SHOWN, DATES_SHOWN = 12, 25, 4
TITLES = {"pm25": "PM2.5", "pm10": "PM10", "no2": "NO₂"}

_templates = jinja2.Environment(
    loader=jinja2.PackageLoader("vicinal.report", "."),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)


def render(
    calendar: Calendar,
    confidence: float,
    kinds: Sequence[Figures],
    tables: Mapping[str, pa.Table],
    notes: Sequence[str],
) -> str:
    return _templates.get_template("page.html").render(
        period=period_text(calendar),
        calendar=calendar,
        confidence=confidence,
        notes=notes,
        kinds=[_section(calendar, figures, tables) for figures in kinds],
        counts={name: len(table) for name, table in tables.items()},
        distinct={scope: len(pc.unique(tables[f"{scope}s"]["id"])) for scope in SCOPES},
        capture=pc.mean(tables["sensors"]["capture_percent"]).as_py(),
        alerts=_longest(tables["alerts"], "opened"),
        outages=_longest(tables["outages"], "start"),
        alert_types=Counter(tables["alerts"]["type"].to_pylist()),
        charts=charts,
        counted=COUNTED,
        version=__version__,
        number=_number,
        moment=lambda text: f"{datetime.fromisoformat(text):%-d %b %Y, %H:%M}",
    )


def period_text(calendar: Calendar) -> str:
    start, end = calendar.local(calendar.start_s), calendar.local(calendar.end_s)
    if start.hour or end.hour:
        return f"{start:%-d %B %Y, %H:%M} to {end:%-d %B %Y, %H:%M}"
    return " to ".join(
        dict.fromkeys(f"{each:%-d %B %Y}" for each in (start, calendar.local(calendar.end_s - 1)))
    )


def _section(calendar: Calendar, figures: Figures, tables: Mapping[str, pa.Table]) -> dict[str, Any]:
    kind, is_own = figures.kind, pc.field("kind") == figures.kind.name
    rows = {scope: _highest(tables[f"{scope}s"].filter(is_own), ROWS_SHOWN[scope]) for scope in SCOPES}
    lines = [(row["name"], figures.chart(row["id"])) for row in rows["district"][:CHARTS_SHOWN]]
    means = (
        row[f"mean_{end}"]
        for own in rows.values()
        for row in own
        for end in ("measured", "at_least", "at_most")
    )
    exceedances = tables["exceedances"].filter(is_own)
    return {
        "spec": kind,
        "title": TITLES.get(kind.name, kind.name.replace("_", " ").capitalize()),
        "sizes": {scope: len(figures.series[scope]) for scope in SCOPES if figures.series.get(scope)},
        "rows": rows,
        "means": charts.Scale(each for each in means if each is not None),
        "limits": [(limit, _verdicts(exceedances, limit)) for limit in figures.limits],
        "lines": lines,
        "scale": charts.Scale(np.ravel([figure for _, figure in lines]).tolist()),
        **_time_axis(calendar, len(lines[0][1].measured) if lines else 0),
    }


def _highest(rows: pa.Table, count: int) -> list[dict[str, Any]]:
    order = pc.array_sort_indices(pc.coalesce(rows["mean_estimated"], rows["mean_measured"]), "descending")
    return list(rows.take(order[:count]).to_pylist())


def _verdicts(exceedances: pa.Table, limit: Limit) -> dict[str, Counter[str]]:
    """For each scope: how many have each verdict, and how many are over as `measured`."""
    found = {}
    for scope in SCOPES:
        if rows := exceedances.filter((pc.field("name") == limit.name) & (pc.field("scope") == scope)):
            measured = int((rows["measured"].to_numpy() > most_for(limit)).sum())
            found[scope] = Counter(rows["verdict"].to_pylist(), measured=measured)
    return found


def _time_axis(calendar: Calendar, points: int) -> dict[str, Any]:
    hourly = points == len(calendar.hours)
    starts_s = calendar.starts_s if hourly else [calendar.starts_s[day.hours.start] for day in calendar.days]
    style = (
        "%H:%M"
        if len(calendar.days) == 1
        else "%a %H:%M"
        if hourly
        else "%-d %b"
        if points < 400
        else "%b %Y"
    )
    places = range(0, points, max(-(-points // DATES_SHOWN), 1))
    dates = [(charts.x_of(at, points), calendar.local(starts_s[at]).strftime(style)) for at in places]
    return {"step": "hour" if hourly else "day", "dates": dates}


def _longest(events: pa.Table, start: str) -> list[dict[str, Any]]:
    return sorted(
        sorted(events.to_pylist(), key=lambda row: -row["hours"])[:EVENTS_SHOWN], key=lambda row: row[start]
    )


def _number(value: float | None) -> str:
    if value is None:
        return "–"
    return (
        f"{value:,}" if isinstance(value, int) else f"{value:.2g}" if 0 < abs(value) < 1 else f"{value:,.1f}"
    )
