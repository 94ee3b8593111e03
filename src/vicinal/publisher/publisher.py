"""One cell's path from reports to blocks."""

import logging
import math
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import cached_property

import msgspec
import numpy as np

from vicinal.alerts.evaluator import Evaluator
from vicinal.alerts.history import History
from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import DistrictError, Evidence, Observations, Reason
from vicinal.core.quantities.channels import limits_of
from vicinal.core.reports.report import PARTS_LEVEL
from vicinal.core.sensors.groups import is_group
from vicinal.core.settings.configuration import CellConfiguration
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import Rule
from vicinal.core.timing import SPAN
from vicinal.estimator.engine import Estimator, OutOfTime
from vicinal.estimator.history import SPAN_MAX
from vicinal.outages.tracker import Tracker, has_outage
from vicinal.places.listed import ListedPlaces, PlaceRows
from vicinal.places.watched import WatchedPlaces
from vicinal.publisher import late_estimates
from vicinal.publisher.blocks import first_block, revised_block
from vicinal.publisher.district_errors import first_holes
from vicinal.publisher.heard import heard_in
from vicinal.publisher.hub_errors import set_hub_errors
from vicinal.publisher.humidity import corrected
from vicinal.publisher.indices import Indices
from vicinal.publisher.limits import with_calibrated_limits
from vicinal.publisher.means import sound_means, with_means
from vicinal.publisher.observations import Received
from vicinal.publisher.originals import with_originals
from vicinal.publisher.paces import undecidable
from vicinal.publisher.parts import add_up
from vicinal.publisher.sensors import (
    estimated_rows,
    silent_rows,
    with_received,
)
from vicinal.publisher.steps import allow_for_steps, steps_in
from vicinal.results import codec
from vicinal.results.block import (
    APART,
    FLEETS_LEVEL,
    NO_STANDING,
    ORIGINALS_LEVEL,
    Block,
    Cause,
    Parts,
    SensorRows,
    Standing,
    Summary,
    View,
)
from vicinal.results.columns import Column
from vicinal.results.derived import measured, with_derived
from vicinal.screening.memory import NEVER, Memory
from vicinal.screening.screen import Screen
from vicinal.screening.variances import absurd_errors

log = logging.getLogger(__name__)

WARN_S = 600
REABSORBED = 3
"""How many of a snapshot's newest windows are absorbed again, since it omits such short-lived state."""


class _Snapshot(msgspec.Struct, array_like=True):
    estimator: bytes
    screen: dict[str, Column]
    absorbed: dict[int, int] = {}

    @classmethod
    def of(cls, snapshot: bytes) -> "_Snapshot":
        """Decodes a snapshot. One of release 0.1.0 holds only the estimator's state."""
        saved = msgspec.msgpack.decode(snapshot, type=_Snapshot | dict[str, msgspec.Raw])
        return saved if isinstance(saved, _Snapshot) else cls(snapshot, {})


class Publisher:
    """`build` leaves no trace, since its block may lose the vote. Only `absorb` teaches the models.

    An error in the screen, estimator or alerts is logged and counted, and never holds back real readings.
    """

    def __init__(
        self,
        layout: Layout,
        rules: Sequence[Rule],
        history: History | None = None,
    ) -> None:
        """Starts cold. Without a `history`, alerts know only what is absorbed, and make no corrections."""
        self.layout, self._rules = layout, rules
        self.alerts = Evaluator(layout, rules, history)
        self.outages = Tracker(layout, history)
        self.errors = Counter(estimator=0, screen=0, alerts=0, outages=0)
        self.skipped_reports = 0
        self.unjoined: list[str] = []
        """Sensors with readings that could not be added to their window's others. Its reader clears it."""
        self.configuration = CellConfiguration(layout)
        """Set it to any that has this layout. A revision needs the one that its block names."""
        self.site_level = 0
        """It may have risen since that configuration."""
        self.screen = Screen(layout)
        self.absorbed: dict[int, int] = {}
        """The serial of each recent block that the models have taken in."""
        self._overruled: dict[str, int] = {}
        """The newest window in which each gateway's errors were found absurd."""
        self._indices, self._watched = Indices(layout), WatchedPlaces(layout, rules)

    @cached_property
    def estimator(self) -> Estimator:
        return Estimator(self.layout)

    @cached_property
    def places(self) -> ListedPlaces:
        return ListedPlaces(self.layout)

    def build(
        self,
        window: int,
        previous: tuple[bytes, bytes] | None,
        reports: list[bytes],
        halo: list[bytes],
        *,
        overloaded: bool = False,
        relayed: Sequence[bytes] = (),
    ) -> tuple[bytes, bytes]:
        """The window's first block if `previous` is None, else its revision: summary and detail.

        With `overloaded` the estimator is not asked, and silent sensors are unknown. See `Received.add` for
        the `relayed` reports.
        """
        if previous is None:
            return codec.encode(self.first(window, reports, halo, overloaded=overloaded, relayed=relayed))
        return codec.encode(self.revise(codec.decode(*previous), reports, relayed))

    def absorb(self, window: int, summary: bytes, detail: bytes, halo: list[bytes], serial: int = 1) -> bool:
        """Learns from each committed block, in any order. Returns whether that is still to be `estimated`."""
        self.absorb_block(block := codec.decode(summary, detail), halo)
        self.absorbed[window] = serial
        if len(self.absorbed) > SPAN:
            del self.absorbed[min(self.absorbed)]
        return self._awaits_estimates(block)

    def estimated(self, previous: tuple[bytes, bytes]) -> tuple[bytes, bytes]:
        """The revision of an overloaded block that has its estimates, or the same if there are none."""
        block = codec.decode(*previous)
        window, whole, standing = block.summary.window, block.summary, block.standing
        if not self._awaits_estimates(block):
            return previous
        with self._guard("estimator", window):
            block = replace(block, summary=measured(whole, self.layout))
            _mark(received := Received.in_block(self._indices, block), standing)
            present = self.estimator.parameters()  # An old window may need a fit of its own.
            found = self._estimate(window, received, standing, overloaded=False)
            self.estimator.adopt(present)
            new = first_block(window, received, standing, *found, block.outside)
            if (new := late_estimates.with_estimates(self.layout, block, new)) is not block:
                return codec.encode(self._completed(new, block, whole, received))
        return previous

    def _awaits_estimates(self, block: Block) -> bool:
        return self.configuration.level >= late_estimates.LEVEL and late_estimates.is_unestimated(block)

    def first(
        self,
        window: int,
        reports: list[bytes],
        halo: list[bytes],
        *,
        overloaded: bool = False,
        relayed: Sequence[bytes] = (),
    ) -> Block:
        block = self._unjudged(window, reports, halo, overloaded, relayed)
        overloaded = overloaded or late_estimates.is_unestimated(block)
        with self._guard("alerts", window):
            trial, level = self.configuration.settings.simulated, self.configuration.level
            state = self.alerts.decide(block.summary, trial, self._draft, overloaded, level)
            block = _with_alerts(block, state)
        if self.configuration.level >= 2:
            with self._guard("outages", window):
                heard = self.screen.memory, block.sensors.count > 0
                record = self.outages.record(block.summary, self.configuration.level, heard)
                block = replace(block, summary=replace(block.summary, outages=record))
        return block

    def _draft(self, window: int, reports: list[bytes]) -> Summary:
        return self._unjudged(window, reports, [], overloaded=True).summary

    def _unjudged(
        self,
        window: int,
        reports: list[bytes],
        halo: list[bytes],
        overloaded: bool,
        relayed: Sequence[bytes] = (),
    ) -> Block:
        received, calibration = Received.nothing(self._indices), self.configuration.calibration(window)
        self._add(received, window, reports, relayed)
        parts = self._added_up(received, None)
        outside = received.outside()
        received.add(window, corrected(halo, self.configuration, window), calibration, halo=True)
        standing = self._screened(window, received, received.count > 0, None)
        estimated, holes, evidence = self._estimate(window, received, standing, overloaded)
        block = first_block(window, received, standing, estimated, holes, evidence, outside)
        block = replace(block, parts=parts)
        block = with_calibrated_limits(self.layout, block, calibration, self.configuration.level)
        block = with_means(block, received.with_means, self.configuration)
        if (received.count[: self.layout.owned] < self._indices.readings).any():
            with self._guard("screen", window):
                block = replace(block, steps=steps_in(received, self.screen.memory, window))
        block = replace(block, summary=replace(block.summary, configuration=self.configuration.name))
        if self.configuration.places:
            waiting = self.screen.memory.between_readings(window)[self.layout.row_sensor]
            waiting &= (block.sensors.count == 0) & (self.configuration.level >= FLEETS_LEVEL)
            rows = self._place_rows(block, overloaded or late_estimates.is_unestimated(block), waiting)
            block = replace(block, places=rows.published)
            with self._guard("alerts", window):
                watched = self._watched.of(block, rows, self.configuration, waiting)
                block = replace(block, summary=replace(block.summary, watched=watched))
        with self._guard("alerts", window):
            block = self._with_heard(block, received)
        return replace(block, summary=with_derived(block.summary, self.layout))

    def rebuilt(self, block: Block, values: Floats, silent: Ints) -> Block:
        """The block's results and verdicts, afresh without the `silent` sensors. `values` has the halo's."""
        window, received = block.summary.window, Received.in_block(self._indices, block)
        halo = np.flatnonzero(np.isfinite(values) & (np.arange(len(values)) >= self.layout.owned))
        received.count[halo], received.mean[halo] = self._indices.readings, values[halo]
        received.count[silent] = received.sd[silent] = received.suspect[silent] = 0
        received.mean[silent] = received.leq[silent] = np.nan
        _mark(received, block.standing)
        estimated = self._estimate(window, received, block.standing, overloaded=False)
        new = first_block(window, received, block.standing, *estimated, block.outside)
        summary = replace(new.summary, configuration=block.summary.configuration)
        new = replace(new, summary=with_derived(summary, self.layout))
        return _with_alerts(new, self.alerts.decide(new.summary))

    def _place_rows(self, block: Block, overloaded: bool, waiting: Bools) -> PlaceRows:
        places = self.configuration.places
        if not overloaded:
            with self._guard("estimator", block.summary.window):
                given = block.view(View.SCREENED), block.summary.suspects, self._watched.among(places)
                return self.places.rows(places, *given, waiting)
        reason = Reason.OVERLOADED if overloaded else Reason.FAILED
        count = len(places) * len(self.layout.place_channels)
        return PlaceRows(SensorRows.unknown(count, reason, limits_of(self.layout.kinds)))

    def revise(self, block: Block, reports: list[bytes], relayed: Sequence[bytes] = ()) -> Block:
        """Adds late reports to a block, without the estimator.

        Only rows that gain readings, or whose `suspect` is overturned, get a new version.
        """
        window, whole = block.summary.window, block.summary
        block = replace(block, summary=measured(whole, self.layout))
        received = Received.in_block(self._indices, block)
        held, figures = received.rank(), received.figures()
        self._add(received, window, reports, relayed)
        block = replace(block, parts=self._added_up(received, block.parts))
        fresh = received.rank() != held
        if received.reclaimed:
            fresh[received.reclaimed] |= (received.figures() != figures).any(axis=0)[received.reclaimed]
        standing = self._screened(window, received, fresh, block.standing, block.steps)
        new = revised_block(block, received, standing, fresh)
        new = with_means(new, received.with_means, self.configuration)
        return self._completed(new, block, whole, received)

    def _completed(self, block: Block, previous: Block, whole: Summary, received: Received) -> Block:
        """A revision, with all that follows from its rows. `whole` has the previous derived rows too."""
        window, before = whole.window, previous.summary
        if block.summary.districts is not before.districts:
            if self.configuration.level >= ORIGINALS_LEVEL:
                block = with_originals(block, previous)
            with self._guard("outages", window):
                if before.first is None and has_outage(before):
                    block = replace(block, first_holes=previous.holes)
            with self._guard("alerts", window):
                block = _with_alerts(self._with_heard(block, received), self.alerts.revised(before.alerts))
        return replace(block, summary=with_derived(block.summary, self.layout, whole))

    def absorb_block(self, block: Block, halo: list[bytes]) -> None:
        window = block.summary.window
        received = Received.in_block(self._indices, block)
        around = corrected(halo, self.configuration, window)
        received.add(window, around, self.configuration.calibration(window), halo=True)
        _mark(received, block.standing)
        with self._guard("estimator", window):
            self._forget(window, block.standing)
            seen = self._observations(window, received, block.standing)
            self.estimator.observe(window, replace(seen, means=sound_means(block, self.layout)))
        with self._guard("screen", window):
            made_up = received.made_up[self.layout.city.gateway]
            memory, arrived = self.screen.memory, max(window, self.outages.published + 1)
            devices = np.flatnonzero(self._indices.on_hubs)
            memory.observe_devices(window, devices, received.mean, received.count, arrived)
            memory.observe(window, received.mean, block.standing, made_up, received.count)
        with self._guard("alerts", window):
            self.alerts.note(block.summary)
        with self._guard("outages", window):
            self.outages.note(block.summary)

    def follow(self, window: int, reports: list[bytes], halo: list[bytes]) -> None:
        """Screens and absorbs a window that another process publishes."""
        self.absorb_block(self._unjudged(window, reports, halo, overloaded=True), halo)
        with self._guard("estimator", window):
            self.estimator.learn_small()

    def keep_suspects(self, block: Block) -> None:
        """Takes only the suspects of the newest block, for a build that cannot wait until it is absorbed."""
        unheard = np.full(len(self.layout.city), np.nan, np.float32)
        self.screen.memory.observe(block.summary.window, unheard, block.standing)

    def inherit(self, summary: Summary, layout: Layout) -> None:
        """Gives the alerts a window of an earlier plan's cell."""
        with self._guard("alerts", summary.window):
            self.alerts.note(summary, layout)

    def review(self, for_s: float = math.inf) -> None:
        """Between windows: lets the alerts read their history, and look for corrections for so long."""
        with self._guard("alerts", None):
            self.alerts.review(for_s)

    def learn(self) -> None:
        with self._guard("estimator", None):
            self.estimator.learn()

    def learn_step(self) -> bool:
        """One short job of learning, or else of reading the alerts' history. Returns whether more is due."""
        with self._guard("estimator", None):
            if self.estimator.learn_step():
                return True
        with self._guard("alerts", None):
            return self.alerts.read_on(briefly=True)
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

    def warnings(self) -> list[str]:
        since = int(self.screen.memory.window.max()) - WARN_S // self.layout.timing.window_s
        names = (name for name, window in self._overruled.items() if window >= since)
        senders = {"a hub" if is_group(name) else f"gateway {name}" for name in names}
        return [
            f"{who} reports absurd errors for its imputed readings, so the centre's own are used"
            for who in sorted(senders)
        ] + list(undecidable(self.layout, self._rules, self.screen.memory))

    def snapshot(self) -> bytes:
        return msgspec.msgpack.encode(
            _Snapshot(self.estimator.snapshot(), self.screen.memory.dump(self.layout), self.absorbed)
        )

    def restore(self, snapshot: bytes) -> None:
        """A snapshot that cannot be read costs only the time to learn again."""
        self.absorbed = {}
        try:
            saved = _Snapshot.of(snapshot)
            self.screen.memory = Memory.load(self.layout, saved.screen)
            self.estimator.restore(saved.estimator)
            self.absorbed = dict(sorted(saved.absorbed.items())[:-REABSORBED])
        except Exception:
            log.exception("the estimator's snapshot cannot be read, so it starts from nothing")
            self.errors["estimator"] += 1
            self.estimator = Estimator(self.layout)
            self.estimator.assume_past()

    def add(self, snapshot: bytes) -> None:
        """Takes from another cell's snapshot the sensors that it knows nothing of."""
        with self._guard("estimator", None):
            saved, memory = _Snapshot.of(snapshot), self.screen.memory
            unheard = memory.window == NEVER
            for name, column in vars(Memory.load(self.layout, saved.screen)).items():
                getattr(memory, name)[unheard] = column[unheard]
            self.estimator.add(saved.estimator)

    def _add(self, received: Received, window: int, own: list[bytes], relayed: Sequence[bytes]) -> None:
        calibration = self.configuration.calibration(window)
        self.skipped_reports += received.add(window, corrected(own, self.configuration, window), calibration)
        if relayed:
            received.add(window, corrected(relayed, self.configuration, window), calibration, relayed=True)

    def _added_up(self, received: Received, before: Parts | None) -> Parts | None:
        if max(self.configuration.level, self.site_level) < PARTS_LEVEL and not before:
            return None
        disputed = list(received.joined)
        parts, lost = add_up(received, before)
        lost += disputed + [
            each for each in received.unplaced if received.count[each] < self._indices.readings
        ]
        self.unjoined += [self.layout.city.sensor_ids[each] for each in lost if each < self.layout.owned]
        return parts

    def _with_heard(self, block: Block, received: Received) -> Block:
        trial, level = self.configuration.settings.simulated, self.configuration.level
        heard = heard_in(block, received, self.screen.memory, trial, level)
        return replace(block, summary=replace(block.summary, heard=heard))

    def _screened(
        self,
        window: int,
        received: Received,
        fresh: Bools,
        before: Standing | None,
        steps: Floats | None = None,
    ) -> Standing:
        """Marks the suspects among the `fresh` sensors, and replaces errors that cannot be right."""
        standing = before or NO_STANDING
        with self._guard("screen", window):
            muted, level = self.configuration.muted(window), self.configuration.level
            given = received.mean, received.suspect, muted, fresh, before, received.leq
            standing = self.screen.judge(window, *given, self._rules, level)
            received.suspect[standing.sensor] = False  # Late witnesses may have cleared one.
            _mark(received, standing)
            count = received.fullness()
            part = np.flatnonzero(fresh & (count < self._indices.readings))
            part = part[received.reported[self.layout.city.gateway[part]]]
            claimed = set_hub_errors(received, self.screen.memory, part) if level >= FLEETS_LEVEL else part
            self._overrule_absurd(window, received, claimed, count[claimed])
            allow_for_steps(received, self.screen.memory, window, part, steps)
        return standing

    def _overrule_absurd(self, window: int, received: Received, part: Ints, count: Floats) -> None:
        claimed = count, received.mean[part], received.sd[part], received.leq_sd[part]
        absurd, sd = absurd_errors(self.layout, self.screen.memory, part, *claimed)
        if received.joined:
            absurd &= ~np.isin(part, received.joined)
        if absurd.any():
            received.overrule(part[absurd], sd[absurd])
            city = self.layout.city
            self._overruled |= {city.gateway_ids[each]: window for each in city.gateway[part[absurd]]}

    def _forget(self, window: int, standing: Standing) -> None:
        """Drops faulty sensors' past, which the estimator would take for an offset with a tight bound.

        A fault may be far older than its discovery, as a blocked inlet in clean air is. A spike is not.
        """
        new, erratic = self.screen.memory.newly_suspect(window, standing), standing.cause == Cause.ERRATIC
        for chosen, windows in ((new & erratic, self.screen.strikes_max), (new & ~erratic, SPAN_MAX)):
            if chosen.any():
                self.estimator.forget(standing.sensor[chosen], windows)

    def _observations(self, window: int, received: Received, standing: Standing) -> Observations:
        faulty = received.suspect.copy()
        faulty[standing.sensor[standing.cause > 0]] = True
        calibration = self.configuration.calibration(window)
        kept = np.isin(standing.cause, APART) & (received.count[standing.sensor] > 0)
        apart = standing.sensor[kept], received.mean[standing.sensor[kept]], standing.since[kept]
        seen, swapped_s = received.trusted().observations(), self.configuration.swapped_s(window)
        unmuted = (standing.cause > 0) & (standing.cause != Cause.MUTED)
        seen = replace(seen, suspect_since=(standing.sensor[unmuted], standing.since[unmuted]))
        return replace(seen, faulty=faulty, calibration=calibration, apart=apart, swapped_s=swapped_s)

    def _estimate(
        self, window: int, received: Received, standing: Standing, overloaded: bool
    ) -> tuple[SensorRows, list[DistrictError], list[Evidence]]:
        """The screened view's rows and holes."""
        indices, trusted = self._indices, received.trusted()
        if not overloaded:
            with self._guard("estimator", window):
                self._forget(window, standing)
                seen = self._observations(window, received, standing)
                try:
                    estimates = self.estimator.estimate(window, seen)
                except OutOfTime:
                    return self._estimate(window, received, standing, overloaded=True)
                if self.configuration.level < 2:
                    estimates = replace(estimates, likely_curves=None)
                if self.configuration.level < FLEETS_LEVEL:
                    estimates = replace(
                        estimates, holes=[replace(hole, room=None) for hole in estimates.holes]
                    )
                rows, _ = with_received(
                    estimated_rows(indices, estimates, seen.calibration), trusted, version_step=0
                )
                return rows, first_holes(indices, rows, estimates.holes, Reason.FAILED), estimates.evidence
        reason = Reason.OVERLOADED if overloaded else Reason.FAILED
        rows, _ = with_received(silent_rows(indices, reason), trusted, version_step=0)
        return rows, first_holes(indices, rows, [], reason), []

    @contextmanager
    def _guard(self, part: str, window: int | None) -> Iterator[None]:
        try:
            yield
        except Exception:
            self.errors[part] += 1
            if self.errors[part].bit_count() == 1:
                log.exception("error %d in the %s (window %s)", self.errors[part], part, window)


def _mark(received: Received, standing: Standing) -> None:
    sensors = standing.sensor[standing.cause > 0]
    received.suspect[sensors[received.count[sensors] > 0]] = True


def _with_alerts(block: Block, alerts: bytes) -> Block:
    return replace(block, summary=replace(block.summary, alerts=alerts))
