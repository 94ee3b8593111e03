"""Saves what the models have learned, keyed by kind and sensor id, so that it loads into a changed layout."""

from dataclasses import fields

import msgspec
import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.errors import Damaged
from vicinal.core.quantities.kinds import Transform
from vicinal.core.sensors.city import EARTH_RADIUS_M
from vicinal.core.settings.layout import Layout
from vicinal.estimator.intervals.grounds import LONG_AGO
from vicinal.estimator.intervals.stations import Stations
from vicinal.estimator.model import KindModel
from vicinal.estimator.parameters import UNREADABLE, Fitted, SavedArray, adopt, fitted
from vicinal.estimator.quantity import LeqQuantity
from vicinal.estimator.recalibration import AppliedCalibrations
from vicinal.estimator.small_network.kalman import Belief, KalmanFilter
from vicinal.estimator.small_network.var import Autoregression

FORMAT = 4
MOVED_M = 10
"""A sensor that stands further than this from where it stood starts afresh."""


class SavedTracker(msgspec.Struct):
    window: int
    steps: int
    level: float
    mood: float
    mean: SavedArray
    covariance: SavedArray
    pending: SavedArray
    dynamics: list[SavedArray]
    anomalies: SavedArray | None = None
    """Since format 3."""


class Saved(Fitted, kw_only=True):
    """One kind. The last axis of each array follows `ids`."""

    ids: list[str]
    edges: list[int]
    total: SavedArray
    count: SavedArray
    last_heard: SavedArray
    lifts: SavedArray | None
    tracker: SavedTracker | None
    # Format 1 lacks these, and the kernel.
    places: SavedArray | None = None
    """(2, sensors): latitudes and longitudes."""
    transform: Transform | None = None
    # Format 2 lacks these.
    applied_calibrations: tuple[int, SavedArray, SavedArray] | None = msgspec.field(
        default=None, name="corrections"
    )
    """Since when they are applied, `AppliedCalibrations.applied`, and the doubts. Format 3 has no swaps."""
    glimpses: SavedArray | None = None
    # Releases before level 3 lack these, and pass over them.
    habits: dict[int, SavedArray] = msgspec.field(default_factory=dict)
    stations: tuple[SavedArray, SavedArray] | None = None
    # Releases before level 5 lack this, and pass over it.
    makers: SavedArray | None = None


class SavedEstimator(msgspec.Struct):
    format: int
    window_s: int
    kinds: dict[int, Saved]


def dump(layout: Layout, models: list[KindModel]) -> bytes:
    kinds = {}
    for model in models:
        history, sensors, last = model.by_kernel.history, model.geometry.sensors, model.channels[-1]
        kinds[model.members.channel] = Saved(
            **msgspec.structs.asdict(fitted(model)),
            ids=_ids(layout, model),
            edges=history.edges,
            total=SavedArray.of(history.total[history.rows, :sensors], "<f4"),
            count=SavedArray.of(
                history.count[history.rows, :sensors], "<u2" if history.fullest.max() > 255 else "u1"
            ),
            last_heard=SavedArray.of(model.last_heard),
            lifts=SavedArray.of(last.lifts, "<f4") if isinstance(last, LeqQuantity) else None,
            tracker=_dump_tracker(model.by_pairs.tracker) if model.by_pairs.tracker else None,
            places=SavedArray.of(_places(layout, model)),
            transform=model.members.spec.transform,
            applied_calibrations=_dump_calibrations(model.applied_calibrations),
            glimpses=SavedArray.of(model.glimpses.sums, "<f4"),
            habits={hour: SavedArray.of(means, "<f2") for hour, means in model.lasting.habits.hours.items()},
            stations=_dump_stations(model.lasting.stations),
            makers=SavedArray.of(model.lasting.makers.sums, "<f4"),
        )
    return msgspec.msgpack.encode(SavedEstimator(FORMAT, layout.timing.window_s, kinds))


def load(state: bytes, layout: Layout, models: list[KindModel]) -> None:
    """For the sensors that lack that past. A kind that is now modelled in another way starts afresh."""
    try:
        snapshot = msgspec.msgpack.decode(state, type=SavedEstimator)
        if snapshot.format > FORMAT or snapshot.window_s != layout.timing.window_s:
            raise ValueError("it has a later format, or another window length")
        for model in models:
            saved, spec = snapshot.kinds.get(model.members.channel), model.members.spec
            if saved and saved.transform in (None, spec.transform) and bool(saved.lifts) == spec.has_leq:
                _load(saved, layout, model)
    except UNREADABLE as error:
        raise Damaged(f"the estimator's snapshot cannot be read: {error}") from error


def _ids(layout: Layout, model: KindModel) -> list[str]:
    return layout.city.names(model.members.sensors)


def _places(layout: Layout, model: KindModel) -> Floats:
    return np.array([layout.city.lat, layout.city.lon])[:, model.members.sensors]


def _sources(saved: Saved, layout: Layout, model: KindModel) -> Ints:
    """Each sensor's place in the snapshot, or -1 if it is new or has moved."""
    ids = _ids(layout, model)
    source = np.arange(len(ids))
    if ids != saved.ids:
        place = {name: i for i, name in enumerate(saved.ids)}
        source = np.array([place.get(name, -1) for name in ids])
    if saved.places:
        now = _places(layout, model)
        north, east = np.radians(now - saved.places.read()[:, source]) * EARTH_RADIUS_M
        source[np.hypot(north, east * np.cos(np.radians(now[0]))) > MOVED_M] = -1
    return source


def _load(saved: Saved, layout: Layout, model: KindModel) -> None:
    source, history = _sources(saved, layout, model), model.by_kernel.history
    lacking = (source >= 0) & ~history.holds(before=max(saved.edges, default=0))
    if saved.applied_calibrations:  # What has been heard since must be in the same calibration.
        alike = (
            _applied(saved.applied_calibrations[1])[:, source] == model.applied_calibrations.applied
        ).all(axis=0)
        lacking &= alike | ~history.holds()
    wanted = np.flatnonzero(lacking)

    def carried(array: SavedArray, dtype: str = "<f4") -> Floats:
        return array.read(dtype).take(source[wanted], axis=-1)

    if not len(wanted) and history.rows:
        return
    if saved.edges:
        history.graft(wanted, saved.edges, carried(saved.total), carried(saved.count))
    heard = model.last_heard[wanted]
    model.last_heard[wanted] = np.maximum(
        carried(saved.last_heard, "<f8"), np.where(heard > LONG_AGO, heard, -np.inf)
    )
    if saved.applied_calibrations:
        calibrations, (since, applied, doubt) = model.applied_calibrations, saved.applied_calibrations
        calibrations.since = max(calibrations.since, since)
        calibrations.applied[:, wanted] = _applied(applied)[:, source[wanted]]
        calibrations.doubt[wanted] = carried(doubt)
    if saved.glimpses:
        model.glimpses.sums[:, wanted] = carried(saved.glimpses)
    if saved.makers:
        model.lasting.makers.sums[:, wanted] = carried(saved.makers)
    for hour, means in sorted(saved.habits.items()):
        model.lasting.habits.of_hour(hour)[wanted] = carried(means)
    if saved.stations:
        stations, (newest, apart) = model.lasting.stations, saved.stations
        stations.newest[wanted] = np.maximum(stations.newest[wanted], carried(newest, "<f8"))
        stations.apart[..., wanted] = np.maximum(stations.apart[..., wanted], carried(apart))
    if saved.lifts and isinstance(last := model.channels[-1], LeqQuantity):
        last.lifts[:, wanted] = carried(saved.lifts)
    adopt(saved, model)
    if saved.tracker and np.array_equal(source, np.arange(len(saved.ids))):
        model.by_pairs.tracker = _load_tracker(
            saved.tracker, layout.timing.window_s, model.by_pairs.distances
        )


def _applied(saved: SavedArray) -> Floats:
    rows = saved.read()
    return np.pad(rows, ((0, 3 - len(rows)), (0, 0)))


def _dump_calibrations(calibrations: AppliedCalibrations) -> tuple[int, SavedArray, SavedArray]:
    return calibrations.since, SavedArray.of(calibrations.applied), SavedArray.of(calibrations.doubt, "<f4")


def _dump_stations(stations: Stations) -> tuple[SavedArray, SavedArray] | None:
    if np.isinf(stations.newest).all():
        return None
    return SavedArray.of(stations.newest), SavedArray.of(stations.apart, "<f4")


def _dump_tracker(tracker: KalmanFilter) -> SavedTracker:
    belief, dynamics = (
        tracker.belief,
        [getattr(tracker.dynamics, field.name) for field in fields(Autoregression)],
    )
    mean, covariance, pending, *rest = map(
        SavedArray.of, [belief.mean, belief.covariance, tracker.pending, *dynamics]
    )
    return SavedTracker(
        belief.window,
        tracker.steps,
        tracker.level,
        belief.mood,
        mean,
        covariance,
        pending,
        rest,
        SavedArray.of(tracker.anomalies),
    )


def _load_tracker(saved: SavedTracker, window_s: int, distances: Floats) -> KalmanFilter:
    tracker = KalmanFilter(saved.window, np.nan_to_num(saved.pending.read()), window_s, distances)
    tracker.belief = Belief(saved.window, saved.mean.read(), saved.covariance.read(), saved.mood)
    tracker.dynamics = Autoregression(*(array.read() for array in saved.dynamics))
    tracker.steps, tracker.level, tracker.pending = saved.steps, saved.level, saved.pending.read()
    if saved.anomalies:
        tracker.anomalies[:] = saved.anomalies.read()
    return tracker
