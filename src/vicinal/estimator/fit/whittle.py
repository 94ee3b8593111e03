"""Fits the kernel: all its terms to the history's energies, and then the clusters' flow by likelihood.

The energies are linear in the powers, and are matched in relative terms, as in Whittle's likelihood. The fit
needs only the history, so a replica that has never learned can make one at once.
"""

import numpy as np
from scipy.linalg import block_diag

from vicinal.core.arrays import Floats
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import RESOLUTION, TIME_TERMS, Flow, Kernel
from vicinal.estimator.fit.advection import FlowFitter
from vicinal.estimator.fit.spectrum import Spectrum, levelled
from vicinal.estimator.history import History
from vicinal.estimator.stepwise import Stepwise

SAMPLES_MIN = 40
TRUSTED = 500
"""An energy from this many samples has half the weight of an exact one."""
LEAK = 0.1
"""Each range lends this share to the next shorter one, so that no field is taken for perfectly smooth."""
RESTRAINT = 0.5
"""A pull toward zero, without which a term that no energy constrains would run away."""
STEPS = [1.7] * 100 + [0.5] * 10
"""Exponents. The large ones are quick but can swing, and the small ones are sure to settle."""
RECENT = 30
"""In windows. An older fit is not worth going on from."""
MOTIONLESS = (10 * RESOLUTION) ** 2
"""The variance over time of sensors that have sat at a floor for hours."""


class Fitter:
    def __init__(self, geometry: Geometry) -> None:
        self._geometry = geometry
        self._spectrum, self._flow = Spectrum(geometry), FlowFitter(geometry)
        ranges = np.arange(geometry.terms - 2)
        leak = np.eye(geometry.terms)
        leak[1:-1, 1:-1] = np.triu(LEAK ** np.abs(ranges - ranges[:, None]))
        confinable = np.r_[False, geometry.ranges < geometry.cluster_spacing, True] & geometry.clustered
        self._leak = block_diag(leak, leak[:, confinable])
        heights = geometry.cluster_heights.mean(axis=1)
        self._as_noise = heights / heights[0]
        """To the flow, whatever is confined is a cluster's own noise."""

    def fit(
        self, history: History, window: int, columns: Floats, before: Kernel | None = None
    ) -> Stepwise[Kernel | None]:
        """Fits a kernel to the blocks before `window` and its own `columns`. None if they hold too little.

        A recent kernel, `before`, saves most of the work.
        """
        wanted, count = self._spectrum.columns, len(self._geometry.clusters)
        past = levelled(history.before(window, wanted).with_newest(columns[wanted]), count)
        energies = self._spectrum.measure(past)
        if energies.samples.sum() < SAMPLES_MIN:
            return None
        design = np.kron(energies.in_space @ self._leak, energies.in_time)
        samples = energies.samples.ravel()
        powers = _match(energies.energy.ravel(), samples / (samples + TRUSTED), design)
        free, confined = np.split(self._leak @ powers.reshape(-1, TIME_TERMS), 2)
        free[0, 0] += RESOLUTION**2
        still = free + confined
        free[0] += self._as_noise @ confined
        clusters, span = past.first(count), int(past.edges[-1])
        last = before.flow if before and 0 <= window - before.window <= RECENT else None
        try:
            flow = yield from self._flow.fit(clusters, free, window, last)
        except np.linalg.LinAlgError:
            flow = Flow(free)
        if still[:, :-1].sum() < MOTIONLESS:
            # The flow goes on from its last fit. If it alone had motion, a sensor's least
            # change would be taken for a vast one of the dark cluster beside it.
            still = np.maximum(still, flow.still)
        return Kernel(window, span, still, flow, confined)


def _match(energy: Floats, trust: Floats, design: Floats) -> Floats:
    """The powers for `design`, (energies, powers).

    Minimises the Itakura-Saito divergence by multiplicative steps, which keep every power positive.
    """
    used = trust > 0
    energy, trust = energy[used] + RESOLUTION**2 * 1e-3, trust[used].astype(np.float32)
    unit = np.median(energy)
    design = np.maximum(design[used] * (unit / energy[:, None]), 1e-12).astype(np.float32)
    power = np.full(design.shape[1], 0.1, np.float32)
    restraint = np.float32(RESTRAINT * trust.mean() * unit / energy.max())
    for step in STEPS:
        ratio = 1 / (design @ power)
        weight = ratio * trust
        power *= ((ratio * weight) @ design / (weight @ design + restraint)).clip(0.2, 5) ** step
        np.maximum(power, 1e-12, out=power)
    return np.asarray(unit * power.astype(np.float64))
