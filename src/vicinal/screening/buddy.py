"""The buddy check: compares each reading of one kind with those around it, in one window.

Real air has a skirt and a fault has a cliff. So a reading is *odd* if it stands far from the median of its
witnesses, and no two of them exceed that median by a third of that gap. The test is put to each of these:

    a sensor    witnesses are its 12 nearest
    a gateway   witnesses are the sensors of other gateways along its border, or else of the nearest gateways
    a patch     neighbours that read alike, and unlike the network; witnesses are its border

A device on a hub counts as a gateway of its own.
A patch that is too wide to be a fault is believed, cliff or not, and so is a peak amid raised neighbours.
The network is what its *voters* read: no evidence, and no gateway as a majority by itself.
Suspects stay witnesses, and nothing is learned. So a fault is found from its first reading and is never
forgiven, and the first sensors that a fire reaches vouch for the next.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.kinds import Kind, KindSpec
from vicinal.results.block import Cause
from vicinal.screening import signatures
from vicinal.screening.neighbours import SAMPLE, WITNESSES, GatewayNeighbours, Neighbours

RELEASE, GROSS = 0.7, 3.0
"""A score over 1 is odd. A suspect is freed under `RELEASE`. `GROSS` is the score of a kind's `margin`."""
LOG_MARGIN, KNEES = 0.7, 18.0
"""Concentrations are compared as log(value + knee), where the kind's `margin` is this many knees."""
DENSE_M, SPARSE_POWER = 200.0, 0.3
"""Witnesses further off than this say less, so the margin grows as this power of their distance."""
ROUGH = 4.0
"""The margin is at least this many of the window's usual spreads, though that at most doubles it."""
ECHO = 3.0
"""A gap under this many of the witnesses' own spreads is echoed, and so not odd."""
SKIRT = 0.15, 0.65
"""The shares of a gross gap between which a witness shows that the rise fades."""
ALIKE = 0.6
"""Neighbours within this many margins belong to one patch."""
LINKS, QUORUM = 6, 4
WIDE = ((8, 0, 0.0), (3, 13, 0.15), (2, 5, 0.25))
"""A patch is wide if it has the gateways, the sensors and the share of the network in one of these rows."""
WIDE_GATEWAYS = 3.5
"""Or if it has more sensors than one has witnesses, and as many as this many gateways."""
WHOLE_GATEWAYS, WHOLE_LINKS = 4, 3
"""Or if it has most sensors of this many gateways, however small, and these nearest ones are mostly in it."""
TIE = 0.45
"""A patch with this share of the network leaves no majority to judge it by."""
MOVED = 0.75
"""Once this share of a window's readings have moved away, earlier windows' are no witnesses."""
BLOCKED = 0.5
"""A concentration under this many knees is what a blocked inlet reads."""
DEAD = 0.0, -40.0
"""What dead sensors of other kinds read: nothing, or a thermometer's lowest value."""
LEAP = {Kind.TEMPERATURE.value: 27.0}
"""No air leaps to this far from the rest of the network, as a change to Fahrenheit does."""


@dataclass(frozen=True)
class Scores:
    """One entry a sensor."""

    score: Floats
    """NaN is no verdict. One too low to matter may be given as zero."""
    cause: Ints
    raised: Bools
    """Over the whole network by more than the margin."""
    reviewed: Bools
    """Not wanted, but scored, because a wanted sensor is its witness or its patch's."""

    def or_worse(self, other: "Scores") -> "Scores":
        """With the other's verdict on each sensor that it scores higher."""
        worse = other.score > self.score
        return Scores(*(np.where(worse, vars(other)[name], ours) for name, ours in vars(self).items()))


class BuddyCheck:
    """Needs three sensors or more."""

    def __init__(
        self,
        xy_m: Floats,
        gateway: Ints,
        kind: KindSpec,
        members: Bools | None = None,
        alone: Bools | None = None,
    ) -> None:
        """The sensors that are `alone` have no gateway, and each has a number of its own in `gateway`."""
        self._sorts = [gateway >= 0] if alone is None else [each for each in (alone, ~alone) if each.any()]
        self.neighbours, self._gateway = Neighbours(xy_m), gateway
        self._xy_m, self._voters = xy_m, _voters(gateway, gateway >= 0 if members is None else members)
        self._gateway_size = np.bincount(gateway)
        self._voting_gateways = [len(np.unique(gateway[self._voters & each])) for each in self._sorts]
        span = kind.high - kind.low
        self._knee = (kind.margin / KNEES or span / 2000) if kind.transform == "root" else None
        self.is_sound, self._is_thermometer = kind.has_leq, kind.code == Kind.TEMPERATURE
        self._learned, self._leap = not kind.margin, LEAP.get(kind.code, np.inf)
        least = LOG_MARGIN if self._knee else kind.margin / GROSS or span / 200
        self.margin = least * max(self.neighbours.distance_m / DENSE_M, 1) ** SPARSE_POWER

    @cached_property
    def _gateway_neighbours(self) -> GatewayNeighbours:
        return GatewayNeighbours(self._xy_m, self._gateway)

    def has_moved(self, values: Floats, age: Ints, suspect_for: Ints, strikes: Ints, sound_ago: Ints) -> bool:
        """Whether most fresh values, on too many gateways for a fault, have left the older ones behind.

        A sensor is left out if witnesses that were heard since it last turned odd have not moved with it.
        `age`, `suspect_for` and `sound_ago` are in windows.
        """
        x = self.compared(values)
        new, old = np.flatnonzero((age == 0) & (x == x)), x[(age > 0) & (x == x)]
        if not len(old):
            return False
        change = x - _median(old)
        way = (change > self.margin).astype(int) - (change < -self.margin)
        gone = new[way[new] != 0]
        # A gross fault turns suspect at once, and a lesser one only after its strikes.
        gross = (suspect_for[gone] > 0) & (np.abs(change[gone]) > GROSS * self.margin)
        odd_for = np.minimum(suspect_for[gone] + strikes[gone] * ~gross, sound_ago[gone])
        near = self.neighbours.of(gone)
        against = (x[near] == x[near]) & (age[near] <= odd_for[:, None]) & (way[near] != way[gone, None])
        refuted = against.sum(axis=1) >= QUORUM
        for same in (way[gone] > 0, way[gone] < 0):
            moved = gone[same & ~refuted]
            # The air can move at a broken sensor too, so a few count for their gateways if the rest agree.
            agreed = len(moved) >= max(same.sum() / 2, MOVED * (len(new) - refuted.sum()))
            gateways = np.unique(self._gateway[gone[same] if agreed else moved])
            if same.sum() >= MOVED * len(new) and len(gateways) >= WHOLE_GATEWAYS:
                return True
        return False

    def compared(self, values: Floats) -> Floats:
        """The values on the scale of `margin`."""
        return np.log(np.maximum(values, 0) + np.float32(self._knee)) if self._knee else values

    def reads_dead(self, values: Floats) -> Bools:
        """Which values a dead sensor would give."""
        return values < BLOCKED * self._knee if self._knee else (values == DEAD[0]) | (values == DEAD[1])

    def scores(
        self, values: Floats, wanted: Bools, suspect: Bools, frozen: Bools, last: Floats, earlier: Floats
    ) -> Scores:
        """`values` is in real units, NaN where silent. Only `wanted` and `reviewed` scores are right.

        The `frozen` sensors used to move, and have stopped. `last` and `earlier` are the two values before.
        """
        x = self.compared(values)
        heard = np.flatnonzero(x == x)
        score, cause = np.zeros(len(x), np.float32), np.full(len(x), Cause.APART, np.uint8)
        if len(heard) < 3:
            return Scores(score + np.nan, cause, score > 0, score > 0)
        voting = x == x
        if len(voters := heard[self._voters.take(heard)]) < 3:
            voters = heard
        else:
            voting &= self._voters
        usual = _median(x[network := voters[:: len(voters) // (3 * SAMPLE) + 1]])
        margin, sunlit = self._window_margin(x, heard[:: len(heard) // SAMPLE + 1], usual)
        # Only a sensor that is far from the network, or beside one that is raised, can score `RELEASE`.
        excess = (x - usual) / margin
        near_raised = np.abs(excess) > RELEASE
        far = np.flatnonzero((np.abs(excess) > 1) | near_raised & suspect)
        near_raised[self.neighbours.of(np.flatnonzero(excess > RELEASE))] = True
        dead = (frozen | self.reads_dead(values)) & (excess < 0)
        slipped = np.zeros(len(x), bool)
        if self._knee and len(far) > WITNESSES:
            given = values[far], np.array([last[far], earlier[far]]), suspect[far], self._gateway[far]
            slipped[far] = signatures.slipped(*given, values[network])

        def patches(of: Ints) -> tuple[Ints, Bools, Bools]:
            leapt = (np.abs(values[of] - last[of]) > self._leap / GROSS) | suspect[of]
            unreal = dead[of] | slipped[of] | leapt & (np.abs(x[of] - usual) > self._leap)
            return self._patches(x, of, unreal, voting, usual, margin)

        patch, believed, street = patches(far)
        if (held := (np.abs(excess[far]) <= 1) & ~believed).any():
            # These are far only for being suspect. Their patch is real if it is so with its sound sensors.
            wider = np.flatnonzero(np.abs(excess) > RELEASE)
            believed[held] = patches(wider)[1][wider.searchsorted(far[held])]
        touched = np.bincount(patch, wanted[far] | wanted[self.neighbours.of(far)].any(axis=1))[patch] > 0
        reviewed, doubted = np.zeros(len(x), bool), np.flatnonzero(suspect & (x == x))
        reviewed[far[touched]] = reviewed[doubted[wanted[self.neighbours.of(doubted)].any(axis=1)]] = True
        reviewed, wanted = reviewed & ~wanted, reviewed | wanted
        singles = np.flatnonzero(near_raised & wanted)
        score[singles] = self._single_scores(x, singles, usual, margin, sunlit)
        if len(lone := singles[np.isnan(score[singles]) & (x[singles] == x[singles])]):
            score[lone] = self._lone_scores(x, lone, suspect, usual, margin)
        if len(heard) > QUORUM and touched.any():
            judged = touched & ~believed & (np.bincount(patch)[patch] > 1)
            for why, (members, label) in (
                (Cause.PATCH, (far[judged], patch[judged])),
                (Cause.GATEWAY, self._gateways(x, far[~believed], wanted)),
            ):
                if not len(members):
                    continue
                border = self._border(x, members, label)
                if why == Cause.GATEWAY:
                    border = self._widened(x, border, label[(dead | (excess > 0))[members]])
                found = _group_scores(x[members], label, border[0], x[border[1]], usual, margin)
                cause[members[(found > 1) & ((why == Cause.GATEWAY) | ~(score[members] > 1))]] = why
                score[members] = np.fmax(score[members], found)
            score[far[believed | street & (score[far] <= GROSS) & ~suspect[far]]] = 0
            score[slipped & (score > 1)] = np.inf
        return Scores(score, cause, excess > 1, reviewed)

    def _window_margin(self, x: Floats, sample: Ints, usual: float) -> tuple[float, bool]:
        """Also returns whether the sun is on some thermometers, whose spread is then not the air's."""
        around = x.take(self.neighbours.of(sample))
        middle, spread = _testimony(*_ranked_rows(around))
        if self._is_thermometer and signatures.is_sunlit(x[sample], around, middle, usual, self.margin):
            return self.margin, True
        spread = self._echoed(around, middle, spread)
        spread = spread[spread == spread]
        rough = ROUGH * _median(spread) if len(spread) else 0.0
        if self._learned:
            return max(2 * rough, self.margin), False
        return min(max(rough, self.margin), 2 * self.margin), False

    def _single_scores(
        self, x: Floats, sensors: Ints, usual: float, margin: float, sunlit: bool = False
    ) -> Floats:
        """NaN for those with too few witnesses. If some are `sunlit`, none echoes another."""
        own, around = x[sensors], x.take(self.neighbours.of(sensors))
        ranked, start, count = _ranked_rows(around)
        middle, spread = _testimony(ranked, start, count)
        spread = np.zeros_like(spread) if sunlit else self._echoed(around, middle, spread)
        # Too high means over the whole network too, so a good sensor amid blocked ones is left alone.
        above = own - np.maximum(middle, usual)
        # One that reads as the network does may be just upwind of a plume, as a few of its witnesses are.
        below = np.where(own > usual - margin, ranked[start + count // 4], middle) - own
        if sunlit:
            below = np.minimum(below, usual - own)
        # A few witnesses that are as wild, with none in between, are more faults and no skirt.
        wild = np.flatnonzero((above > GROSS * self.margin) & (ECHO * spread > margin))
        lift, gap = around[wild] - middle[wild, None], above[wild, None]
        echoes, skirt = lift > SKIRT[0] * gap, lift < SKIRT[1] * gap
        spread[wild[(3 * echoes.sum(axis=1) <= count[wild]) & ~(echoes & skirt).any(axis=1)]] = 0
        return np.asarray(np.maximum(above, below) / np.maximum(margin, ECHO * spread))

    def _lone_scores(self, x: Floats, sensors: Ints, suspect: Bools, usual: float, margin: float) -> Floats:
        """Amid silent sensors the nearest live ones are the witnesses.

        Any one of them can vouch, unless its own witnesses refute it.
        """
        near = self.neighbours.among(sensors, np.flatnonzero(x == x))
        witnesses, place = np.unique(near, return_inverse=True)
        theirs = self._single_scores(x, witnesses, usual, margin)[place].reshape(near.shape)
        own, middle = x[sensors], np.median(x[near], axis=1)
        live = np.where((theirs > GROSS) | suspect[near] & (theirs == theirs), middle[:, None], x[near])
        # Heat or smoke can fill an outage, but sound stays in its street.
        tolerance = margin if self.is_sound and near.shape[1] >= QUORUM else 2 * margin
        beyond = np.maximum(own - live.max(axis=1), live.min(axis=1) - own) / tolerance
        # An outage frees no suspect: it must come back, or a sound witness must rise.
        met = ((live > middle[:, None] + margin) & ~suspect[near]).any(axis=1)
        return np.where(suspect[sensors] & ~met, np.abs(own - middle) / margin, beyond)

    def _echoed(self, around: Floats, middle: Floats, spread: Floats) -> Floats:
        """The witnesses' spread. In a small network all are witnesses, but only the closest can echo."""
        if (close := max(3, len(self._gateway) // 4)) >= around.shape[1]:
            return spread
        echo = -np.sort(-around[:, :close], axis=1)[:, 1] - middle
        return np.where(echo == echo, np.minimum(spread, echo), spread)

    def _gateways(self, x: Floats, far: Ints, wanted: Bools) -> tuple[Ints, Ints]:
        """The sensors of the gateways that could be odd, and their gateways."""
        size, gateway = self._gateway_size, self._gateway[far]
        heard = size - np.bincount(self._gateway[x != x], minlength=len(size))
        mostly = 2 * np.bincount(gateway, minlength=len(size)) > heard
        mostly &= np.bincount(gateway[wanted[far]], minlength=len(size)) > 0
        members = np.flatnonzero(mostly.take(self._gateway) & (x == x)) if mostly.any() else far[:0]
        return members, self._gateway[members]

    def _patches(
        self, x: Floats, far: Ints, unreal: Bools, voting: Bools, usual: float, margin: float
    ) -> tuple[Ints, Bools, Bools]:
        """The patch of each sensor that is far from the network, and whether that patch is real air.

        Last, whether it is a short loud street, which is real unless it is grossly odd.
        """
        if not len(far):
            return far, far > 0, far > 0
        place = np.full(len(x), -1, np.int32)
        place[far] = np.arange(len(far))
        links = self.neighbours.of(far)
        own, around, linked = x[far], x.take(links), place.take(links)
        joined = (linked >= 0) & (np.abs(around - own[:, None]) < ALIKE * margin)
        label = components(len(far), np.nonzero(joined)[0], linked[joined])
        size = np.bincount(label)
        patches = len(size)
        pairs, shared = np.unique(self._gateway[far].astype(np.int64) * patches + label, return_counts=True)
        gateways = np.bincount(pairs % patches)
        on_gateway = np.bincount(self._gateway, x == x)[pairs // patches]
        whole = np.bincount(pairs % patches, 2 * shared > on_gateway) >= WHOLE_GATEWAYS

        def count(marks: Bools) -> Ints:
            return np.bincount(label, marks.reshape(len(far), -1).sum(axis=1))

        # Many gateways do not fail at once. Scattered faults link up too, but have sound sensors between.
        votes, heard = count(voting[far]), np.count_nonzero(voting)
        wide = np.zeros(patches, bool)
        for sort, voting_gateways in zip(self._sorts, self._voting_gateways, strict=True):
            if (
                voting_gateways and (theirs := voting & sort).any()
            ):  # Devices must not make gateways seem small.
                wide |= count(theirs[far]) >= WIDE_GATEWAYS * np.count_nonzero(theirs) / voting_gateways
        wide &= (votes > WITNESSES) & (gateways > 1)
        for least_gateways, least_size, share in WIDE:
            wide |= (gateways >= least_gateways) & (votes >= max(least_size, share * heard))
        street = np.zeros(len(far), bool)
        if self.is_sound:  # It stays in its street, so it has a cliff. But it follows no gateway's wiring.
            loose = np.bincount(pairs % patches, shared * (shared < MOVED * on_gateway))
            wide |= (np.minimum(loose, votes) > WITNESSES) & (gateways > 2)
            street = ((2 * np.minimum(loose, votes) > WITNESSES) & (gateways > 1))[label] & (own > usual)
        border = ~joined & (around == around)
        solid = count(joined[:, :LINKS]) > count(border[:, :LINKS])
        whole &= count(joined[:, :WHOLE_LINKS]) > count(border[:, :WHOLE_LINKS])
        # A peak is vouched for by each member's two nearest outside it, on gateways other than its own.
        foreign = border & (self._gateway[links] != self._gateway[far, None])
        foreign &= np.cumsum(foreign, axis=1) <= 2
        rising = foreign & (around > usual + margin) & (around < own[:, None])
        peak = (size >= QUORUM) & (2 * count(rising) > count(foreign))
        believed = (solid & wide | whole | peak | (votes >= TIE * heard)) & (2 * count(unreal) < size)
        return label, believed[label], street

    def _border(self, x: Floats, members: Ints, label: Ints) -> tuple[Ints, Ints]:
        """Pairs of a group and a witness."""
        group_of = np.full(len(x), -1, np.int32)
        group_of[members] = label
        links = self.neighbours.of(members)[:, :LINKS]
        outside = (group_of[links] != label[:, None]) & (x[links] == x[links])
        return np.divmod(np.unique((label[:, None] * np.int64(len(x)) + links)[outside]), len(x))

    def _widened(self, x: Floats, border: tuple[Ints, Ints], gateways: Ints) -> tuple[Ints, Ints]:
        """Gives each of these gateways that has too few witnesses those of the nearest gateways instead."""
        lonely = np.unique(
            gateways[np.bincount(border[0], minlength=len(self._gateway_size))[gateways] < QUORUM]
        )
        kept = ~np.isin(border[0], lonely)
        groups, witnesses = [border[0][kept]], [border[1][kept]]
        for gateway in lonely.tolist():
            near = self._gateway_neighbours.of(gateway)
            witnesses.append(near[x[near] == x[near]])
            groups.append(np.full(len(witnesses[-1]), gateway))
        return np.concatenate(groups), np.concatenate(witnesses)


def _group_scores(
    value: Floats, label: Ints, group: Ints, witness: Floats, usual: float, margin: float
) -> Floats:
    """Nine tenths of a group must stand apart. One that is uneven inside gets up to twice the margin.

    `value` and `label` have an entry for each member, and `group` and `witness` one for each witness.
    """
    groups = int(label.max()) + 1
    middle, spread = _testimony(*_ranked_groups(group, witness, groups))
    inside, start, count = _ranked_groups(label, value, groups)
    tenth = (count - 1) // 10
    low, high = inside[start + tenth], inside[start + count - 1 - tenth]
    above = np.minimum(low[label], value) - np.maximum(middle, usual)[label]
    below = np.minimum(middle, usual)[label] - np.maximum(high[label], value)
    # Raised witnesses vouch for no low reading.
    gap, echoed = np.maximum(above, below), np.maximum(margin, ECHO * spread[label] * (above >= below))
    tolerance = np.maximum(np.clip(ECHO * (high - low), margin, 2 * margin)[label], echoed)
    tolerance[count[label] < 2] = np.nan
    # Its unevenness decides whether it is odd, but not how soon it is then suspect.
    return np.asarray(gap / np.where(gap > tolerance, echoed, tolerance))


def _voters(gateway: Ints, members: Bools) -> Bools:
    """The members. Among `WHOLE_GATEWAYS` or more, those of the largest are thinned to a third of all."""
    voters, size = members.copy(), np.bincount(gateway[members], minlength=1)
    if np.count_nonzero(size) >= WHOLE_GATEWAYS and (most := (size.sum() - size.max()) // 2) < size.max():
        own = np.flatnonzero(members & (gateway == size.argmax()))
        voters[own] = False
        voters[own[np.arange(most) * len(own) // most]] = True
    return voters


def _median(values: Floats) -> float:
    ranked = np.sort(values)
    return float((ranked[(len(ranked) - 1) // 2] + ranked[len(ranked) // 2]) / 2)


def components(size: int, first: Ints, second: Ints) -> Ints:
    """Numbers the connected parts of a graph with these edges, in the order of their lowest nodes."""
    root = np.arange(size)
    while len(first):
        np.minimum.at(root, np.maximum(first, second), np.minimum(first, second))
        while ((above := root.take(root)) != root).any():
            root = above
        first, second = root.take(first), root.take(second)
        first, second = first[apart := first != second], second[apart]
    return np.asarray(np.cumsum(root == np.arange(size)) - 1).take(root)


def _testimony(ranked: Floats, start: Ints, count: Ints) -> tuple[Floats, Floats]:
    """Each run's median, and how far above it the second highest is (in a long run, the top tenth).

    Only the upper side is used, since sensors that read too low must not vouch for each other.
    """
    middle = (ranked[start + (count - 1) // 2] + ranked[start + count // 2]) / 2
    middle[count < QUORUM] = np.nan
    return middle, ranked[start + np.maximum(count - np.maximum(2, (count + 5) // 10), 0)] - middle


def _ranked_rows(values: Floats) -> tuple[Floats, Ints, Ints]:
    """The rows sorted and end to end, with each one's start and its count of numbers. NaN sorts last."""
    rows, width = values.shape
    return (
        np.sort(values, axis=1).ravel(),
        np.arange(rows) * width,
        np.count_nonzero(values == values, axis=1),
    )


def _ranked_groups(group: Ints, values: Floats, groups: int) -> tuple[Floats, Ints, Ints]:
    """The values by group and then by size, with one NaN after them, and each group's start and count."""
    count = np.bincount(group, minlength=groups)
    return np.append(values[np.lexsort((values, group))], [np.nan]), np.cumsum(count) - count, count
