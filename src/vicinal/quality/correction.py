"""Corrects one day after another by reference stations. Each day goes by its own list of sensors."""

from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import HUMIDITY, KindSpec
from vicinal.core.timing import DAY_S
from vicinal.quality.calibration import REASONS, UNIT, Calibration
from vicinal.quality.days import Day, Network
from vicinal.quality.neighbours import SAME_SPOT_M, columns
from vicinal.quality.screens import LEVEL_DAYS, carried
from vicinal.quality.source import Published, Recorded
from vicinal.recording.sensors import not_listed
from vicinal.recording.tables.table import Mistakes, read_rows


class Stations(NamedTuple):
    ids: frozenset[str]
    kinds: frozenset[int]
    """The codes of the kinds that they correct."""

    @classmethod
    def of(cls, network: Network, chosen: Bools) -> "Stations":
        codes = np.unique(network.kind[chosen]).tolist()
        return cls(
            frozenset(network.ids.filter(chosen).to_pylist()),
            frozenset(code for code in codes if network.kinds[code].unit == UNIT),
        )

    def among(self, network: Network) -> Bools:
        return np.asarray(pc.is_in(network.ids, pa.array(self.ids, pa.string())))


def read_references(path: Path, source: Recorded | Published) -> Stations:
    """A station that has been retired still counts, for the days in which it was listed."""
    mistakes, network = Mistakes(path), source.network
    names = {row: name for row, (name,) in read_rows(path, ["sensor_id"], mistakes)}
    is_named = Stations(frozenset(names.values()), frozenset()).among(network)
    today, once = Stations.of(network, is_named), source.kinds_once_listed(sorted(set(names.values())))
    ids = today.ids.union(name for name, _ in once)
    for row, name in names.items():
        if name not in ids:
            mistakes.add(row, InputError(not_listed("sensor", name, sorted(set(network.ids.to_pylist())))))
    mistakes.raise_any()
    measured = {kind for _, kind in once}
    kinds = today.kinds.union(
        each.code for each in network.kinds if each.name in measured and each.unit == UNIT
    )
    if kinds.isdisjoint(np.unique(network.kind[~is_named]).tolist()):
        raise InputError(f"no reference station measures a kind in {UNIT} that other sensors measure too")
    return Stations(ids, kinds)


class DayAir(NamedTuple):
    network: Network
    rows: Ints
    """The sensors that it is for."""
    values: Floats
    """(3, hours, the network's sensors): the mean, and the two ends of its bound."""
    reason: Ints


class _Spots(NamedTuple):
    """Some sensors of one kind."""

    ids: pa.Array
    xyz_m: Floats

    def places_in(self, earlier: "_Spots") -> Ints:
        """Where the earlier has each one on the same spot, or -1."""
        found = pc.index_in(self.ids, earlier.ids).fill_null(-1).to_numpy()
        apart_m = np.linalg.norm(self.xyz_m - carried(earlier.xyz_m.T, found).T, axis=1)
        return np.where(apart_m <= SAME_SPOT_M, found, -1)


class _Model:
    """The sensors of one kind and one model of device, under one list."""

    def __init__(
        self, kind: KindSpec, network: Network, rows: Ints, stations: Ints, earlier: "_Model | None"
    ) -> None:
        self.rows, self._stations = rows, stations
        self._spots, self._station_spots = (
            _Spots(network.ids.take(each), network.xyz_m(each)) for each in (rows, stations)
        )
        self._humidity = network.rows_of(HUMIDITY, self._spots.ids)
        before = np.full(len(stations), -1)
        if earlier:
            # A station that has left its spot stays on as a silent one, so that its lessons fade slowly.
            before = self._station_spots.places_in(old := earlier._station_spots)
            gone = np.setdiff1d(np.flatnonzero(earlier.calibration.has_taught()), before)
            if not len(before) + len(gone):
                gone = np.arange(len(old.ids))
            self._station_spots = _Spots(
                pa.concat_arrays([self._station_spots.ids, old.ids.take(gone)]),
                np.concatenate([self._station_spots.xyz_m, old.xyz_m[gone]]),
            )
            self._stations, before = np.append(stations, np.full(len(gone), -1)), np.append(before, gone)
        self.calibration: Calibration = Calibration(kind, self._spots.xyz_m, self._station_spots.xyz_m)
        if earlier:
            self.calibration.take_over(earlier.calibration, self._spots.places_in(earlier._spots), before)

    def inputs(self, mean: Floats) -> tuple[Floats, Floats, Floats]:
        return mean[:, self.rows].astype(float), columns(mean, self._humidity), columns(mean, self._stations)


class Correction:
    """A day goes by the list that it began with, so no edit changes an earlier hour.

    A sensor that is added or moved during a day has no value, and teaches nothing, until the next.
    """

    def __init__(self, stations: Stations, models: Mapping[str, str]) -> None:
        """`models` names each device's model, by its id. Those that it lacks are one model."""
        self._stations, self._model_names = stations, models
        self._network: Network | None = None
        self._is_placed: Bools = np.zeros(0, bool)
        self._rows: Ints = np.zeros(0, int)
        self._models: dict[tuple[int, str, bool], _Model] = {}

    def day(self, day: Day) -> DayAir:
        """Answers for the next day, and then learns from it."""
        mean = self._follow(day)
        air = DayAir(
            day.network, self._rows, np.full((3, *mean.shape), np.nan), np.zeros(mean.shape, np.uint8)
        )
        lacking = np.isnan(day.mean[:, air.rows])
        air.reason[:, air.rows] = np.where(
            lacking, REASONS.index("no_reading"), REASONS.index("no_reference")
        )
        for model in self._models.values():
            own = model.calibration.day(*model.inputs(mean))
            air.values[:, :, model.rows], air.reason[:, model.rows] = own[:3], own.reason
        if day.edits:
            air.reason[day.edits.placed & ~np.isnan(day.mean) & (air.reason > 0)] = REASONS.index("learning")
        return air

    def warm_up(self, day: Day, first_s: float) -> None:
        """Learns from the next day, which is before the first that is wanted."""
        if day.start_s < first_s - LEVEL_DAYS * DAY_S:
            self.skim(day)
        else:
            self.day(day)

    def skim(self, day: Day) -> None:
        """As `Calibration.skim`."""
        mean = self._follow(day)
        for model in self._models.values():
            model.calibration.skim(*model.inputs(mean))

    def _follow(self, day: Day) -> Floats:
        """Takes up the day's list, and returns the readings that were made where that list says."""
        is_placed = ~day.edits.placed[0] if day.edits else np.ones(len(day.network), bool)
        if day.network is not self._network or not np.array_equal(is_placed, self._is_placed):
            self._network, self._is_placed = day.network, is_placed
            self._make_models(day.network)
        return np.where(day.edits.placed, np.nan, day.mean) if day.edits else day.mean

    def _make_models(self, network: Network) -> None:
        """Sensors that are only evidence are a model of their own, as they are other people's instruments."""
        is_station, earlier = self._stations.among(network), self._models
        self._rows = np.flatnonzero(np.isin(network.kind, list(self._stations.kinds)) & ~is_station)
        rows = self._rows[self._is_placed[self._rows]]
        names, model = np.unique(
            [self._model_names.get(name, "") for name in network.ids.take(rows).to_pylist()],
            return_inverse=True,
        )
        group = 2 * (network.kind[rows].astype(int) * len(names) + model) + network.is_evidence[rows]
        self._models = {}
        for first in np.unique(group, return_index=True)[1].tolist():
            code = network.kind.item(rows[first])
            key = code, str(names[model[first]]), bool(network.is_evidence[rows[first]])
            stations = np.flatnonzero((network.kind == code) & is_station & self._is_placed)
            if len(stations) or key in earlier:
                own = rows[group == group[first]]
                self._models[key] = _Model(network.kinds[code], network, own, stations, earlier.get(key))
