"""The least room in a bound for an event that no live sensor sees, whatever the wind and the rim say.

It is sized so that a run keeps its coverage through one such event, at the worst place.

A *source* adds S·exp(−r²/2σ²) at a distance r. With n sensors in 2πσ², it adds over L to n·ln(S/L) of them.
A share α of the N silent ones may miss, so a sensor needs L = S·exp(−αN/n): less in a larger outage. It also
needs less near a live sensor, which would see a source beside it. A district has room for the whole source,
since its all-clear rests on that one bound.
In a hole of middling size, `plume.footprint` finds L from the sensors' real places instead.

Where n is only a few, such averages mislead. A source may stand on one sensor, which may be most of the run,
or touch a clump of them. So the misses that the run can afford are counted, and a sensor gets what a source
can add to one more than that many around it. In a large hole among sensors far apart, that is nothing.

`plume.narrow` has the room for narrower sources. Where `plume.excess` finds a stronger one, S goes by that.

A *front* enters from land that has no sensors, and reaches those outside the live ones' hull first. Each is
off for as long as the front takes from there to the hull, which counts for less as the outage lasts.
"""

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.events import FRONT, has_fronts, strength
from vicinal.core.kinds import KindSpec
from vicinal.core.spread import CONFIDENCES
from vicinal.estimator.covariance.geometry import shallow_tree
from vicinal.estimator.covariance.transforms import NEPERS_PER_DB
from vicinal.estimator.members import Members
from vicinal.estimator.plume import footprint, narrow
from vicinal.estimator.plume.exposure import Exposure

MISSES = (1 - np.array(CONFIDENCES)[:, None]).clip(0, 0.2)
"""(KNOTS, 1): α. At low confidences, calm weather needs the rest."""
LONE_MISSES = np.array([0.1, 0.08, 0.05, 0.025, 0.01, 0.001])
"""α among sensors far apart. Part of the room is no use there, so each must do up to the next confidence."""
COUNTED_MAX, LONE_SLACK = 32, 1.1
"""The room of sensors that stand far apart is in quadrature with their usual error."""
DISTRICTS_WHOLE = 100
"""With fewer sensors silent, and these not close together, a district is too much of the run to miss."""
DISTRICTS_FADED = 400
"""Its extra room for narrow sources fades up to so many, or one more dead gateway would halve its bound."""
HIDDEN = {"root": 100.0, "linear": 14.0}
"""A source can hide if it is at least this many times what it adds to the nearest live sensor."""
SHOWN, ALARM = 2.5, 0.1
"""The same for sound, which stays in its street, and once the rim points to this share of a `source`."""
TRACED_MIN, TRACED_MAX, TRACED_KNOTS = 60, 4000, 4
"""The footprint serves for so many silent sensors, and up to 0.95. Otherwise too few may miss for its sources
to be near enough to the worst place, or so many that there is next to no room."""
TRACED_SLACK, TRACED_ALARM = 1.1, 0.2
"""Its alarm grows as the square of the rim, which in calm weather often points to a little."""
RISE_S = 120
FRONT_M_S, FRONT_WIDTH_M = 2.0, 150
"""Its speed, and the distance over which it takes its step."""
GREATER, SPREAD = 5, 1.2
"""Times a rise on the rim of over the stated strength: the source's peak, and what may be just inside."""


def room(members: Members, exposure: Exposure, district: Ints) -> tuple[Floats, Floats]:
    """(2, KNOTS, targets) and (2, KNOTS, districts), in real units. `district` numbers them from zero."""
    spec = members.spec
    of_sensors, of_districts = (np.zeros((2, len(MISSES), n)) for n in (len(district), district.max() + 1))
    if exposure.may_hide:
        of_sensors[1], of_districts[1] = _source(members, exposure, district)
    if strength(spec) and (narrower := _narrow(members, exposure, district)):
        for own, wider in zip((of_sensors[1], of_districts[1]), narrower, strict=True):
            np.maximum(own, wider, out=own)
    # A plume thins on its way out, so it may be the thicker the deeper it lies.
    thicker = (SPREAD + exposure.depth_m / spec.source_width_m).clip(0, GREATER)
    anywhere = thicker * exposure.shown * _grown(exposure.overdue_s)
    np.maximum(of_sensors[1], anywhere, out=of_sensors[1])
    np.maximum(of_districts[1], np.bincount(district, anywhere), out=of_districts[1])
    sizes, silent = np.bincount(district), np.bincount(district, exposure.sight.silent)
    if _are_few(exposure):
        # Suspects are published as they read, and take their share of the district's bound with them.
        of_districts[1] *= sizes / np.where(silent > 0, silent, sizes)
    if members.is_leq:
        of_districts[1] = np.log1p(of_districts[1] / sizes) / NEPERS_PER_DB
    if has_fronts(spec) and exposure.fringe_m.any():
        of_sensors = np.maximum(of_sensors, _front(exposure, exposure.fringe_m, exposure.dark_s, spec.source))
        step = _front(exposure, exposure.outside_m, exposure.overdue_s, spec.source)
        of_districts = np.maximum(of_districts, [np.bincount(district, each) for each in step])
    return of_sensors, of_districts


def _source(members: Members, exposure: Exposure, district: Ints) -> tuple[Floats, Floats]:
    """(KNOTS, targets) and (KNOTS, districts), on the upper side. That of a district's Leq is in energy."""
    spec, sizes = members.spec, np.bincount(district)
    width_m, peak = spec.source_width_m, np.maximum(strength(spec), GREATER * exposure.shown)
    published = exposure.sight.published
    unseen = int(np.count_nonzero(exposure.dark_s * published))
    # The source lies as deep as it must to hide, or else as deep as it can.
    alarm = 1 if spec.has_leq else (exposure.rim / (ALARM * spec.source)).clip(exposure.lone, 1)
    hides_m = width_m * _hiding_depth(spec, alarm)
    at_m = np.minimum(np.maximum(exposure.depth_m, hides_m), exposure.deepest_m)
    fading = (hides_m**2 - at_m**2).clip(0) + (at_m - exposure.depth_m) ** 2
    # Live sensors pass some of it on, unless they are far off, few or set aside.
    followed = 0 if spec.has_leq else ~(exposure.lone | np.isinf(exposure.rim)) / HIDDEN[spec.transform]
    full = peak * (np.exp(-fading / (2 * width_m**2)) - followed).clip(0)
    most = full * _grown(exposure.dark_s)
    touched, lone = exposure.touched.clip(1), np.flatnonzero(exposure.lone)
    # Where sensors are not close, a source may stand on one. And a suspect is published as it read.
    spared = np.where(exposure.spaced, MISSES * unseen - 1, MISSES * published.sum())
    of_sensors = np.minimum(most, peak * np.exp(-spared.clip(0) / touched))
    if TRACED_MIN <= np.count_nonzero(exposure.dark_s) <= TRACED_MAX and not exposure.spaced.all():
        traced = (TRACED_SLACK * (_traced(spec, exposure, unseen) - followed)).clip(
            0, _grown(exposure.dark_s)
        )
        np.copyto(of_sensors[:TRACED_KNOTS], peak * traced, where=~exposure.spaced)
        of_sensors = np.maximum.accumulate(of_sensors)
    if len(lone):
        shares, clump = _clumps(exposure.xy_m / width_m, lone, published.sum())
        of_sensors[:, lone] = LONE_SLACK * np.minimum(most[lone], peak[lone] * shares)
        touched[lone] = np.maximum(touched[lone], clump)

    few = _are_few(exposure)
    most = np.where(few & exposure.lone, most, full * _grown(exposure.overdue_s))
    top = np.expm1(NEPERS_PER_DB * most) if members.is_leq else most
    usual = top / (1 + 0.6 * NEPERS_PER_DB * most) if members.is_leq else most
    gain, whole = np.where(few & exposure.spaced, top, usual), np.zeros(len(sizes))
    np.maximum.at(whole, district, np.maximum(usual * touched, gain))
    share = np.where(np.bincount(district, few & exposure.spaced) > 0, LONE_SLACK, 1)
    return of_sensors, share * np.minimum(whole, np.bincount(district, gain))


def _narrow(members: Members, exposure: Exposure, district: Ints) -> tuple[Floats, Floats] | None:
    """As `_source`, for the narrower ones. None if every target is only between its readings."""
    spec, grown = members.spec, _grown(np.maximum(exposure.dark_s, exposure.own_s))
    if not len(some := np.flatnonzero(grown)):
        return None
    hides = np.broadcast_to(_hiding_depth(spec, _traced_alarm(spec, exposure)), len(district))[some]
    published, sizes = exposure.sight.published.sum(), np.bincount(district)

    def tried(away_m: Floats) -> tuple[Floats, Floats]:
        """The sources' traces, and the most that one adds to each district."""
        traces = narrow.traces(exposure.xy_m[some], district[some], away_m, hides, spec.source_width_m)
        added = traces * strength(spec) * _grown(exposure.own_s[some])
        gain = np.expm1(NEPERS_PER_DB * added) if members.is_leq else added
        return traces, (gain @ (district[some, None] == np.arange(len(sizes)))).max(axis=0)

    of_sensors, of_districts = np.zeros((len(MISSES), len(district))), np.zeros(len(sizes))
    if published < DISTRICTS_FADED:
        traces, whole = tried(exposure.witnessed_m(some))
        of_districts = LONE_SLACK * whole * DISTRICTS_WHOLE / max(published, DISTRICTS_WHOLE)
    if not _are_few(exposure):
        # In a larger outage, `_source` alone serves where the stated width can hide.
        depth_m = exposure.depth_m[some]
        traces, whole = tried(depth_m * (depth_m < hides * spec.source_width_m))
        of_districts = np.maximum(of_districts, whole)
    of_sensors[:, some] = narrow.shares(traces, published)
    return LONE_SLACK * strength(spec) * grown * of_sensors, of_districts


def _are_few(exposure: Exposure) -> bool:
    return bool(exposure.sight.published.sum() < DISTRICTS_WHOLE)


def _grown(dark_s: Floats) -> Floats:
    """The share of its peak that a source can have reached unseen."""
    return np.asarray((dark_s / RISE_S).clip(0, 1))


def _hiding_depth(spec: KindSpec, alarm: Floats | float) -> Floats:
    """In units of σ."""
    return np.asarray(np.sqrt(2 * (alarm * np.log(SHOWN) + (1 - alarm) * np.log(HIDDEN[spec.transform]))))


def _traced_alarm(spec: KindSpec, exposure: Exposure) -> Floats | float:
    return 1 if spec.has_leq else (exposure.rim / (TRACED_ALARM * spec.source)).clip(exposure.lone, 1) ** 2


def _traced(spec: KindSpec, exposure: Exposure, unseen: int) -> Floats:
    """(TRACED_KNOTS, targets): shares of S."""
    spared = (MISSES[:TRACED_KNOTS, 0] * unseen).astype(int)
    xy, depth = exposure.xy_m / spec.source_width_m, exposure.depth_m / spec.source_width_m
    return footprint.shares(xy, depth, _hiding_depth(spec, _traced_alarm(spec, exposure)), spared)


def _clumps(xy: Floats, lone: Ints, published: int) -> tuple[Floats, Floats]:
    """For the `lone` targets: the share of S that each needs, (KNOTS, lone), and the n of a source on it.

    `xy` has all targets' places, in units of σ.
    """
    count = min(len(xy), COUNTED_MAX + 1)
    away, near = shallow_tree(xy).query(xy[lone], range(1, count + 1))
    shares = np.zeros((len(LONE_MISSES), len(xy)))
    for share, spared in zip(shares, (LONE_MISSES * published).astype(int).clip(0, count - 1), strict=True):
        # The worst place for a source is halfway between two sensors, but on the middle one of many.
        added = np.exp(-0.5 * away[:, spared] ** 2 * spared / (spared + 3))
        np.maximum.at(share, near[:, : spared + 1], added[:, None])
    return np.maximum.accumulate(shares[:, lone]), np.exp(-0.5 * away**2).sum(axis=1)


def _front(exposure: Exposure, outside_m: Floats, dark_s: Floats, source: float) -> Floats:
    """(KNOTS, targets), on either side."""
    ahead_s = np.minimum(outside_m / FRONT_M_S, dark_s)
    misses = LONE_MISSES[:, None] if exposure.lone.any() else MISSES
    lasted_s, off_s = (
        np.minimum(each, exposure.run_s) @ exposure.sight.published for each in (dark_s, ahead_s)
    )
    needed = (2 - 2 * misses * lasted_s / max(off_s, 1)).clip(0, 1)
    return np.asarray(FRONT * source * needed * (ahead_s * FRONT_M_S / FRONT_WIDTH_M).clip(0, 1))
