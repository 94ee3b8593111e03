"""What has been heard from each sensor in one window, and how reports add to it."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from operator import itemgetter

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import Observations
from vicinal.core.reports.report import Report, has_part
from vicinal.core.reports.report_columns import Columns
from vicinal.core.reports.report_list import ReportList
from vicinal.publisher.indices import Indices
from vicinal.results.block import Block, Parts
from vicinal.results.columns import rounded_up
from vicinal.results.fullness import fullness

LEQ_OVER_PLAIN = 2.0
INDEPENDENT_SHARE_MIN = 0.25
"""However a gateway's errors are said to cancel, their sum keeps this share of independent ones' variance."""
RELAYED, DISPUTED = np.uint32(1 << 31), np.uint32(1 << 30)
"""The bits of `Block.extra` that keep `Received.relayed` and `Received.disputed`."""
REACH_SDS = 0.6
"""Even a bound at 0.5 reaches further than this."""

GainsAndOffsets = tuple[Floats, Floats]
"""Each sensor's gain and offset."""


@dataclass
class Received:
    """What a window's reports say. The first ten arrays have an entry for each sensor of the layout."""

    indices: Indices
    count: Ints
    extra: Ints
    """See `Report.extra`."""
    mean: Floats
    sd: Floats
    leq: Floats
    leq_sd: Floats
    suspect: Bools
    rejected: Bools
    relayed: Bools
    """Whether it has readings from a gateway that is not its own in this window."""
    disputed: Bools
    """Whether its own gateway called it whole, though such a gateway had more readings and another mean.

    `extra` is then the latter's, so the dispute ends once its own has as many.
    """
    pair_variance: Floats
    reported: Bools
    """For each gateway of the layout."""
    made_up: Bools
    """For each gateway: whether a reading was taken from a report of its that was marked so."""
    with_means: list[tuple[int, Report, bool]] = field(default_factory=list)
    """The added reports with means of longer periods, which the above omit, and whether relayed."""
    parts: list[Parts] = field(default_factory=list)
    """Those of the added reports, whether or not their sensors were taken from them."""
    joined: list[int] = field(default_factory=list)
    """The sensors whose figures are a sum of parts, or disputed, and so no gateway's claim."""
    reclaimed: list[int] = field(default_factory=list)
    """The sensors whose own gateway's full report has displaced what was relayed."""
    kept_parts: Parts | None = None
    """Those of the block that it was read from."""
    unplaced: list[int] = field(default_factory=list)
    """The sensors of which two gateways each had a part, and one did not say in which periods."""

    @classmethod
    def nothing(cls, indices: Indices) -> "Received":
        size = len(indices.layout.city)
        return cls(
            indices,
            count=np.zeros(size, np.uint16),
            extra=np.zeros(size, np.uint32),
            mean=np.full(size, np.nan, np.float32),
            sd=np.zeros(size, np.float32),
            leq=np.full(size, np.nan, np.float32),
            leq_sd=np.zeros(size, np.float32),
            suspect=np.zeros(size, bool),
            rejected=np.zeros(size, bool),
            relayed=np.zeros(size, bool),
            disputed=np.zeros(size, bool),
            pair_variance=np.zeros(indices.pairs, np.float32),
            made_up=np.zeros(indices.gateways, bool),
            reported=np.zeros(indices.gateways, bool),
        )

    @classmethod
    def in_block(cls, indices: Indices, block: Block) -> "Received":
        received, rows, owned = cls.nothing(indices), block.sensors, indices.layout.owned
        silent = rows.count == 0
        mean, sd = np.where(silent, np.nan, rows.mean), np.where(silent, 0, rows.sd)
        received.count[:owned], received.suspect[:owned] = rows.count[:owned], rows.suspect[:owned]
        received.mean[:owned], received.sd[:owned] = mean[:owned], sd[:owned]
        received.leq[indices.leq_sensor], received.leq_sd[indices.leq_sensor] = mean[owned:], sd[owned:]
        for name in ("count", "mean", "sd", "leq", "suspect"):
            getattr(received, name)[indices.outside] = getattr(block.outside, name)
        if block.extra is not None:
            received.extra[:] = block.extra & ~(RELAYED | DISPUTED)
            received.relayed[:], received.disputed[:] = block.extra & RELAYED, block.extra & DISPUTED
        if (heard := block.summary.heard) and heard.made_up is not None:
            received.made_up[:] = heard.made_up
        elif heard:  # Format 2 marks only the rows.
            received.made_up[
                indices.pair_gateway[(heard.simulated & (heard.sensors > 0))[indices.pair_total]]
            ] = True
        received.pair_variance[:], received.kept_parts = block.imputed_variance, block.parts
        received.reported[indices.own_gateways] = True
        received.reported[block.summary.silent_gateways] = False
        return received

    def silent_gateways(self) -> Ints:
        gateways = self.indices.own_gateways
        return gateways[~self.reported[gateways]]

    def fullness(self) -> Floats:
        return fullness(self.count, self.sd, self.indices.readings)

    def rank(self, sensors: Ints | slice = slice(None)) -> Ints:
        """For each sensor, a number that rises whenever it is taken from a later report."""
        count, extra = self.count[sensors], self.extra[sensors]
        if not (count.any() or extra.any()):
            return np.zeros(len(count), np.int64)
        return _rank(count + extra.astype(np.int64), fullness(count, self.sd[sensors], self.indices.readings))

    def figures(self) -> Floats:
        """A copy of each sensor's values and errors, in which equal ones compare equal."""
        return np.nan_to_num([self.mean, self.sd, self.leq, self.leq_sd])

    def stored_extra(self) -> Ints | None:
        """`Block.extra`. Halo reports are not part of a block."""
        if not (self.extra.any() or self.relayed.any() or self.disputed.any()):
            return None
        extra, kept = np.zeros_like(self.extra), np.r_[: self.indices.layout.owned, self.indices.outside]
        flags = RELAYED * self.relayed[kept] | DISPUTED * self.disputed[kept]
        extra[kept] = np.minimum(self.extra[kept], DISPUTED - 1) | flags
        return extra if extra.any() else None

    def trusted(self) -> "Received":
        """A copy in which the suspect sensors are silent. `pair_variance` is still that of all."""
        if not self.suspect.any():
            return self
        kept = ~self.suspect
        mean, leq = np.where(kept, self.mean, np.nan), np.where(kept, self.leq, np.nan)
        sd, leq_sd = self.sd * kept, self.leq_sd * kept
        return replace(self, count=self.count * kept, mean=mean, sd=sd, leq=leq, leq_sd=leq_sd)

    def observations(self) -> Observations:
        count = self.count.astype(np.int32)
        return Observations(count, self.mean, self.sd, self.leq, self.suspect, self.rejected)

    def outside(self) -> Observations:
        at = self.indices.outside
        count = self.count[at].astype(np.int32)
        return Observations(count, self.mean[at], self.sd[at], self.leq[at], self.suspect[at])

    def overrule(self, sensors: Ints, sd: Floats) -> None:
        """Replaces these part-filled sensors' errors, and takes those of each one's pair to move together."""
        indices = self.indices
        self.sd[sensors] = rounded_up(sd)
        self.leq_sd[sensors] = rounded_up(LEQ_OVER_PLAIN * sd) * indices.has_leq[sensors]
        touched = sums(indices.sensor_pair[sensors], np.ones(len(sensors)), indices.pairs) > 0
        self.pair_variance[touched] = rounded_up(
            sums(indices.sensor_pair, self.sd, indices.pairs)[touched] ** 2
        )

    def replace_errors(self, sensors: Ints, sd: Floats, pair_variance: Floats) -> None:
        """Gives these part-filled sensors new errors, which add `pair_variance` to each pair's sum."""
        self._replace_errors(sensors, pair_variance)
        self.sd[sensors] = rounded_up(sd)
        self.leq_sd[sensors] = rounded_up(LEQ_OVER_PLAIN * sd) * self.indices.has_leq[sensors]

    def add(
        self,
        window: int,
        bodies: Iterable[bytes],
        calibration: GainsAndOffsets | None = None,
        *,
        halo: bool = False,
        relayed: bool = False,
    ) -> int:
        """Takes each sensor from its latest report, and returns how many were not for this layout.

        A tie goes to what was heard already, and then to the report whose bytes sort first. Halo reports
        never speak for owned sensors, since this cell has not acknowledged them. Their errors are not read.

        `relayed` reports come from a gateway that had the sensors at another time. Where a sensor's own
        gateway calls it whole, they can only widen its bound, whichever comes first.
        """
        listed, others = ReportList.of(self.indices.layout, bodies)
        skipped, gateways, reports = len(others), listed.gateways, listed.reports
        if len(set(gateways)) == len(gateways) and {report.window for report in reports} == {window}:
            self._merge(np.array(gateways), listed.columns, calibration, halo, relayed)
            return skipped
        if found := [
            each for each in zip(gateways, listed, reports, strict=True) if each[2].window == window
        ]:
            self._merge_in_rounds(found, calibration, halo, relayed)
        return skipped + len(listed) - len(found)

    def _merge_in_rounds(
        self,
        found: list[tuple[int, bytes, Report]],
        calibration: GainsAndOffsets | None,
        halo: bool,
        relayed: bool,
    ) -> None:
        """Merges each gateway's first report, then each one's second, and so on."""
        found.sort(key=itemgetter(0, 1))
        gateways = np.array([gateway for gateway, _, _ in found])
        rank = np.arange(len(found)) - np.searchsorted(gateways, gateways)
        for number in range(rank.max() + 1):
            chosen = np.flatnonzero(rank == number)
            columns = Columns([found[at][2] for at in chosen.tolist()], self.indices.readings)
            self._merge(gateways[chosen], columns, calibration, halo, relayed)

    def _merge(
        self,
        gateways: Ints,
        columns: Columns,
        calibration: GainsAndOffsets | None,
        halo: bool,
        relayed: bool,
    ) -> None:
        """Merges one report from each of these gateways, in one pass over all their sensors."""
        indices = self.indices
        sensors, sizes = indices.members(gateways), indices.gateway_size[gateways]
        reports, rare, count = columns.reports, columns.rare, columns.counts
        inexact, received = columns.part_filled, columns.received_counts()
        fuller = _rank(received, fullness(count, inexact, indices.readings)) > self.rank(sensors)
        heeded = count > 0
        if any(report.periods_s for report in rare.values()):
            periods_s = b"".join([report.periods_s or bytes(len(report.means)) for report in reports])
            heeded &= np.frombuffer(periods_s, "<u4") == 0
            pairs = zip(gateways.tolist(), reports, strict=True)
            self.with_means += [(*each, relayed) for each in pairs if each[1].periods_s and not halo]
        if halo:
            heeded &= sensors >= indices.layout.owned
        else:
            self.reported[gateways] = True
        rivals = None
        if relayed or (not halo and self.relayed.any()):
            meeting = heeded & has_part(count, indices.readings) & (self.relayed[sensors] != relayed)
            placed = columns.has_parts.repeat(sizes)
            self._note_unplaced(sensors[meeting], placed[meeting])
        if relayed:
            heeded, rivals = self._admit_relayed(sensors, heeded, received)
        elif not halo and (self.relayed.any() or self.disputed.any()):
            whole = heeded & (count == indices.readings) & ~inexact
            fuller, rivals = self._reclaim(sensors, fuller & heeded, whole, received)
        fuller &= heeded
        if any(marks := [report.simulated for report in reports]):
            self.made_up[gateways] |= marks & np.logical_or.reduceat(fuller, np.cumsum(sizes) - sizes)

        with_leq = np.flatnonzero(indices.has_leq.take(sensors))
        mean, leq = columns.means, columns.leqs
        gain = None
        if calibration:
            gain, offset = calibration[0][sensors], calibration[1][sensors]
            mean, leq = gain * mean + offset, leq + offset[with_leq]
        room = None if rivals is None else self._room_for(sensors, mean, leq, with_leq, relayed)
        most = received if rivals is None else np.maximum(received, self._received(sensors))
        # Usually every sensor is new, and a slice copies nothing.
        kept, kept_leq = (slice(None), slice(None)) if fuller.all() else (fuller, fuller[with_leq])
        taken = sensors[kept]
        if not halo:
            part = np.flatnonzero(inexact)
            if len(part) or self.sd.any() or self.leq_sd.any():
                sd = np.zeros(len(sensors), np.float32)
                sd[part] = self._merge_errors(columns, sizes, sensors, fuller, part, gain)
                self._note_parts(columns, sizes, sensors, heeded, (count, received, sd), calibration)
        self.count[taken], self.mean[taken] = count[kept], mean[kept]
        self.extra[taken], self.suspect[taken] = (received - count)[kept], False
        self.leq[sensors[with_leq[kept_leq]]] = leq[kept_leq]
        if marked := [at for at, report in rare.items() if report.suspects or report.rejected]:
            flagged, rejected = _marks(reports, marked, sizes)
            self.suspect[sensors[flagged & fuller]] = self.rejected[sensors[rejected]] = True
        if rivals is not None and room is not None and len(at := np.flatnonzero(rivals & (room > 0))):
            self.overrule(sensors[at], np.maximum(room[at], self.sd[sensors[at]]))
            self.disputed[sensors[at]], self.extra[sensors[at]] = (
                True,
                np.minimum(most[at] - indices.readings, DISPUTED - 1),
            )
            self.joined += sensors[at].tolist()

    def _note_unplaced(self, sensors: Ints, placed: Bools) -> None:
        """These sensors' new parts, of which some are `placed` in periods, may meet another gateway's."""
        known = np.zeros(len(self.count), bool)
        for parts in filter(None, [self.kept_parts, *self.parts]):
            known[parts.sensor] = True
        held = has_part(self.count[sensors], self.indices.readings)
        self.unplaced += sensors[held & ~(placed & known[sensors])].tolist()

    def _admit_relayed(self, sensors: Ints, heard: Bools, received: Ints) -> tuple[Bools, Bools]:
        """Which sensors of relayed reports count, and which only dispute their own gateways' figures."""
        whole = (self.count[sensors] == self.indices.readings) & (self.sd[sensors] == 0)
        owned = self.disputed[sensors] | (whole & ~self.relayed[sensors])
        self.relayed[sensors[heard & ~owned]] = True
        return heard & ~owned, heard & owned & (received > self._received(sensors))

    def _reclaim(self, sensors: Ints, fuller: Bools, whole: Bools, received: Ints) -> tuple[Bools, Bools]:
        """Which sensors of their own gateways' reports are taken, and which of those are disputed."""
        reclaimed = whole & self.relayed[sensors]
        self.relayed[sensors[reclaimed]] = False
        self.reclaimed += sensors[reclaimed].tolist()
        outnumbered = reclaimed & (received < self._received(sensors))
        self.disputed[sensors[fuller]] = False
        return fuller | reclaimed, outnumbered

    def _received(self, sensors: Ints) -> Ints:
        return np.asarray(self.count[sensors] + self.extra[sensors].astype(np.int64))

    def _room_for(self, sensors: Ints, mean: Floats, leq: Floats, with_leq: Ints, relayed: bool) -> Floats:
        """The errors with which the figures that stand reach those that give way: these, if `relayed`."""
        apart = np.abs(mean - self.mean[sensors])
        apart[with_leq] = np.fmax(apart[with_leq], np.abs(leq - self.leq[sensors[with_leq]]))
        apart *= apart > 1e-6 * np.abs(mean)  # A calibrated mean is rounded when it is stored.
        return np.asarray(apart / REACH_SDS + (0.0 if relayed else self.sd[sensors]))

    def _note_parts(
        self,
        columns: Columns,
        sizes: Ints,
        sensors: Ints,
        heeded: Bools,
        figures: tuple[Ints, Ints, Floats],
        calibration: GainsAndOffsets | None,
    ) -> None:
        """`figures` are each sensor's count, what its gateway has received, and its error."""
        if not columns.has_parts.any():
            return
        count, received, sd = figures
        at = np.flatnonzero(has_part(count, self.indices.readings) & columns.has_parts.repeat(sizes))
        at, parts = at[heeded[at]], columns.parts[heeded[at]]
        gain, offset = (each[sensors[at]] for each in calibration) if calibration else (1, 0)
        flagged, _ = _marks(columns.reports, list(columns.rare), sizes)
        self.parts.append(
            Parts(
                sensor=sensors[at].astype(np.int32),
                periods=parts["periods"],
                count=count[at],
                received=received[at].astype(np.uint32),
                mean=(gain * parts["mean"] + offset).astype(np.float32),
                leq=(parts["leq"] + offset).astype(np.float32),
                sd=rounded_up(sd[at]),
                suspect=flagged[at],
            )
        )

    def _merge_errors(
        self,
        columns: Columns,
        sizes: Ints,
        sensors: Ints,
        fuller: Bools,
        part: Ints,
        gain: Floats | None,
    ) -> Floats:
        """`part` gives the places in `sensors` of the part-filled ones. Those that are `fuller` are taken.

        Returns the sds of them all, raised to where `overrule` would keep their Leqs' too.
        """
        indices, filled = self.indices, sensors[part]
        sd, leq_sd = np.zeros((2, len(part)), np.float32)
        variance: Floats = np.zeros(indices.pairs)
        if len(part):
            group = np.searchsorted(np.cumsum(sizes), part, "right") * 256 + indices.layout.city.kind[filled]
            pair = np.where(fuller[part], indices.sensor_pair[filled], indices.pairs)
            triangles = columns.covariance
            sd[:], variance = _read_triangles(
                triangles, group, pair, indices.pairs, None if gain is None else gain[part]
            )
            leq_sd[indices.has_leq[filled]] = columns.leq_sds
        self._replace_errors(sensors[fuller], variance)
        new = fuller[part]
        self.sd[filled[new]], self.leq_sd[filled[new]] = rounded_up(sd[new]), rounded_up(leq_sd[new])
        return np.asarray(np.maximum(sd, leq_sd / LEQ_OVER_PLAIN))

    def _replace_errors(self, taken: Ints, new_variance: Floats) -> None:
        """Updates the variances for replaced sensors. Two reports share no covariance, so deviations add."""
        pairs, pair = self.indices.pairs, self.indices.sensor_pair
        kept_sd = np.sqrt(self.pair_variance.astype(np.float64))
        if self.sd[taken].any():
            before = sums(pair, self.sd, pairs)
            gone = sums(pair[taken], self.sd[taken], pairs)
            self.sd[taken] = 0
            left = sums(pair, self.sd, pairs)
            kept_sd = np.where(gone > 0, subset_sd(kept_sd, before, left), kept_sd)
        self.leq_sd[taken] = 0
        self.pair_variance[:] = rounded_up((kept_sd + np.sqrt(new_variance)) ** 2)


def _rank(received: Ints, full: Floats) -> Ints:
    """Orders a sensor's reports: by what the gateway had heard, and then by how complete that seemed."""
    return np.asarray(received << 18 | (2 * full).astype(np.int64))


def sums(group: Ints, values: Floats | Ints | Bools, groups: int) -> Floats:
    """The sum of each group's values. Groups from `groups` on are left out."""
    return np.asarray(np.bincount(group, values, groups)[:groups], np.float64)


def subset_sd(whole_sd: Floats, sds_of_all: Floats, sds_of_subset: Floats) -> Floats:
    """The most that a subset's summed error can spread, given the whole's and the sums of members' sds.

    Both limits are the triangle inequality, so they hold for any correlation.
    """
    return np.minimum(sds_of_subset, whole_sd + sds_of_all - sds_of_subset)


def _marks(reports: Sequence[Report], marked: list[int], sizes: Ints) -> tuple[Bools, Bools]:
    """The sensors that their gateways flagged, and those that had a reading rejected."""
    (suspect, rejected), starts = np.zeros((2, sizes.sum()), bool), np.cumsum(sizes) - sizes
    for at in marked:
        report, start = reports[at], starts[at]
        suspect[start:][np.frombuffer(report.suspects, "<u2")] = True
        rejected[start:][: len(report.rejected) // 2] = np.frombuffer(report.rejected, "<u2")
    return suspect, rejected


def _read_triangles(
    triangles: Floats, group: Ints, pair: Ints, pairs: int, gain: Floats | None
) -> tuple[Floats, Floats]:
    """Each part-filled sensor's sd, and the variance of each pair's sum.

    `group`, `pair` and `gain` have an entry a sensor. Each group has one lower triangle, in rising order.
    """
    order = np.argsort(group, kind="stable")
    group, pair = group[order], pair[order]
    first = np.searchsorted(group, group)
    length = np.arange(len(group)) - first + 1
    start = np.cumsum(length) - length
    if gain is not None or (pair != pair[first]).any():
        column = np.arange(len(triangles)) - np.repeat(start - first, length)
        triangles = triangles * (pair[column] == np.repeat(pair, length))
        if gain is not None:
            triangles = triangles * gain[order][column] * np.repeat(gain[order], length)
    variance = triangles[start + length - 1].astype(np.float64)
    share = 2 * np.add.reduceat(triangles, start, dtype=np.float64) - variance
    sd = np.empty(len(group))
    sd[order] = np.sqrt(variance)
    return sd, np.maximum(sums(pair, share, pairs), INDEPENDENT_SHARE_MIN * sums(pair, variance, pairs))
