"""Random draws that the other modules share."""

import numpy as np
from numpy.random import Generator


def log_uniform(rng: Generator, low: float, high: float) -> float:
    return float(low * (high / low) ** rng.random())


def bearings(rng: Generator, count: int | None = None) -> np.ndarray:
    """Unit vectors."""
    return np.exp(2j * np.pi * rng.random(count))


def complex_normal(rng: Generator, count: int) -> np.ndarray:
    """Both parts have variance 1."""
    return rng.standard_normal(2 * count).view(complex)
