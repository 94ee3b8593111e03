"""The desk's reads of what its jobs have made. Every call blocks."""

from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from vicinal.client.client import Client
from vicinal.core.dates.zones import zone_of
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.logbook.book import Logbook
from vicinal.opendata.package import plain_rows
from vicinal.recording.tables.times import format_time
from vicinal.results.silence import has_silent_gateway, is_silent
from vicinal.schema.limits import IDS_MAX
from vicinal.schema.text import number, one_of, time_s
from vicinal.validated.currency import lag_behind
from vicinal.validated.files import SCOPES, STEPS, Choice, ValidatedFiles

DAYS_MAX = 31
PATIENCE_S = 5.0


def validated(book: Logbook, client: Client, query: Mapping[str, str], ids: Sequence[str]) -> dict[str, Any]:
    _check_names(query, "from", "to", "tz", "step", "scope", "kind", "id")
    zone = zone_of(query.get("tz", "UTC"))
    start_s, end_s = (time_s(query.get(side, ""), side, zone) for side in ("from", "to"))
    if not 0 < end_s - start_s <= DAYS_MAX * DAY_S + HOUR_S:
        raise InputError(f"to must come after from, by at most {DAYS_MAX} days")
    scope = one_of("scope", query.get("scope", "sensor" if ids else "district"), SCOPES)
    if len(ids) > IDS_MAX or (scope == "sensor" and not ids):
        raise InputError(f"name 1 to {IDS_MAX} with id; `vicinal export --validated` gives all sensors")
    choice = Choice([scope], query["kind"].split(",") if "kind" in query else (), ids)
    step = one_of("step", query.get("step"), STEPS)
    lag = partial(lag_behind, client, end_s=end_s + DAY_S if step == "day" else end_s)
    files = ValidatedFiles(book, PATIENCE_S, choice, lag)
    return {
        "results": [row for rows in files.periods(start_s, end_s, step, zone) for row in plain_rows(rows)]
    }


def devices(checked: tuple[float, pa.Table] | None, query: Mapping[str, str]) -> dict[str, Any]:
    _check_names(query, "silent_hours", "drifting", "district", "kind")
    if checked is None:
        raise Unavailable("the desk has not checked the devices yet; try again in a minute")
    made_s, table = checked
    if "drifting" in query:
        wanted = one_of("drifting", query["drifting"], ("true", "false")) == "true"
        table = table.filter(pc.field("drifting") == wanted)
    for name, column in ("district", "district_id"), ("kind", "kind"):
        if name in query:
            table = table.filter(pc.field(column) == query[name])
    answer: dict[str, Any] = {"as_of": format_time(made_s)}
    if "silent_hours" in query:
        hours = number("silent_hours", query["silent_hours"])
        since_s = min(max(made_s - HOUR_S * hours, 0), made_s)
        cut_off = has_silent_gateway(since_s)
        answer["silent_gateways"] = table.filter(cut_off)["gateway_id"].unique().sort().to_pylist()
        table = table.filter(is_silent(since_s) & ~cut_off)
    return answer | {"devices": plain_rows(table)}


def _check_names(query: Mapping[str, str], *known: str) -> None:
    if unknown := set(query).difference(known):
        raise InputError(f"there is no parameter {min(unknown)!r}; there are {', '.join(known)}")
