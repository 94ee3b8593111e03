"""The fitted parameters as bytes, so that one replica can learn for all. They name no sensor."""

from dataclasses import astuple

import msgspec
import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.errors import Damaged
from vicinal.estimator.covariance.kernel import Drift, Flow, Kernel
from vicinal.estimator.model import KindModel

SPACING_ALIKE = 0.05
"""A kernel's lengths are in sensor spacings, so it suits an edited list whose spacing is this near."""
UNREADABLE = msgspec.DecodeError, ValueError, TypeError, IndexError


class SavedArray(msgspec.Struct, array_like=True):
    dtype: str
    shape: list[int]
    data: bytes

    @classmethod
    def of(cls, values: Floats | Ints, dtype: str = "<f8") -> "SavedArray":
        return cls(dtype, list(values.shape), values.astype(dtype).tobytes())

    def read(self, dtype: str = "<f8") -> Floats:
        return np.frombuffer(self.data, self.dtype).reshape(self.shape).astype(dtype)


class SavedDrift(msgspec.Struct):
    velocity: tuple[float, float]
    arrays: tuple[SavedArray, SavedArray, SavedArray]
    front: bool
    evidence: float
    clarity: float


class SavedKernel(msgspec.Struct):
    spacing_m: float
    window: int
    span: int
    still: SavedArray
    confined: SavedArray
    flow: SavedArray
    optimism: float
    drifts: list[SavedDrift]


class Fitted(msgspec.Struct):
    """One kind."""

    calibrations: list[tuple[int, SavedArray]]
    """For each channel and method: a window, and the errors as of then."""
    kernel: SavedKernel | None = None
    coverage: list[tuple[float, float]] = []
    """For each channel and scope: how many held-out results were held, and of how many."""


def dump(models: list[KindModel]) -> bytes:
    return msgspec.msgpack.encode({model.members.channel: fitted(model) for model in models})


def load(state: bytes, models: list[KindModel]) -> None:
    try:
        kinds = msgspec.msgpack.decode(state, type=dict[int, Fitted])
        for model in models:
            if found := kinds.get(model.members.channel):
                adopt(found, model)
    except UNREADABLE as error:
        raise Damaged(f"the estimator's parameters cannot be read: {error}") from error


def fitted(model: KindModel) -> Fitted:
    kernel, channels = model.by_kernel.kernel, model.channels
    return Fitted(
        [
            (each.window, SavedArray.of(each.errors, "<f4"))
            for channel in channels
            for each in channel.calibrations
        ],
        _saved(kernel, model.geometry.spacing_m) if kernel else None,
        [astuple(tally) for channel in channels for tally in channel.audit.tallies["shadow"]],
    )


def adopt(found: Fitted, model: KindModel) -> None:
    """Takes each part that is newer than the model's own, and suits its sensors."""
    calibrations = [calibration for channel in model.channels for calibration in channel.calibrations]
    if max(window for window, _ in found.calibrations) > max(each.window for each in calibrations):
        for calibration, (window, errors) in zip(calibrations, found.calibrations, strict=True):
            calibration.window, calibration.errors[:] = window, errors.read()
        tallies = [tally for channel in model.channels for tally in channel.audit.tallies["shadow"]]
        for tally, counts in zip(tallies, found.coverage, strict=False):
            tally.held, tally.samples = counts
    saved, own, geometry = found.kernel, model.by_kernel.kernel, model.geometry
    if (
        saved
        and (own is None or saved.window > own.window)
        and saved.still.shape[0] == geometry.terms
        and abs(saved.spacing_m / geometry.spacing_m - 1) <= SPACING_ALIKE
    ):
        model.by_kernel.kernel = _kernel(saved)


def _saved(kernel: Kernel, spacing_m: float) -> SavedKernel:
    flow = kernel.flow
    drifts = [
        SavedDrift(
            (each.velocity.real, each.velocity.imag),
            (SavedArray.of(each.along), SavedArray.of(each.across), SavedArray.of(each.power)),
            each.front,
            each.evidence,
            each.clarity,
        )
        for each in flow.drifts
    ]
    still, confined, of_flow = map(SavedArray.of, (kernel.still, kernel.confined, flow.still))
    return SavedKernel(spacing_m, kernel.window, kernel.span, still, confined, of_flow, flow.optimism, drifts)


def _kernel(saved: SavedKernel) -> Kernel:
    drifts = []
    for each in saved.drifts:
        along, across, power = (array.read() for array in each.arrays)
        drifts.append(
            Drift(complex(*each.velocity), along, across, power, each.front, each.evidence, each.clarity)
        )
    flow = Flow(saved.flow.read(), tuple(drifts), saved.optimism)
    return Kernel(saved.window, saved.span, saved.still.read(), flow, saved.confined.read())
