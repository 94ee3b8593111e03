"""The least room in a bound for an event that no live sensor sees, whatever the wind and the rim say.

It is sized so that a run keeps its coverage through one such event, at the worst place.

A *source* adds S·exp(−r²/2σ²) at a distance r. With n sensors in 2πσ², it adds over L to n·ln(S/L) of them.
A share α of the N silent ones may miss, so a sensor needs L = S·exp(−αN/n): less in a larger outage. It also
needs less near a live sensor, which would see a source beside it. A district has room for most of the source.
In a hole of middling size, `plume.footprint` finds L from the sensors' real places instead.

Where n is only a few, such averages mislead. A source may stand on one sensor, which may be most of the run,
or touch a clump of them. So the misses that the run can afford are counted, and a sensor gets what a source
can add to one more than that many around it. In a large hole among sensors far apart, that is nothing.

A *front* enters from land that has no sensors, and reaches those outside the live ones' hull first. Each is
off for as long as the front takes from there to the hull, which counts for less as the outage lasts.
"""

from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.events import FRONT, has_fronts, strength
from vicinal.core.kinds import KindSpec
from vicinal.core.spread import CONFIDENCES
from vicinal.estimator.covariance.geometry import Geometry, shallow_tree
from vicinal.estimator.covariance.transforms import NEPERS_PER_DB
from vicinal.estimator.kriging.neighbourhoods import nearest
from vicinal.estimator.members import Members
from vicinal.estimator.plume import footprint

MISSES = (1 - np.array(CONFIDENCES)[:, None]).clip(0, 0.2)
"""(KNOTS, 1): α. At low confidences, calm weather needs the rest."""
LONE_MISSES = np.array([0.1, 0.08, 0.05, 0.025, 0.01, 0.001])
"""α among sensors far apart. Part of the room is no use there, so each must do up to the next confidence."""
FEW, COUNTED_MAX, LONE_SLACK = 4, 32, 1.1
"""Sensors stand far apart if n is under the first. Their room is in quadrature with their usual error."""
DISTRICTS_WHOLE = 100
"""With fewer sensors silent, and these not close together, a district is too much of the run to miss."""
HIDDEN = {"root": 100.0, "linear": 14.0}
"""A source can hide if it is at least this many times what it adds to the nearest live sensor."""
SHOWN, ALARM = 2.5, 0.1
"""The same for sound, which stays in its street, and once the rim points to this share of a `source`."""
TRACED_MIN, TRACED_MAX, TRACED_KNOTS = 60, 4000, 4
"""The footprint serves for so many silent sensors, and up to 0.95. Otherwise too few may miss for its sources
to be near enough to the worst place, or so many that there is next to no room."""
TRACED_SLACK, TRACED_ALARM = 1.1, 0.2
"""Its alarm grows as the square of the rim, which in calm weather often points to a little."""
DISTRICT_SHARE = 0.7
"""Of the source. `plume.margin` has the rest, except for sound."""
RISE_S = 120
FRONT_M_S, FRONT_WIDTH_M = 2.0, 150
"""Its speed, and the distance over which it takes its step."""
DIRECTIONS = np.exp(2j * np.pi * np.arange(128) / 128)


@dataclass(frozen=True)
class Exposure:
    """What could go unseen at each target."""

    dark_s: Floats
    """Since any sensor of its cluster was heard, or since it was itself, unless sensors stand close."""
    overdue_s: Floats
    """The part of that which is more than its usual pause."""
    xy_m: Floats
    depth_m: Floats
    deepest_m: Floats
    """The greatest depth around it."""
    outside_m: Floats
    """How far it lies beyond the live sensors' hull."""
    fringe_m: Floats
    """The same, but in a small hole from the live clusters' middles.

    A front has passed those before it is believed, and the few silent sensors beside are much of the run.
    """
    touched: Floats
    """n"""
    rim: Floats
    """The most that the live sensors point to around it, as in `plume.margin`."""
    lone: Bools
    """Whether sensors stand far apart there."""
    spaced: Bools
    """Whether they do, or the network is at least not `is_close`, or is small and has a suspect there."""
    reached: Bools
    """Whether it is a suspect that a source on a silent sensor would reach, unless sensors stand close."""
    may_hide: bool
    """False if a source is wider than the whole network, and so is seen by every live sensor."""

    @classmethod
    def of(
        cls,
        geometry: Geometry,
        width_m: float,
        dark_s: Floats,
        targets: Ints,
        depth: Floats,
        rim: Floats,
        overdue_s: Floats,
        blind: bool,
    ) -> "Exposure":
        """`dark_s` has an entry for each sensor, and is zero for a live one.

        `rim` is `blind` if too few live sensors stand around the hole to point to anything.
        """
        count, home = len(geometry.clusters), geometry.cluster[targets]
        dark, unit_m = geometry.mostly(np.flatnonzero(dark_s)), geometry.cluster_spacing * geometry.spacing_m
        close, (beside, reached) = is_close(geometry, width_m), np.zeros((2, len(targets)), bool)
        if not (close and geometry.clustered):
            # A sensor may be far from the others of its live cluster. And the few that a source reaches pass
            # for faulty, so they show nothing at the rim.
            live = dark_s == 0
            live[targets] = False
            heard, xy = np.flatnonzero(live), geometry.sites.xy[targets]
            silent, reach = dark_s[targets] > 0, min(2 * width_m / geometry.spacing_m, geometry.span)
            to_live, to_suspect, to_silent = (
                nearest(geometry.tree, some, xy, 1)[0].min(axis=1, initial=geometry.span)
                for some in (heard, targets[~silent], targets[silent])
            )
            depth = np.maximum(depth, to_live / geometry.cluster_spacing)
            beside, reached = silent & (to_suspect < reach), ~silent & (to_silent < reach)
            rim = np.where(beside | (blind and not close), np.inf, rim)
        since_s, (deepest, shown) = np.full(count, np.inf), np.zeros((2, count))
        np.minimum.at(since_s, geometry.cluster, dark_s)
        np.maximum.at(deepest, home, depth)
        np.maximum.at(shown, home, rim)
        toward = np.array([DIRECTIONS.real, DIRECTIONS.imag], np.float32) * geometry.spacing_m
        hull = (geometry.clusters.xy[~dark] @ toward).max(axis=0, initial=-1e6)
        # A cluster reaches beyond its middle. But the first lone sensors that a front meets pass for faulty.
        edge_m = unit_m / 2 if geometry.clustered else -unit_m
        outside_m = (geometry.sites.xy[targets] @ toward - (hull + edge_m)).max(axis=1)
        small = np.count_nonzero(dark_s) < TRACED_MIN
        touched = 2 * np.pi * width_m**2 * geometry.cluster_size[home] / unit_m**2
        spaced = (touched < FEW) | (not close) | beside
        dark_s = np.where(spaced, dark_s[targets], since_s[home])
        return cls(
            dark_s,
            np.minimum(dark_s, overdue_s),
            geometry.sites.xy[targets] * geometry.spacing_m,
            depth * unit_m,
            deepest[geometry.beside].max(axis=1)[home] * unit_m,
            outside_m.clip(0),
            (outside_m + small * dark[home] * max(edge_m, 0)).clip(0),
            touched,
            shown[geometry.beside].max(axis=1)[home],
            touched < FEW,
            spaced,
            reached,
            geometry.span * geometry.spacing_m >= width_m,
        )


def is_close(geometry: Geometry, width_m: float) -> bool:
    """Whether live sensors see nearly all of a source that stands on a lone silent one."""
    return geometry.spacing_m <= width_m / 2


def room(members: Members, exposure: Exposure, district: Ints, dark: float) -> tuple[Floats, Floats]:
    """(2, KNOTS, targets) and (2, KNOTS, districts), in real units.

    `district` numbers them from zero, and `dark` is how many they count for.
    """
    spec = members.spec
    of_sensors, of_districts = (np.zeros((2, len(MISSES), n)) for n in (len(district), district.max() + 1))
    if exposure.may_hide:
        of_sensors[1], of_districts[1] = _source(members, exposure, district, dark)
    if has_fronts(spec) and exposure.fringe_m.any():
        of_sensors = np.maximum(of_sensors, _front(exposure, exposure.fringe_m, exposure.dark_s, spec.source))
        step = _front(exposure, exposure.outside_m, exposure.overdue_s, spec.source)
        of_districts = np.maximum(of_districts, [np.bincount(district, each) for each in step])
    return of_sensors, of_districts


def _source(members: Members, exposure: Exposure, district: Ints, dark: float) -> tuple[Floats, Floats]:
    """(KNOTS, targets) and (KNOTS, districts), on the upper side."""
    spec, sizes = members.spec, np.bincount(district)
    width_m, peak = spec.source_width_m, strength(spec)
    # The source lies as deep as it must to hide, or else as deep as it can.
    alarm = 1 if spec.has_leq else (exposure.rim / (ALARM * spec.source)).clip(exposure.lone, 1)
    hides_m = width_m * _hiding_depth(spec, alarm)
    at_m = np.minimum(np.maximum(exposure.depth_m, hides_m), exposure.deepest_m)
    fading = (hides_m**2 - at_m**2).clip(0) + (at_m - exposure.depth_m) ** 2
    # Live sensors pass some of it on, unless they are far off, few or set aside.
    followed = 0 if spec.has_leq else ~(exposure.lone | np.isinf(exposure.rim)) / HIDDEN[spec.transform]
    full = peak * (np.exp(-fading / (2 * width_m**2)) - followed).clip(0)
    most = full * (exposure.dark_s / RISE_S).clip(0, 1)
    touched, lone = exposure.touched.clip(1), np.flatnonzero(exposure.lone)
    # Where sensors are not close, a source may stand on one. And a suspect is published as it read.
    spared = np.where(exposure.spaced, MISSES * np.count_nonzero(exposure.dark_s) - 1, MISSES * len(district))
    of_sensors = np.minimum(most, peak * np.exp(-spared.clip(0) / touched))
    if TRACED_MIN <= np.count_nonzero(exposure.dark_s) <= TRACED_MAX and not exposure.spaced.all():
        traced = (TRACED_SLACK * (_traced(spec, exposure) - followed)).clip(
            0, (exposure.dark_s / RISE_S).clip(0, 1)
        )
        np.copyto(of_sensors[:TRACED_KNOTS], peak * traced, where=~exposure.spaced)
        of_sensors = np.maximum.accumulate(of_sensors)
    if len(lone):
        shares, clump = _clumps(exposure.xy_m / width_m, lone)
        of_sensors[:, lone] = LONE_SLACK * np.minimum(most[lone], peak * shares)
        touched[lone] = np.maximum(touched[lone], clump)

    few = len(district) < DISTRICTS_WHOLE
    most = np.where(few & exposure.lone, most, full * (exposure.overdue_s / RISE_S).clip(0, 1))
    top = np.expm1(NEPERS_PER_DB * most) if members.is_leq else most
    usual = top / (1 + 0.6 * NEPERS_PER_DB * most) if members.is_leq else most
    gain, whole = np.where(few & exposure.spaced, top, usual), np.zeros(len(sizes))
    np.maximum.at(whole, district, np.maximum(usual * touched, gain))
    share = np.exp(-MISSES * dark) * (DISTRICT_SHARE if spec.source else 1)
    share = np.where(np.bincount(district, few & exposure.spaced) > 0, LONE_SLACK, share)
    added = share * np.minimum(whole, np.bincount(district, gain))
    # Suspects are published as they read, and take their share of the district's bound with them.
    added *= sizes / (sizes - np.bincount(district, few & exposure.reached)).clip(1)
    return of_sensors, np.log1p(added / sizes) / NEPERS_PER_DB if members.is_leq else added


def _hiding_depth(spec: KindSpec, alarm: Floats | float) -> Floats:
    """In units of σ."""
    return np.asarray(np.sqrt(2 * (alarm * np.log(SHOWN) + (1 - alarm) * np.log(HIDDEN[spec.transform]))))


def _traced(spec: KindSpec, exposure: Exposure) -> Floats:
    """(TRACED_KNOTS, targets): shares of S."""
    alarm = 1 if spec.has_leq else (exposure.rim / (TRACED_ALARM * spec.source)).clip(exposure.lone, 1) ** 2
    spared = (MISSES[:TRACED_KNOTS, 0] * np.count_nonzero(exposure.dark_s)).astype(int)
    xy, depth = exposure.xy_m / spec.source_width_m, exposure.depth_m / spec.source_width_m
    return footprint.shares(xy, depth, _hiding_depth(spec, alarm), spared)


def _clumps(xy: Floats, lone: Ints) -> tuple[Floats, Floats]:
    """For the `lone` targets: the share of S that each needs, (KNOTS, lone), and the n of a source on it.

    `xy` has all targets' places, in units of σ.
    """
    count = min(len(xy), COUNTED_MAX + 1)
    away, near = shallow_tree(xy).query(xy[lone], range(1, count + 1))
    shares = np.zeros((len(LONE_MISSES), len(xy)))
    for share, spared in zip(shares, (LONE_MISSES * len(xy)).astype(int).clip(0, count - 1), strict=True):
        # The worst place for a source is halfway between two sensors, but on the middle one of many.
        added = np.exp(-0.5 * away[:, spared] ** 2 * spared / (spared + 3))
        np.maximum.at(share, near[:, : spared + 1], added[:, None])
    return np.maximum.accumulate(shares[:, lone]), np.exp(-0.5 * away**2).sum(axis=1)


def _front(exposure: Exposure, outside_m: Floats, dark_s: Floats, source: float) -> Floats:
    """(KNOTS, targets), on either side."""
    ahead_s = np.minimum(outside_m / FRONT_M_S, dark_s)
    misses = LONE_MISSES[:, None] if exposure.lone.any() else MISSES
    needed = (2 - 2 * misses * dark_s.sum() / max(ahead_s.sum(), 1)).clip(0, 1)
    return np.asarray(FRONT * source * needed * (ahead_s * FRONT_M_S / FRONT_WIDTH_M).clip(0, 1))
