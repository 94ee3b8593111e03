"""Saves what the models have learned, keyed by sensor id, so that it loads into a changed layout."""

from dataclasses import fields

import msgspec
import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.errors import Damaged
from vicinal.core.layout import Layout
from vicinal.estimator.channel import LeqChannel
from vicinal.estimator.model import Model
from vicinal.estimator.small_network.kalman import Belief, Tracker
from vicinal.estimator.small_network.var import Dynamics

FORMAT = 1


class Array(msgspec.Struct, array_like=True):
    dtype: str
    shape: list[int]
    data: bytes

    @classmethod
    def of(cls, values: Floats, dtype: str = "<f8") -> "Array":
        return cls(dtype, list(values.shape), values.astype(dtype).tobytes())

    def read(self) -> Floats:
        return np.frombuffer(self.data, self.dtype).reshape(self.shape).astype(np.float64)


class SavedTracker(msgspec.Struct):
    window: int
    steps: int
    level: float
    mood: float
    mean: Array
    covariance: Array
    pending: Array
    dynamics: list[Array]


class Saved(msgspec.Struct):
    """One kind. The last axis of each array up to `lifts` follows `ids`."""

    ids: list[str]
    edges: list[int]
    total: Array
    count: Array
    last_heard: Array
    lifts: Array | None
    calibrations: list[tuple[int, Array]]
    tracker: SavedTracker | None


class Snapshot(msgspec.Struct):
    format: int
    window_s: int
    kinds: dict[int, Saved]


def dump(layout: Layout, models: list[Model]) -> bytes:
    kinds = {}
    for model in models:
        history, sensors, last = model.by_kernel.history, model.geometry.sensors, model.channels[-1]
        kinds[int(model.members.channel)] = Saved(
            _ids(layout, model),
            history.edges,
            Array.of(history.total[history.rows, :sensors], "<f4"),
            Array.of(history.count[history.rows, :sensors], "<u2"),
            Array.of(model.last_heard),
            Array.of(last.lifts, "<f4") if isinstance(last, LeqChannel) else None,
            [(c.window, Array.of(c.errors)) for channel in model.channels for c in channel.calibrations],
            _dump_tracker(model.by_pairs.tracker) if model.by_pairs.tracker else None,
        )
    return msgspec.msgpack.encode(Snapshot(FORMAT, layout.timing.window_s, kinds))


def load(state: bytes, layout: Layout, models: list[Model]) -> None:
    """Into models that have seen nothing."""
    try:
        snapshot = msgspec.msgpack.decode(state, type=Snapshot)
        if snapshot.format != FORMAT or snapshot.window_s != layout.timing.window_s:
            raise ValueError("it has another format or window length")
        for model in models:
            if saved := snapshot.kinds.get(model.members.channel):
                _load(saved, layout, model)
    except (msgspec.DecodeError, ValueError, TypeError, IndexError) as error:
        raise Damaged(f"the estimator's snapshot cannot be read: {error}") from error


def _ids(layout: Layout, model: Model) -> list[str]:
    return [layout.city.sensor_ids[i] for i in model.members.sensors.tolist()]


def _load(saved: Saved, layout: Layout, model: Model) -> None:
    ids, place = _ids(layout, model), {name: i for i, name in enumerate(saved.ids)}
    source: Ints = np.array([place.get(name, -1) for name in ids])

    def carried(array: Array, absent: float = 0) -> Floats:
        return np.where(source >= 0, array.read()[..., source], absent)

    model.by_kernel.history.refill(saved.edges, carried(saved.total), carried(saved.count))
    model.last_heard = carried(saved.last_heard, -np.inf)
    if saved.lifts and isinstance(last := model.channels[-1], LeqChannel):
        last.lifts[:] = carried(saved.lifts)
    calibrations = [calibration for channel in model.channels for calibration in channel.calibrations]
    for calibration, (window, errors) in zip(calibrations, saved.calibrations, strict=True):
        calibration.window, calibration.errors[:] = window, errors.read()
    if saved.tracker and ids == saved.ids:
        model.by_pairs.tracker = _load_tracker(saved.tracker, layout.timing.window_s)


def _dump_tracker(tracker: Tracker) -> SavedTracker:
    belief, dynamics = tracker.belief, [getattr(tracker.dynamics, field.name) for field in fields(Dynamics)]
    mean, covariance, pending, *rest = map(
        Array.of, [belief.mean, belief.covariance, tracker.pending, *dynamics]
    )
    return SavedTracker(
        belief.window, tracker.steps, tracker.level, belief.mood, mean, covariance, pending, rest
    )


def _load_tracker(saved: SavedTracker, window_s: int) -> Tracker:
    tracker = Tracker(saved.window, np.nan_to_num(saved.pending.read()), window_s)
    tracker.belief = Belief(saved.window, saved.mean.read(), saved.covariance.read(), saved.mood)
    tracker.dynamics = Dynamics(*(array.read() for array in saved.dynamics))
    tracker.steps, tracker.level, tracker.pending = saved.steps, saved.level, saved.pending.read()
    return tracker
