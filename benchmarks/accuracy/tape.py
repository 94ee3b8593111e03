"""Replays a source through the production path, and keeps more than its scores."""

from collections import defaultdict
from collections.abc import Container, Sequence
from dataclasses import replace

import numpy as np

from vicinal.core.quantities.kinds import CHANNELS, LEQ, Kind
from vicinal.core.timing import Timing
from vicinal.recording.source import Source
from vicinal.replay.run import Replay
from vicinal.replay.scoreboard import SILENT, Scoreboard
from vicinal.replay.trial import BlockScorer
from vicinal.results.block import Block
from vicinal.site.cells import CELL_SENSORS

CONFIDENCES = (0.8, 0.9, 0.95, 0.99)
ALL_CONFIDENCES = (0.5, 0.6, 0.7, 0.8, 0.9, 0.95, 0.98, 0.99)
"""For the promise over all estimates. Blocks store some, and the rest are read between those."""
KEPT_CONFIDENCE = 0.95
KEPT = ("window", "row", "scope", "kind", "marks", "truth", "city_range", "mean", "lo", "hi")


class Tape(Scoreboard):
    """Notes where bounds fail, and keeps the averages' results of some windows."""

    def __init__(self, numbering, phases, windows: Container[int]) -> None:
        super().__init__(numbering, phases)
        self._windows, self._kept = windows, []
        self.likely: Tape | None = None
        """The tape of the likely ranges."""
        self._by_window = defaultdict(dict)
        """By confidence and window: (scope and channel, truth below or above) counts of failures."""
        self._by_row = defaultdict(lambda: np.zeros(len(numbering)))
        self._part_filled = defaultdict(lambda: np.zeros(len(numbering)))
        self._group = numbering.scope * CHANNELS + numbering.channel

    def add(self, sheet, confidence, rows, mean, lo, hi, is_sum=False, revised=False) -> None:
        super().add(sheet, confidence, rows, mean, lo, hi, is_sum, revised)
        rows, mean, lo, hi = (each[~is_sum] for each in (rows, mean, lo, hi))
        window, truth, channel = sheet.truth.window, sheet.truth.value[rows], self.numbering.channel[rows]
        sides = truth < lo, truth > hi
        counts = [np.bincount(self._group[rows], side, 2 * CHANNELS) for side in sides]
        by_window = self._by_window[confidence]
        by_window[window] = by_window.get(window, 0) + np.column_stack(counts)
        failed = rows[sides[0] | sides[1]]
        self._by_row[confidence][failed] += 1
        self._part_filled[confidence][failed] += sheet.marks[failed] & SILENT == 0
        if confidence == KEPT_CONFIDENCE and window in self._windows:
            facts = np.full(len(rows), window), rows, self.numbering.scope[rows], channel, sheet.marks[rows]
            columns = *facts, truth, sheet.truth.city_range[channel], mean, lo, hi
            self._kept.append([column[channel != LEQ] for column in columns])

    def kept(self) -> dict[str, np.ndarray]:
        return dict(zip(KEPT, map(np.concatenate, zip(*self._kept, strict=True)), strict=True))

    def failures(self, score) -> str:
        """Which way, when and where the bounds of this score failed."""
        scope = int(score.scope == "district")
        group = scope * CHANNELS + (LEQ if score.stat == "leq" else Kind[score.kind.upper()])
        by_window = self._by_window[score.confidence]
        counts = np.array([each[group] for each in by_window.values()])
        total, rows = counts.sum(), np.flatnonzero(self._group == group)
        if not total:
            return "sums only"
        at = np.searchsorted(np.cumsum(counts.sum(axis=1)), (0.1 * total, 0.9 * total))
        first, last = (np.array(list(by_window))[at] - min(by_window)) * self.numbering.timing.window_s / 60
        place = (
            self.numbering.owner[rows] if scope else self.numbering.city.gateway[self.numbering.owner[rows]]
        )
        by_place = np.sort(np.bincount(place, self._by_row[score.confidence][rows]))[::-1]
        places = np.searchsorted(np.cumsum(by_place), 0.8 * total) + 1
        text = (
            f"truth above in {counts[:, 1].sum() / total:.0%} of {total:.0f} failures; most from minute "
            f"{first:.1f} to {last:.1f} of the loss, in {places} {'district' if scope else 'gateway'}(s)"
        )
        part_filled = self._part_filled[score.confidence][rows].sum() / total
        return text + (f"; {part_filled:.0%} part-filled" if part_filled and not scope else "")


def _likely(block: Block) -> Block:
    summary = replace(block.summary, districts=block.summary.districts.likely())
    return replace(block, summary=summary, sensors=block.sensors.likely())


def play(
    source: Source,
    timing: Timing,
    windows: Container[int] = (),
    confidences: Sequence[float] = CONFIDENCES,
    cut: bool = False,
) -> tuple[Tape, int]:
    """The tape, and how many errors the estimator raised or results it failed."""
    replay = Replay(source, timing, cell_sensors=int(0.6 * len(source.city)) if cut else CELL_SENSORS)
    scorer = BlockScorer(source, replay.layouts, confidences)
    scorer.board = tape = Tape(scorer.numbering, source.phases, windows)
    inner = BlockScorer(source, replay.layouts, (KEPT_CONFIDENCE,))
    inner.board = tape.likely = Tape(scorer.numbering, source.phases, windows)
    firsts = (publication for publication in replay if publication.frame)
    for cells in zip(*[firsts] * len(replay.layouts), strict=True):
        scorer.add(cells[0].frame, [each.block for each in cells])
        inner.add(cells[0].frame, [_likely(each.block) for each in cells])
    return tape, scorer.failed + sum(publisher.errors["estimator"] for publisher in replay.publishers)
