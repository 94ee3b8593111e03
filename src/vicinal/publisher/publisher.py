"""One cell's path from reports to blocks."""

import logging
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace

import numpy as np

from vicinal.alerts.evaluator import Watch
from vicinal.alerts.rules import Rule
from vicinal.core.estimates import Evidence, Hole, Reason
from vicinal.core.layout import Layout
from vicinal.estimator.engine import Estimator
from vicinal.publisher.district_errors import first_holes, shrink_holes
from vicinal.publisher.districts import district_rows, revised_rows
from vicinal.publisher.indices import Wiring
from vicinal.publisher.observations import Heard
from vicinal.publisher.sensors import (
    estimated_rows,
    silent_rows,
    with_heard,
    without_idle_guesses,
    without_spare_curves,
)
from vicinal.results import codec
from vicinal.results.block import Block, DistrictRows, SensorRows, Summary

log = logging.getLogger(__name__)


class Publisher:
    """`build` leaves no trace, since its block may lose the vote. Only `absorb` teaches the models.

    An error in the estimator or in the alerts is logged and counted, and never holds back real readings.
    """

    def __init__(
        self,
        layout: Layout,
        rules: Sequence[Rule],
        shared: bool = False,
        since: Mapping[str, int] | None = None,
    ) -> None:
        """`shared` says that other replicas publish this cell too. `since` is as for `Watch`."""
        self.layout = layout
        self.estimator = Estimator(layout)
        self.watch = Watch(layout, rules, shared, since)
        self.errors = Counter(estimator=0, alerts=0)
        self.skipped_reports = 0
        self._wiring = Wiring(layout)

    def build(
        self, window: int, previous: tuple[bytes, bytes] | None, reports: list[bytes], halo: list[bytes]
    ) -> tuple[bytes, bytes]:
        """The window's first block if `previous` is None, else its revision: summary and detail."""
        if previous is None:
            return codec.encode(self.first(window, reports, halo))
        return codec.encode(self.revise(codec.decode(*previous), reports))

    def absorb(self, window: int, summary: bytes, detail: bytes, halo: list[bytes]) -> None:
        """Call with every committed block, in any order."""
        self.absorb_block(codec.decode(summary, detail), halo)

    def first(self, window: int, reports: list[bytes], halo: list[bytes]) -> Block:
        heard = Heard.nothing(self._wiring)
        self.skipped_reports += heard.add(window, reports)
        outside = heard.observations(self._wiring.outside)
        heard.add(window, halo, halo=True)
        sensors, holes, evidence = self._estimate(window, heard)
        sensors = without_idle_guesses(self._wiring, sensors, holes)
        sensors, holes = without_spare_curves(sensors, holes)
        districts = district_rows(self._wiring, sensors, holes, heard.pair_variance)
        alerts = b""
        with self._guard("alerts", window):
            alerts = self.watch.decide(window, districts)
        summary = self._summary(window, districts, heard, alerts)
        return Block(summary, sensors, holes, evidence, heard.pair_variance, outside)

    def revise(self, block: Block, reports: list[bytes]) -> Block:
        """Arithmetic on the block alone. A row changes, and its version rises, only if it gains readings."""
        wiring, window = self._wiring, block.summary.window
        heard = Heard.in_block(wiring, block)
        self.skipped_reports += heard.add(window, reports)
        silent = heard.count[self.layout.row_sensor] == 0
        holes, curves = shrink_holes(wiring, block.holes, block.sensors, silent)
        sensors = replace(block.sensors, curves=np.concatenate([block.sensors.curves, curves]))
        sensors, fuller = with_heard(sensors, heard, version_step=1)
        sensors, holes = without_spare_curves(sensors, holes)
        districts, alerts = block.summary.districts, block.summary.alerts
        if fuller.any():
            districts = revised_rows(districts, district_rows(wiring, sensors, holes, heard.pair_variance))
            with self._guard("alerts", window):
                alerts = self.watch.correct(window, districts, alerts)
        evidence = [each for each in block.evidence if not heard.count[each.targets].all()]
        summary = self._summary(window, districts, heard, alerts)
        return Block(
            summary, sensors, holes, evidence, heard.pair_variance, heard.observations(wiring.outside)
        )

    def absorb_block(self, block: Block, halo: list[bytes]) -> None:
        window = block.summary.window
        heard = Heard.in_block(self._wiring, block)
        heard.add(window, halo, halo=True)
        with self._guard("estimator", window):
            self.estimator.observe(window, heard.observations())
        with self._guard("alerts", window):
            self.watch.note(block.summary)

    def recall(self, summary: bytes, layout: Layout | None = None) -> None:
        """Gives the alerts an older window, with its `layout` if it is of an earlier plan's cell.

        They need `watch.history_windows` at start-up, and `watch.wanted(window)` before an old revision.
        """
        decoded = codec.decode_summary(summary)
        with self._guard("alerts", decoded.window):
            self.watch.note(decoded, layout)

    def learn(self) -> None:
        with self._guard("estimator", None):
            self.estimator.learn()

    def health(self) -> dict[str, object]:
        health: dict[str, object] = {}
        with self._guard("estimator", None):
            health |= self.estimator.health()
        health |= {f"{part}_errors": count for part, count in self.errors.items()}
        return health | {"skipped_reports": self.skipped_reports}

    def snapshot(self) -> bytes:
        return self.estimator.snapshot()

    def restore(self, snapshot: bytes) -> None:
        """A snapshot that cannot be read costs only the time to learn again."""
        try:
            self.estimator.restore(snapshot)
        except Exception:
            log.exception("the estimator's snapshot cannot be read, so it starts from nothing")
            self.errors["estimator"] += 1
            self.estimator = Estimator(self.layout)

    def _estimate(self, window: int, heard: Heard) -> tuple[SensorRows, list[Hole], list[Evidence]]:
        wiring = self._wiring
        with self._guard("estimator", window):
            estimates = self.estimator.estimate(window, heard.observations())
            rows, _ = with_heard(estimated_rows(wiring, estimates), heard, version_step=0)
            return rows, first_holes(wiring, rows, estimates.holes, Reason.FAILED), estimates.evidence
        rows, _ = with_heard(silent_rows(wiring, Reason.FAILED), heard, version_step=0)
        return rows, first_holes(wiring, rows, [], Reason.FAILED), []

    def _summary(self, window: int, districts: DistrictRows, heard: Heard, alerts: bytes) -> Summary:
        gateways = self._wiring.own_gateways
        return Summary(window, districts, gateways[~heard.reported[gateways]], alerts)

    @contextmanager
    def _guard(self, part: str, window: int | None) -> Iterator[None]:
        try:
            yield
        except Exception:
            self.errors[part] += 1
            if self.errors[part].bit_count() == 1:
                log.exception("error %d in the %s (window %s)", self.errors[part], part, window)
