"""The table of `vicinal air`: a second hourly value for cheap sensors, corrected by reference stations."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.client.export import write_parquet
from vicinal.core.arrays import Floats
from vicinal.core.settings.rules import Rule
from vicinal.core.timing import HOUR_S
from vicinal.quality.calibration import REASONS
from vicinal.quality.correction import Correction, Stations
from vicinal.quality.days import Day
from vicinal.quality.neighbours import mean

SCHEMA = pa.schema(
    {"time": pa.timestamp("s", "UTC"), "sensor_id": pa.string(), "kind": pa.string()}
    | dict.fromkeys(("reading", "air_mean", "air_lo", "air_hi"), pa.float32())
    | {"air_reason": pa.string()}
)


class AirTable:
    def __init__(self, stations: Stations, models: Mapping[str, str], rules: Sequence[Rule]) -> None:
        self._stations, self._correction = stations, Correction(stations, models)
        self._rules = [rule for rule in rules if not rule.below]
        self._reasons = Counter[str | None]()
        self._over = {rule.name: np.zeros(4, int) for rule in self._rules}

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
        air, network = self._correction.day(day), day.network
        rows = air.rows
        for rule in self._rules:
            self._count_over(rule, day, air.values[0])
        hours = np.flatnonzero(day.due.any(axis=1) | ~np.isnan(day.mean).all(axis=1))
        at, owner = np.ix_(hours, rows), np.tile(np.arange(len(rows)), len(hours))
        reason = air.reason[at].ravel()
        self._reasons.update(dict(zip(REASONS, np.bincount(reason).tolist(), strict=False)))
        numbers = (each[at].ravel().astype(np.float32) for each in (day.mean, *air.values))
        return pa.table(
            [
                (day.start_s + HOUR_S * hours).repeat(len(rows)),
                *(each.take(owner) for each in (network.ids.take(rows), network.kind_names(rows))),
                *(pa.array(each, from_pandas=True) for each in numbers),
                pa.array(REASONS).take(reason),
            ],
            SCHEMA,
        )

    def _count_over(self, rule: Rule, day: Day, air: Floats) -> None:
        """Counts the hours of each district with a station, by its sensors' mean and its stations'."""
        network, is_station, readings = day.network, self._stations.among(day.network), day.mean
        if day.edits:
            readings, air = np.where(day.edits.placed | day.edits.regrouped, np.nan, [readings, air])
        codes = [code for code in self._stations.kinds if network.kinds[code].name == rule.kind]
        of_kind = np.isin(network.kind, codes)
        for district in network.district.filter(of_kind & is_station).unique().to_pylist():
            if rule.districts and district not in rule.districts:
                continue
            own = of_kind & np.asarray(pc.equal(network.district, district))
            members, stations = own & ~is_station & ~network.is_evidence, own & is_station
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
