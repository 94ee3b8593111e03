"""Replays a source and scores its first-published versions at several confidences, with no files."""

from collections.abc import Iterable, Sequence

import numpy as np

from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.recording.source import Frame, Source
from vicinal.replay.run import Publication, Replay
from vicinal.replay.scoreboard import Scoreboard, ScoreSheet
from vicinal.replay.scoring.truth import ResultNumbering
from vicinal.replay.scoring.verdict import Broken, ScoreReport, coverage_broken
from vicinal.results.block import Block
from vicinal.results.table import district_values, sensor_values
from vicinal.site.cells import CELL_SENSORS


class BlockScorer:
    """Scores blocks as arrays. It checks only coverage and failures; `Scorer` checks every promise."""

    def __init__(
        self, source: Source, layouts: list[Layout], confidences: Sequence[float] = (CONFIDENCE_DEFAULT,)
    ) -> None:
        self.numbering = ResultNumbering(source.city, layouts[0].timing, layouts[0].kinds)
        self.board = Scoreboard(self.numbering, source.phases)
        self._layouts, self._confidences = layouts, confidences
        self._rows = [self.numbering.rows_of(layout) for layout in layouts]
        self._windows = 0
        self.failed = 0
        """How many results were unknown because the estimator failed."""

    def add(self, frame: Frame, blocks: Sequence[Block]) -> ScoreSheet:
        """Takes one window's first block from each cell. The sheet can score other methods on that window."""
        numbering, observed = self.numbering, np.ones(len(self.numbering))
        for block, (sensor_rows, district_rows) in zip(blocks, self._rows, strict=True):
            observed[sensor_rows] = block.sensors.count / numbering.readings[sensor_rows]
            observed[district_rows] = block.summary.districts.count / numbering.readings[district_rows]
            for each in block.sensors, block.summary.districts:
                self.failed += int(np.count_nonzero(each.reason == Reason.FAILED))
        sheet = self.board.sheet(numbering.truth(frame), observed)
        self._windows += 1
        for block, layout, (sensor_rows, district_rows) in zip(
            blocks, self._layouts, self._rows, strict=True
        ):
            sensors, districts = (np.flatnonzero(observed[each] < 1) for each in (sensor_rows, district_rows))
            rows = np.concatenate([sensor_rows[sensors], district_rows[districts]])
            plain = np.flatnonzero(~numbering.is_leq[rows])
            pick = np.concatenate([np.arange(len(rows)), plain])
            is_sum = np.arange(len(pick)) >= len(rows)
            scale = np.where(is_sum, numbering.readings[rows[pick]], 1)
            for confidence in self._confidences if len(rows) else ():
                both = (
                    sensor_values(layout, block.sensors, confidence, sensors),
                    district_values(layout, block.summary.districts, confidence, districts),
                )
                mean, lo, hi = np.hstack([(each.mean, each.lo, each.hi) for each in both])[:, pick] * scale
                self.board.add(sheet, confidence, rows[pick], mean, lo, hi, is_sum)
        return sheet

    def add_all(self, publications: Iterable[Publication]) -> None:
        blocks = []
        for publication in publications:
            if publication.frame is not None:
                blocks.append(publication.block)
                if len(blocks) == len(self._layouts):
                    self.add(publication.frame, blocks)
                    blocks = []

    def report(self) -> ScoreReport:
        scores = self.board.scores()
        results = len(self.numbering) + int((~self.numbering.is_leq).sum())
        failed = [Broken("none_failed", self.failed)] if self.failed else []
        return ScoreReport(self._windows, self._windows * results, scores, failed + coverage_broken(scores))


def score_replay(
    source: Source,
    timing: Timing,
    confidences: Sequence[float] = (CONFIDENCE_DEFAULT,),
    cell_sensors: int = CELL_SENSORS,
) -> ScoreReport:
    replay = Replay(source, timing, cell_sensors=cell_sensors)
    scorer = BlockScorer(source, replay.layouts, confidences)
    scorer.add_all(replay)
    return scorer.report()
