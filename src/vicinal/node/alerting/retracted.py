"""Keeps what blocks have told before a retraction removes them, for `vicinal.alerts.retracted`."""

from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from vicinal.alerts.state import Alert, Link, Retracted, State, decode
from vicinal.core.errors import VicinalError
from vicinal.core.timing import DAY_S, SPAN, Timing
from vicinal.node.alerting.disk import RETRACTED, readable
from vicinal.replication.timeline import Retraction
from vicinal.site.files import write_atomic
from vicinal.storage.reader import BlockReader


def keep_alerts(data_dir: Path, cells: Iterable[str], retraction: Retraction, timing: Timing) -> None:
    """Takes the cells oldest first. It is safe to repeat after a crash in which some blocks have gone."""
    path = data_dir / RETRACTED.format(f"{retraction.serial}-{retraction.first}")
    states = (state for cell in cells for state in _states(data_dir, cell, retraction))
    if not path.exists() and (kept := told_in(states, retraction, timing)).links:
        write_atomic(path, msgspec.msgpack.encode(kept))


def told_in(states: Iterable[State], retraction: Retraction, timing: Timing) -> Retracted:
    """What began and ended in the future is left out, as it was of no real time."""
    links: dict[str, Link] = {}
    for state in states:
        for alert in (track.alert for track in state.tracks if track.alert):
            if state.is_checkpoint or alert.id not in links or _is_open(links[alert.id]):
                links[alert.id] = Link(state.window, None, alert)
        for link in state.records:
            links[link.record.id] = (
                link if (link.previous or 0) < retraction.first else replace(link, previous=None)
            )
    present = timing.window_at(retraction.at_s)
    kept = sorted(
        (each for each in links.values() if _is_open(each) or _began(each) <= present), key=_is_open
    )
    until = timing.window_at(max(retraction.at_s, timing.start_s(retraction.first)) + DAY_S)
    return Retracted(retraction.first, retraction.end, present, until, tuple(kept))


def _states(data_dir: Path, cell: str, retraction: Retraction) -> Iterator[State]:
    with suppress(VicinalError), closing(BlockReader(data_dir, cell)) as reader:
        for span in sorted(reader.spans()):
            first, end = max(span * SPAN, retraction.first), min((span + 1) * SPAN, retraction.end)
            summaries = readable(reader, first, end) if first < end else ()
            yield from filter(None, (decode(summary.alerts) for summary in summaries))


def _is_open(link: Link) -> bool:
    return isinstance(link.record, Alert) and link.record.is_open


def _began(link: Link) -> int:
    return link.record.steps[0].window if isinstance(link.record, Alert) else link.record.first
