"""A seeded town whose cheap sensors read high, by more in damp air, and whose air is known."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
from scipy.signal import lfilter

from vicinal.core.quantities.kinds import DEFAULT_KINDS, HUMIDITY, Kind
from vicinal.quality.days import Day, Network

START_S = 1_700_006_400
SENSORS, STATIONS = 30, 3
CHEAP, HYGROMETERS, REFERENCES = slice(0, SENSORS), slice(SENSORS, 2 * SENSORS), slice(2 * SENSORS, None)


@dataclass
class Town:
    """Arrays are (hours, sensors). The first sensors stand at the stations."""

    network: Network
    air: np.ndarray
    readings: np.ndarray

    @classmethod
    def make(cls, seed, days=75, size_degrees=0.08, damp_gain=0.5):
        rng, hours = np.random.default_rng(seed), 24 * days

        def wander(width, keep, spread):
            return spread * lfilter(
                [np.sqrt(1 - keep**2)], [1, -keep], rng.normal(size=(hours, width)), axis=0
            )

        air = 12 * np.exp(wander(1, 0.97, 0.6) + wander(SENSORS, 0.8, 0.08) + rng.normal(0, 0.06, SENSORS))
        humidity = (65 + wander(1, 0.9, 12) + np.zeros(SENSORS)).clip(10, 100)
        gain = (
            1.7
            * (1 + damp_gain * (humidity / 65 - 1))
            * np.exp(wander(1, 0.9, 0.15) + rng.normal(0, 0.06, SENSORS))
        )
        cheap = air * gain * np.exp(rng.normal(0, 0.05, air.shape))
        spots = np.r_[:SENSORS, :SENSORS, :STATIONS]
        lat, lon = (51 + size_degrees * rng.random((2, SENSORS)))[:, spots]
        ids = [f"s{at}" for at in range(SENSORS)] * 2 + [f"R{at}" for at in range(STATIONS)]
        kind = np.repeat([Kind.PM25, HUMIDITY, Kind.PM25], [SENSORS, SENSORS, STATIONS])
        is_station = np.arange(len(ids)) >= 2 * SENSORS
        districts, gateways = pa.array(["town"] * len(ids)), pa.nulls(len(ids), pa.string())
        network = Network(DEFAULT_KINDS, pa.array(ids), kind, districts, is_station, lat, lon, gateways)
        return cls(network, air, np.hstack([cheap, humidity, air[:, :STATIONS]]))

    def days(self):
        for number, mean in enumerate(self.readings.reshape(-1, 24, len(self.network))):
            yield Day(
                START_S + 86_400 * number, self.network, mean, 1.0 * ~np.isnan(mean), np.ones_like(mean)
            )

    def record(self, folder):
        """Writes it as a recording of hourly means."""
        folder.mkdir()
        network, (hour, row) = self.network, np.nonzero(~np.isnan(self.readings))
        kinds = network.kind_names(np.arange(len(network)))
        listed = {"sensor_id": network.ids, "kind": kinds, "district_id": network.district}
        listed |= {"lat": network.lat, "lon": network.lon}
        listed |= {"role": np.where(network.is_evidence, "evidence", "member")}
        listed |= {"Device model": [f"m{int(name[1:]) >= 20}" for name in network.ids.to_pylist()]}
        pyarrow.csv.write_csv(pa.table(listed), folder / "sensors.csv")
        time = pa.array(START_S + 3600 * hour, pa.timestamp("s", "UTC"))
        readings = {"time": time, "sensor_id": network.ids.take(row), "kind": kinds.take(row)}
        pyarrow.parquet.write_table(
            pa.table(readings | {"value": self.readings[hour, row]}), folder / "readings.parquet"
        )
        (folder / "stations.csv").write_text(
            "Sensor ID;name\r\nR0;a\r\nR1;b\r\nR2;c\r\n", encoding="utf-8-sig"
        )
        return folder
