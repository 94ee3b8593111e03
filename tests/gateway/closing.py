"""Closes a gateway's windows, and counts what they hold."""

import csv

import numpy as np

from tests.gateway.street import TIMING, make_roster, unpack
from vicinal.core.quantities.kinds import Kinds
from vicinal.gateway.windowing.aggregate import Aggregator

ROSTER = make_roster()


def close_all(readings, roster=ROSTER, timing=TIMING):
    closer = Aggregator(roster, timing, Kinds())
    windows = np.split(readings, readings.shape[1] // timing.readings, axis=1)
    bodies = [closer.close(1000 + w, values) for w, values in enumerate(windows)]
    return [unpack(body, roster, timing) for body in bodies if body]


def uncounted(pole):
    with (pole.folder / "uncounted.csv").open() as file:
        return [(row["sensor_id"], float(row["time"]), float(row["value"])) for row in csv.DictReader(file)]
