"""Writes `vectors.json`, with other libraries' answers. It needs `pip install metpy thermofeel xclim`."""

import json
from importlib.metadata import version
from pathlib import Path

import metpy.calc
import numpy as np
import pandas as pd
import thermofeel
import xarray
import xclim
from metpy.units import units

ZONE = "Europe/Madrid"
STARTS = "2026-03-21", "2026-10-17"
"""The clocks change on the ninth day of each."""
DAYS = 16


def formulas():
    """Rows of °C, %, heat index and humidex. They lie on each side of every case of the heat index."""
    fahrenheit = [-20, 39.9, 40.1, 75, 77.5, 79.9, 80.1, 82, 86.9, 87.1, 90, 100, 111.9, 112.1, 120]
    t, r = (each.ravel() for each in np.meshgrid(fahrenheit, [2.0, 10, 13.1, 40, 70, 85.1, 95, 103]))
    t = ((t - 32) / 1.8).round(3)
    index = metpy.calc.heat_index(units.Quantity(t, "degC"), r * units.percent, mask_undefined=False).m
    dew_point_k = thermofeel.calculate_dew_point_from_relative_humidity(r, t + 273.15)
    humidex = thermofeel.calculate_humidex(t + 273.15, dew_point_k) - 273.15
    return np.column_stack([t, r, index, humidex]).round(7).tolist()


def nights(start, random):
    """Hourly temperatures, and for each local day whether it ends one tropical night, and three in a row."""
    first = pd.Timestamp(start, tz=ZONE)
    hours = pd.date_range(first, first + pd.DateOffset(days=DAYS), freq="h", inclusive="left")
    series = pd.Series(random.uniform(20.5, 30, len(hours)).round(1), hours)
    # The only cool hours are next to midnight, so a day that is an hour off gets another answer.
    for day, hour in ((2, 0), (3, 23), (8, 23), (12, 0), (13, 23)):
        series[first + pd.DateOffset(days=day, hour=hour)] = 19.5
    lowest = series.resample("D").min().tz_localize(None).rename_axis("time")
    tasmin = xarray.DataArray(lowest, attrs={"units": "degC"})
    with xclim.set_options(check_missing="skip", cf_compliance="log", data_validation="log"):
        warm = xclim.atmos.tropical_nights(tasmin, freq="D")["tropical_nights"]
    three = warm.rolling(time=3).sum() == 3
    answers = {"tropical": (warm == 1).values.tolist(), "three_in_a_row": three.values.tolist()}
    return {"zone": ZONE, "start_s": int(first.timestamp()), "hours": series.tolist(), **answers}


if __name__ == "__main__":
    vectors = {
        "versions": {name: version(name) for name in ("metpy", "thermofeel", "xclim")},
        "formulas": formulas(),
        "nights": [nights(start, np.random.default_rng(1)) for start in STARTS],
    }
    Path(__file__).with_name("vectors.json").write_text(json.dumps(vectors).replace("], ", "],\n") + "\n")
