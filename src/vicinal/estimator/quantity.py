"""One published quantity: how a kind's field becomes its answers, and how well its bounds have held."""

from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import Observations, Reason
from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT, offsets_at
from vicinal.core.settings.layout import Layout
from vicinal.estimator.answers import RowEstimates, answer
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.intervals.coverage import CoverageAudit, PublishedBounds
from vicinal.estimator.intervals.inflation import LIKELY, half_widths
from vicinal.estimator.intervals.quantiles import DISTRICT, KERNEL, PAIRS, SENSOR, Calibration, pool_of
from vicinal.estimator.kriging.districts import DistrictTotals, totals
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members
from vicinal.estimator.plume.margin import PlumeRisk

LIFT_MEMORY = 200


class Quantity:
    """A kind's plain average."""

    def __init__(self, layout: Layout, channel: int, geometry: Geometry) -> None:
        self.members = Members.of(layout, channel)
        self.calibrations = [Calibration(len(geometry.clusters)) for _ in (KERNEL, PAIRS)]
        self.audit = CoverageAudit()
        self._readings = layout.timing.readings
        self._geometry = geometry

    def read(self, seen: Observations) -> Floats:
        """The channel's values, in real units."""
        return seen.mean[self.members.sensors].astype(np.float64)

    def observe(self, seen: Observations, values: Floats) -> None:
        """Called once for each new window, with its kind's usable values."""

    def adapt(self, field: PosteriorField) -> PosteriorField:
        return field

    def answer(
        self, window: int, field: PosteriorField, reason: Ints, method: int, risk: PlumeRisk
    ) -> RowEstimates:
        field = self.adapt(field)
        districts = totals(self.members, field)
        found, promised = self._answer(window, field, reason, method, districts, risk)
        self.audit.remember(window, promised)
        return found

    def settle(self, window: int, seen: Observations) -> None:
        """Scores what was published for the window against whatever has come in full since."""
        if promised := self.audit.promised.get(window):
            truth = np.where(seen.count[self.members.sensors] == self._readings, self.read(seen), np.nan)
            promised.settle(truth, self.members.scale, self.audit.tallies["late"])

    def score(
        self, window: int, field: PosteriorField, seen: Observations, method: int, reason: Ints | None
    ) -> None:
        """Learns from a hold-out, whose targets `seen` has. With reasons, it is also audited."""
        geometry, scale, field = self._geometry, self.members.scale, self.adapt(field)
        truth, districts = self.read(seen), totals(self.members, field)
        if reason is not None:
            risk = PlumeRisk.none(len(field.targets), len(districts))
            _, promised = self._answer(window, field, reason, method, districts, risk)
            promised.settle(truth, scale, self.audit.tallies["shadow"])
        truth, calibration = truth[field.targets], self.calibrations[method]
        # Successive hold-outs of a small network, or of a long outage, see much the same errors again.
        novelty = np.minimum(1, geometry.sensors / len(truth) / np.minimum(field.age, 60))
        weight = novelty / geometry.cluster_size[geometry.cluster[field.targets]] ** 0.7
        error = (scale.forward(truth) - field.mean) / np.sqrt(field.variance)
        calibration.add(window, SENSOR, pool_of(field.depth, field.age), error, weight)
        error = (scale.totals(truth, 0, districts.of_target) - districts.value) / districts.sd
        most = np.zeros(len(districts))
        np.maximum.at(most, districts.of_target, novelty)
        weight = np.minimum(np.bincount(districts.of_target, weight), most)
        calibration.add(window, DISTRICT, pool_of(districts.depth, districts.age), error, weight)

    def _answer(
        self,
        window: int,
        field: PosteriorField,
        reason: Ints,
        method: int,
        districts: DistrictTotals,
        risk: PlumeRisk,
    ) -> tuple[RowEstimates, PublishedBounds]:
        quantiles = self.calibrations[method].quantiles(window)
        given = self.members, field, districts, quantiles, risk, method == PAIRS
        has_room: Bools = np.zeros((2, len(districts)), bool)
        if risk.room:
            has_room |= risk.room.districts.any(axis=1)
        offsets = half_widths(*given), half_widths(*given, LIKELY)
        found = answer(self.members, field, reason, districts, *offsets, has_room)
        sides = offsets_at(found.curves, CONFIDENCE_DEFAULT) * (-1, 1)
        of_sensors = found.mean[:, None] + found.sd[:, None] * sides[found.shape]
        of_districts = districts.value[:, None] + districts.sd[:, None] * sides[-len(districts) :]
        of_sensors[found.reason != Reason.KNOWN] = np.nan
        of_districts[[hole.reason != Reason.KNOWN for hole in found.holes]] = np.nan
        sensors, district = field.targets.astype(np.int32), districts.of_target.astype(np.int32)
        return found, PublishedBounds(sensors, district, (of_sensors.astype(np.float32), of_districts))


class LeqQuantity(Quantity):
    """Leq, which is estimated as the plain average plus a *lift* taken from each sensor's past."""

    def __init__(self, layout: Layout, channel: int, geometry: Geometry) -> None:
        super().__init__(layout, channel, geometry)
        self.lifts = np.zeros((3, geometry.sensors))
        """Fading sums of 1, the lift and its square."""

    def read(self, seen: Observations) -> Floats:
        return seen.leq[self.members.sensors].astype(np.float64)

    def observe(self, seen: Observations, values: Floats) -> None:
        lift = self.read(seen) - values
        known = np.isfinite(lift)
        lift = np.where(known, lift, 0)
        self.lifts *= 1 - known / LIFT_MEMORY
        self.lifts += known, lift, lift**2

    def adapt(self, field: PosteriorField) -> PosteriorField:
        usual = self.lifts.sum(axis=1, keepdims=True)
        sums = self.lifts[:, field.targets] + 10 * usual / max(usual[0, 0], 1)
        mean, square = sums[1:] / np.maximum(sums[0], 1)
        extra = (square - mean**2).clip(0)
        return replace(field, mean=field.mean + mean, variance=field.variance + extra, own=field.own + extra)
