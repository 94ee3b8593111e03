"""Keeps what blocks have told before a retraction removes them, for the alerts' and the outages' carriers."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing, suppress
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from vicinal.alerts.state import Alert, Gap, Key, Link, Retracted, State, Verdict, decode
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
    links, runs = dict[str, Link](), _VerdictRuns()
    present = timing.window_at(retraction.at_s)
    for state in states:
        if state.live and state.window < present:
            runs.add(state)
        for alert in (track.alert for track in state.tracks if track.alert):
            if state.is_checkpoint or alert.id not in links or _is_open(links[alert.id]):
                links[alert.id] = Link(state.window, None, alert)
        for link in state.records:
            links[link.record.id] = (
                link if (link.previous or 0) < retraction.first else replace(link, previous=None)
            )
    kept = sorted(
        (each for each in links.values() if _is_open(each) or _began(each) <= present), key=_is_open
    )
    until = timing.window_at(max(retraction.at_s, timing.start_s(retraction.first)) + DAY_S)
    return Retracted(retraction.first, retraction.end, present, until, tuple(kept), runs.ended())


class _VerdictRuns:
    """Collects `Retracted.verdicts`."""

    def __init__(self) -> None:
        self._found: list[tuple[Key, Gap, Verdict]] = []
        self._keys: list[Key] = []
        self._since = np.zeros(0, int)
        self._last: State | None = None

    def add(self, state: State) -> None:
        last = self._last
        if last and (last.window + 1, last.rules, last.index) == (state.window, state.rules, state.index):
            self._end(changed := np.flatnonzero(last.judged["verdict"] != state.judged["verdict"]))
            self._since[changed], self._last = state.window, state
        elif state.index:
            self.ended()
            self._keys = [(terms.name, district) for terms, district in state.index.keys(state.rules)]
            self._since, self._last = np.full(len(self._keys), state.window), state

    def ended(self) -> tuple[tuple[Key, Gap, Verdict], ...]:
        self._end(range(len(self._keys)))
        return tuple(self._found)

    def _end(self, series: Iterable[int]) -> None:
        if last := self._last:
            verdicts, end = last.judged["verdict"], last.window + 1
            self._found += (
                (self._keys[at], (int(self._since[at]), end), Verdict(verdicts[at])) for at in series
            )


def _summaries(data_dir: Path, cell: str, first: int, end: int) -> Iterator[Summary]:
    with suppress(VicinalError), closing(BlockReader(data_dir, cell)) as reader:
        for span in sorted(reader.spans()):
            start, stop = max(span * SPAN, first), min((span + 1) * SPAN, end)
            yield from readable(reader, start, stop) if start < stop else ()


def _is_open(link: Link) -> bool:
    return isinstance(link.record, Alert) and link.record.is_open


def _began(link: Link) -> int:
    return link.record.steps[0].window if isinstance(link.record, Alert) else link.record.first
