"""One cell's path from reports to blocks."""

import logging
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import cached_property

from vicinal.alerts.evaluator import Watch
from vicinal.alerts.rules import Rule
from vicinal.core.estimates import Evidence, Hole, Reason
from vicinal.core.layout import Layout
from vicinal.estimator.engine import Estimator
from vicinal.publisher.blocks import Suspicion, first_block, revised_block
from vicinal.publisher.district_errors import first_holes
from vicinal.publisher.indices import Indices
from vicinal.publisher.observations import Received
from vicinal.publisher.sensors import (
    estimated_rows,
    silent_rows,
    with_received,
)
from vicinal.results import codec
from vicinal.results.block import Block, SensorRows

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
        self.watch = Watch(layout, rules, shared, since)
        self.errors = Counter(estimator=0, alerts=0)
        self.skipped_reports = 0
        self._indices = Indices(layout)

    @cached_property
    def estimator(self) -> Estimator:
        return Estimator(self.layout)

    def build(
        self,
        window: int,
        previous: tuple[bytes, bytes] | None,
        reports: list[bytes],
        halo: list[bytes],
        *,
        overloaded: bool = False,
    ) -> tuple[bytes, bytes]:
        """The window's first block if `previous` is None, else its revision: summary and detail.

        With `overloaded` the estimator is not asked, and silent sensors are unknown.
        """
        if previous is None:
            return codec.encode(self.first(window, reports, halo, overloaded=overloaded))
        return codec.encode(self.revise(codec.decode(*previous), reports))

    def absorb(self, window: int, summary: bytes, detail: bytes, halo: list[bytes]) -> None:
        """Call with every committed block, in any order."""
        self.absorb_block(codec.decode(summary, detail), halo)

    def first(
        self, window: int, reports: list[bytes], halo: list[bytes], *, overloaded: bool = False
    ) -> Block:
        received = Received.nothing(self._indices)
        self.skipped_reports += received.add(window, reports)
        outside = received.observations(self._indices.outside)
        received.add(window, halo, halo=True)
        estimated, holes, evidence = self._estimate(window, received, overloaded)
        suspicion = Suspicion.of_flags(window, received.suspect)
        block = first_block(window, received, suspicion, estimated, holes, evidence, outside)
        with self._guard("alerts", window):
            return _with_alerts(block, self.watch.decide(window, block.summary.districts))
        return block

    def revise(self, block: Block, reports: list[bytes]) -> Block:
        """Arithmetic on the block alone. A row changes, and its version rises, only if it gains readings."""
        window, before = block.summary.window, block.summary
        received = Received.in_block(self._indices, block)
        self.skipped_reports += received.add(window, reports)
        block = revised_block(block, received, Suspicion.of_flags(window, received.suspect))
        if block.summary.districts is not before.districts:
            with self._guard("alerts", window):
                block = _with_alerts(
                    block, self.watch.correct(window, block.summary.districts, before.alerts)
                )
        return block

    def absorb_block(self, block: Block, halo: list[bytes]) -> None:
        window = block.summary.window
        received = Received.in_block(self._indices, block)
        received.add(window, halo, halo=True)
        with self._guard("estimator", window):
            self.estimator.observe(window, received.observations())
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

    def learn_step(self) -> bool:
        """One short job of learning. Returns whether more is due."""
        with self._guard("estimator", None):
            return self.estimator.learn_step()
        return False

    def adopt(self, parameters: bytes) -> None:
        """Takes up what another replica's estimator has learned."""
        with self._guard("estimator", None):
            self.estimator.adopt(parameters)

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

    def _estimate(
        self, window: int, received: Received, overloaded: bool
    ) -> tuple[SensorRows, list[Hole], list[Evidence]]:
        """The screened view's rows and holes."""
        indices = self._indices
        if not overloaded:
            with self._guard("estimator", window):
                trusted = received.trusted()
                estimates = self.estimator.estimate(window, trusted.observations())
                received.suspect |= estimates.suspect
                rows, _ = with_received(
                    estimated_rows(indices, estimates), received.trusted(), version_step=0
                )
                return rows, first_holes(indices, rows, estimates.holes, Reason.FAILED), estimates.evidence
        reason = Reason.OVERLOADED if overloaded else Reason.FAILED
        rows, _ = with_received(silent_rows(indices, reason), received.trusted(), version_step=0)
        return rows, first_holes(indices, rows, [], reason), []

    @contextmanager
    def _guard(self, part: str, window: int | None) -> Iterator[None]:
        try:
            yield
        except Exception:
            self.errors[part] += 1
            if self.errors[part].bit_count() == 1:
                log.exception("error %d in the %s (window %s)", self.errors[part], part, window)


def _with_alerts(block: Block, alerts: bytes) -> Block:
    return replace(block, summary=replace(block.summary, alerts=alerts))
