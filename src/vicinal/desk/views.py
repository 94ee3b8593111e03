"""The log's lines, as the API and the pages show them."""

from collections.abc import Iterator
from datetime import UTC, datetime

import msgspec

from vicinal.admin.batches import Outcome
from vicinal.core.timing import time_text
from vicinal.logbook.book import name_of
from vicinal.logbook.entries import (
    Acknowledgement,
    Act,
    Amendment,
    Change,
    Decision,
    Delay,
    Entry,
    Muting,
    Rows,
    Undo,
)

CLERK_SILENCE_S = 120
"""A clerk that runs says why an entry waits more often than this."""


class RowView(msgspec.Struct):
    sensor_id: str
    outcome: str
    detail: str


class Line(msgspec.Struct, omit_defaults=True):
    type: str
    time: datetime
    author: str
    summary: str
    state: str
    """`waiting`, `applied`, `partly_applied`, `refused`, `needs_operator` or `undone`."""
    key: str | None = None
    reason: str = ""
    detail: str = ""
    """Why it waits, or why it is not applied."""
    rows: list[RowView] = []
    configuration: int | None = None
    applies_from: datetime | None = None
    request: Act | None = None


def of_entry(entry: Entry, state: str) -> Line:
    tag, at = str(entry.act.__struct_config__.tag), _moment(entry.at_s)
    return Line(tag, at, entry.author, _summary(entry.act), state, entry.key, entry.reason, request=entry.act)


def of_request(entry: Entry, decision: Decision | None, delay: Delay | None, now_s: float) -> Line:
    """Of an entry that is for the clerk."""
    line = of_entry(entry, "waiting")
    if decision is None:
        if now_s - max(entry.at_s, delay.at_s if delay else 0.0) > CLERK_SILENCE_S:
            line.detail = "the clerk is silent; see that `vicinal clerk` runs, and can reach the store"
        else:
            line.detail = (delay.reasons if delay else {}).get(
                name_of(entry.key), "the clerk has yet to take it"
            )
        return line
    untaken = [each for each in decision.answers if each.outcome in (Outcome.REFUSED, Outcome.NEEDS_OPERATOR)]
    if not untaken:
        line.state = "applied"
    else:
        line.state = "partly_applied" if len(untaken) < len(decision.answers) else untaken[0].outcome
        line.detail = untaken[0].detail
    if isinstance(entry.act, Rows):
        pairs = zip(entry.act.rows, decision.answers, strict=False)
        line.rows = [RowView(row.cells["sensor_id"], each.outcome, each.detail) for row, each in pairs]
    line.configuration = decision.configuration
    line.applies_from = _moment(decision.applies_from_s) if decision.applies_from_s else None
    return line


def of_change(change: Change) -> Line:
    summary = f"Made {'recut' if change.is_recut else 'edit'} {change.number}"
    return Line(
        "configuration", _moment(change.at_s), change.author, summary, "applied", configuration=change.number
    )


def about(sensor: str, entries: list[Entry]) -> Iterator[Entry]:
    keys = {each.key for each in entries if sensor in sensors_named(each.act)}
    return (e for e in entries if e.key in keys or (isinstance(e.act, Undo) and e.act.key in keys))


def sensors_named(act: Act) -> set[str]:
    if isinstance(act, Rows):
        return {row.cells.get("sensor_id", "") for row in act.rows}
    if isinstance(act, Amendment):
        return {act.sensor}
    return {act.id} if isinstance(act, Muting) and act.target == "sensor" else set()


def _summary(act: Act) -> str:
    if isinstance(act, Rows):
        first = act.rows[0]
        if len(act.rows) > 1:
            return f"Edit {len(act.rows):,} rows of the sensor list"
        return f"{(first.action or 'edit').capitalize()} sensor {first.cells['sensor_id']}"
    if isinstance(act, Muting):
        if act.end_s is None:
            return f"End the mute of {act.target} {act.id}"
        return f"Mute {act.target} {act.id} until {time_text(act.end_s)}"
    if isinstance(act, Acknowledgement):
        return f"Acknowledge {act.alert}"
    if isinstance(act, Undo):
        return f"Undo {act.key}"
    period = f"from {time_text(act.start_s)} to {time_text(act.end_s)}"
    terms = f", by a gain of {act.gain:g} and an offset of {act.offset:g}" if act.action == "rescale" else ""
    return f"{act.action.capitalize()} {act.kind or 'all kinds'} of sensor {act.sensor} {period}{terms}"


def _moment(time_s: float) -> datetime:
    return datetime.fromtimestamp(time_s, UTC)
