"""The table of `vicinal air`: a second hourly value for cheap sensors, corrected by reference stations."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.client.export import write_parquet
from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import HUMIDITY, KindSpec
from vicinal.core.settings.rules import Rule
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.quality.calibration import REASONS, UNIT, Calibration
from vicinal.quality.days import Day, Network
from vicinal.quality.neighbours import columns, mean
from vicinal.quality.screens import LEVEL_DAYS
from vicinal.recording.sensors import not_listed
from vicinal.recording.tables.table import Mistakes, read_rows

SCHEMA = pa.schema(
    {"time": pa.timestamp("s", "UTC"), "sensor_id": pa.string(), "kind": pa.string()}
    | dict.fromkeys(("reading", "air_mean", "air_lo", "air_hi"), pa.float32())
    | {"air_reason": pa.string()}
)


def read_references(path: Path, network: Network) -> Bools:
    """Which of the network's sensors the file names."""
    mistakes, listed, named = Mistakes(path), set(network.ids.to_pylist()), []
    for row, (name,) in read_rows(path, ["sensor_id"], mistakes):
        if name not in listed:
            mistakes.add(row, InputError(not_listed("sensor", name, sorted(listed))))
        named.append(name)
    mistakes.raise_any()
    return np.asarray(pc.is_in(network.ids, pa.array(named, pa.string())))


class _Model(NamedTuple):
    """The sensors of one kind and one model of device."""

    kind: KindSpec
    rows: Ints
    humidity: Ints
    """The row of each one's own hygrometer, or -1."""
    stations: Ints
    calibration: Calibration

    def inputs(self, day: Day) -> tuple[Floats, Floats, Floats]:
        return (
            day.mean[:, self.rows].astype(float),
            columns(day.mean, self.humidity),
            day.mean[:, self.stations],
        )


class DayAir(NamedTuple):
    """Arrays end in (hours, the network's sensors)."""

    kinds: frozenset[int]
    """The codes of those that are corrected."""
    values: Floats
    """The mean, and the two ends of its bound."""
    reason: Ints


class Correction:
    def __init__(self, network: Network, is_station: Bools, models: Mapping[str, str]) -> None:
        """`models` names each device's model, by its id. Those that it lacks are one model."""
        self._models = list(_models_of(network, is_station, models))
        if not self._models:
            raise InputError(f"no reference station measures a kind in {UNIT} that other sensors measure too")
        self.rows: Ints = np.concatenate([model.rows for model in self._models])
        """The sensors that it corrects."""
        self.kinds = frozenset(model.kind.code for model in self._models)

    def day(self, day: Day) -> DayAir:
        """Answers for the next day, and then learns from it."""
        air = DayAir(self.kinds, np.full((3, *day.mean.shape), np.nan), np.zeros(day.mean.shape, np.uint8))
        for model in self._models:
            own = model.calibration.day(*model.inputs(day))
            air.values[:, :, model.rows], air.reason[:, model.rows] = own[:3], own.reason
        return air

    def warm_up(self, day: Day, first_s: float) -> None:
        """Learns from the next day, which is before the first that is wanted."""
        if day.start_s < first_s - LEVEL_DAYS * DAY_S:
            self.skim(day)
        else:
            self.day(day)

    def skim(self, day: Day) -> None:
        """As `Calibration.skim`."""
        for model in self._models:
            model.calibration.skim(*model.inputs(day))


class AirTable:
    def __init__(
        self, network: Network, is_station: Bools, models: Mapping[str, str], rules: Sequence[Rule]
    ) -> None:
        self._network, self._correction = network, Correction(network, is_station, models)
        corrected = {network.kinds[code].name for code in self._correction.kinds}
        self._rules = [rule for rule in rules if rule.kind in corrected and not rule.below]
        self._is_station = is_station
        self._reasons, self._over = (
            Counter[str | None](),
            {rule.name: np.zeros(4, int) for rule in self._rules},
        )

    def write(self, days: Iterable[Day], first_s: float, path: Path) -> None:
        """It only learns from the days before `first_s`, so an hour has one value whatever the period."""

        def tables() -> Iterator[pa.Table]:
            for day in days:
                if day.start_s < first_s:
                    self._correction.warm_up(day, first_s)
                else:
                    yield self.day(day)

        write_parquet(tables(), SCHEMA, path)

    def day(self, day: Day) -> pa.Table:
        """The rows of the next day's hours, as far as any readings were due in them."""
        air, rows = self._correction.day(day), self._correction.rows
        for rule in self._rules:
            self._count_over(rule, day.mean, air.values[0])
        hours = np.flatnonzero(day.due.any(axis=1) | ~np.isnan(day.mean).all(axis=1))
        at, owner = np.ix_(hours, rows), np.tile(np.arange(len(rows)), len(hours))
        reason = air.reason[at].ravel()
        self._reasons.update(dict(zip(REASONS, np.bincount(reason).tolist(), strict=False)))
        numbers = (each[at].ravel().astype(np.float32) for each in (day.mean, *air.values))
        return pa.table(
            [
                (day.start_s + HOUR_S * hours).repeat(len(rows)),
                *(
                    each.take(owner)
                    for each in (self._network.ids.take(rows), self._network.kind_names(rows))
                ),
                *(pa.array(each, from_pandas=True) for each in numbers),
                pa.array(REASONS).take(reason),
            ],
            SCHEMA,
        )

    def _count_over(self, rule: Rule, readings: Floats, air: Floats) -> None:
        """Counts the hours of each district with a station, by its sensors' mean and its stations'."""
        network = self._network
        of_kind = network.kind == network.kinds.named(rule.kind).code
        for district in network.district.filter(of_kind & self._is_station).unique().to_pylist():
            if rule.districts and district not in rule.districts:
                continue
            own = of_kind & np.asarray(pc.equal(network.district, district))
            members, stations = own & ~self._is_station & ~network.is_evidence, own & self._is_station
            means = np.array(
                [mean(each, 1) for each in (readings[:, members], air[:, members], readings[:, stations])]
            )
            means = means[:, ~np.isnan(means).any(axis=0)]
            self._over[rule.name] += [means.shape[1], *np.count_nonzero(means >= rule.threshold, axis=1)]

    def summary(self) -> Iterator[str]:
        yield f"{self._reasons[None]:,} of {self._reasons.total():,} sensors' hours have a corrected value."
        if refused := [f"{count:,} {reason}" for reason, count in (+self._reasons).most_common() if reason]:
            yield f"Of the others: {', '.join(refused)}."
        for rule in self._rules:
            hours, read, air, stations = self._over[rule.name].tolist()
            if hours:
                yield (
                    f"Rule {rule.name}: of {hours:,} hours in districts with a station, the readings' "
                    f"mean was over {rule.threshold:g} in {read:,}, the corrected mean in {air:,}, "
                    f"and the stations' in {stations:,}."
                )


def _models_of(network: Network, is_station: Bools, models: Mapping[str, str]) -> Iterator[_Model]:
    """Sensors that are only evidence are a model of their own, as they are other people's instruments."""
    _, model = np.unique([models.get(name, "") for name in network.ids.to_pylist()], return_inverse=True)
    model = 2 * model + network.is_evidence
    for code in np.unique(network.kind[is_station]).tolist():
        kind, of_kind = network.kinds[code], network.kind == code
        if kind.unit != UNIT:
            continue
        stations = np.flatnonzero(of_kind & is_station)
        for each in np.unique(model[of_kind & ~is_station]):
            rows = np.flatnonzero(of_kind & ~is_station & (model == each))
            calibration = Calibration(kind, network.xyz_m(rows), network.xyz_m(stations))
            yield _Model(kind, rows, network.rows_of(HUMIDITY, network.ids.take(rows)), stations, calibration)
