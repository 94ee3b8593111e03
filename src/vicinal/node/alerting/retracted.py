"""Keeps what blocks have told before a retraction removes them, for the alerts' and the outages' carriers."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from vicinal.alerts.state import Alert, Link, Retracted, State, decode
from vicinal.core.errors import VicinalError
from vicinal.core.timing import DAY_S, SPAN, Timing
from vicinal.node.alerting.disk import RETRACTED, readable
from vicinal.outages import record
from vicinal.outages.retracted import summed_up
from vicinal.replication.timeline import Retraction
from vicinal.results.block import Summary
from vicinal.site.files import write_atomic
from vicinal.storage.reader import BlockReader


def keep_told(data_dir: Path, cells: Mapping[str, int], retraction: Retraction, timing: Timing) -> None:
    """Takes the cells' ends, oldest first. It is safe to repeat after a crash in which some blocks went."""
    path = data_dir / RETRACTED.format(f"{retraction.serial}-{retraction.first}")
    if path.exists():
        return
    first, end = retraction.first, retraction.end
    states = (decode(each.alerts) for cell in cells for each in _summaries(data_dir, cell, first, end))
    kept = told_in(filter(None, states), retraction, timing)
    for cell, ends in cells.items():
        # With the block before, since a silence that came to nothing is in no later record.
        records = (record.decode(each.outages) for each in _summaries(data_dir, cell, first - 1, end))
        if page := summed_up(filter(None, records), ends < end, max(first, kept.present), timing):
            kept = replace(kept, outages=(*kept.outages, record.encode(page)))
    if kept.links or kept.outages:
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


def _summaries(data_dir: Path, cell: str, first: int, end: int) -> Iterator[Summary]:
    with suppress(VicinalError), closing(BlockReader(data_dir, cell)) as reader:
        for span in sorted(reader.spans()):
            start, stop = max(span * SPAN, first), min((span + 1) * SPAN, end)
            yield from readable(reader, start, stop) if start < stop else ()


def _is_open(link: Link) -> bool:
    return isinstance(link.record, Alert) and link.record.is_open


def _began(link: Link) -> int:
    return link.record.steps[0].window if isinstance(link.record, Alert) else link.record.first
