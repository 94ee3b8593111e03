"""How hot it feels. Each formula takes arrays of °C and of relative humidity in %, and gives °C."""

from collections.abc import Callable

import numpy as np

from vicinal.core.arrays import Floats

Formula = Callable[[Floats, Floats], Floats]

HEAT_INDEX_FROM_C = (40 - 32) / 1.8
"""Up to here the heat index is the temperature. Just above, it drops by up to 3.5 °C."""
HUMIDITY_MIN = 1e-9
"""Air with none has no dew point."""


def heat_index(temperature: Floats, humidity: Floats) -> Floats:
    """The US National Weather Service's heat index: Rothfusz's regression, with its two adjustments.

    Steadman's simpler formula serves in mild weather. The cases part where they do in MetPy.
    """
    t, r = 1.8 * temperature + 32, humidity
    mild = 1.1 * t + 0.047 * r - 10.3
    hot = (
        (-42.379 + 2.04901523 * t - 6.83783e-3 * t**2)
        + (10.14333127 - 0.22475541 * t + 1.22874e-3 * t**2) * r
        + (-5.481717e-2 + 8.5282e-4 * t - 1.99e-6 * t**2) * r**2
    )
    dry = np.maximum(13 - r, 0) / 4 * np.sqrt(np.maximum(17 - np.abs(t - 95), 0) / 17)
    humid = np.maximum(r - 85, 0) / 10 * np.maximum(87 - t, 0) / 5
    index = np.where(mild < 79, mild, hot) + (t >= 80) * (humid - dry)
    return np.where(temperature <= HEAT_INDEX_FROM_C, temperature + 0 * r, (index - 32) / 1.8)


def humidex(temperature: Floats, humidity: Floats) -> Floats:
    """Environment Canada's humidex, with the dew point by Magnus's formula and thermofeel's constants."""
    gamma = np.log(np.maximum(humidity, HUMIDITY_MIN) / 100) + 17.625 * temperature / (243.04 + temperature)
    dew_point_k = 273.15 + 243.04 * gamma / (17.625 - gamma)
    vapour_hpa = 6.11 * np.exp(5417.753 * (1 / 273.15 - 1 / dew_point_k))
    return np.asarray(temperature + 0.5555 * (vapour_hpa - 10))


FORMULAS: dict[str, Formula] = {"heat_index": heat_index, "humidex": humidex}
