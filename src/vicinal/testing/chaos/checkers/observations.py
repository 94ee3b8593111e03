"""Turns answers into one array of rows, whatever their format."""

from collections.abc import Collection
from datetime import datetime
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from vicinal.core.quantities.kinds import DEFAULT_KINDS, DERIVED, HUMIDITY, Kind
from vicinal.core.sensors.city import City
from vicinal.core.sensors.traits import mean_periods_s

STATS = AVG, SUM, LEQ = range(3)
STATUSES = EXACT, PARTIAL, UNKNOWN = range(3)
_LABELS = {
    "scope": ["sensor", "district"],
    "kind": [*(kind.label for kind in Kind), "humidity", *DERIVED],
    "stat": ["avg", "sum", "leq"],
    "status": ["exact", "partial", "unknown"],
}
KINDS = len(_LABELS["kind"])
_WARM, _WET = map(_LABELS["kind"].index, ("temperature", "humidity"))
_NUMBERS = ("version", "observed", "confidence", "mean", "lo", "hi", "suspect")
ROW = np.dtype(
    [
        *[("start_s", "i8"), ("end_s", "i8"), ("thing", "i4"), ("read", "i4"), ("version", "i8")],
        *[("stat", "u1"), ("status", "u1"), ("suspect", "?"), ("overloaded", "?")],
        *[(name, "f8") for name in ("observed", "confidence", "mean", "lo", "hi")],
        ("raised", "i8"),
    ]
)
"""A `thing` is a sensor, or one kind in a district. `read` is the place of its read in the record.

After a restore of all nodes, readers were shown `version` plus `raised`.
"""
Rows = NDArray[Any]


class _Row(msgspec.Struct):
    window_start: datetime
    window_end: datetime
    scope: str
    id: str
    kind: str
    stat: str
    status: str
    mean: float | None
    lo: float | None
    hi: float | None
    confidence: float
    observed: float
    version: int
    suspect: bool
    reason: str | None = None


class _Answer(msgspec.Struct):
    results: list[_Row]


_decode = msgspec.json.Decoder(_Answer).decode
_CODES = {name: {label: code for code, label in enumerate(labels)} for name, labels in _LABELS.items()}


class Things:
    """The city's sensors in order, and then each kind of each district."""

    def __init__(self, city: City, spares: Collection[str] = (), derives: bool = False) -> None:
        self.city = city
        self.spare = np.isin(city.sensor_ids, list(spares))
        """The sensors that edits retire and bring back, all together."""
        self.count = len(city) + KINDS * len(city.district_ids)
        kind = np.where(city.kind == HUMIDITY, _WET, city.kind)
        self.district_of = len(city) + KINDS * city.district.astype(np.int64) + kind
        """The district's thing that each sensor is part of, unless it is evidence."""
        self.gives_means = np.isin(np.arange(self.count), np.flatnonzero(mean_periods_s(city.traits)))
        self.edited = np.isin(
            np.arange(self.count), [*np.flatnonzero(self.spare), *self.district_of[self.spare]]
        )
        """The things that change with the list."""
        sizes = np.bincount(self.district_of, member := ~city.is_evidence, self.count)
        self.spare_share = np.bincount(self.district_of, self.spare & member, self.count) / np.maximum(
            sizes, 1
        )
        """Of each district's sensors of a kind."""
        firsts = np.arange(len(city), self.count, KINDS)
        firsts = firsts[(sizes[firsts + _WARM] * sizes[firsts + _WET] > 0) & derives]
        self.sources = firsts + np.array([[_WARM], [_WET]])
        self.derived = {name: firsts + _CODES["kind"][name] for name in DERIVED}
        """With `sources`: the things of each derived kind, and the two that each is derived from."""
        for things in self.derived.values():
            self.edited[things] = self.edited[self.sources[0]]
            self.spare_share[things] = self.spare_share[self.sources[0]]
        self._ids = pa.array(city.sensor_ids), pa.array(city.district_ids)
        self._sensors = np.full((len(city), KINDS), -1)
        """By the first place of its id, and its kind."""
        self._sensors[_places(self._ids[0], self._ids[0]), kind] = np.arange(len(city))
        self._labels = {name: pa.array(labels) for name, labels in _LABELS.items()}

    def name(self, thing: int) -> str:
        if thing < len(self.city):
            return f"sensor {self.city.sensor_ids[thing]}"
        district, kind = divmod(thing - len(self.city), KINDS)
        return f"district {self.city.district_ids[district]} {_LABELS['kind'][kind]}"

    def describe(self, row: Any) -> str:
        stat, status = _LABELS["stat"][row["stat"]], _LABELS["status"][row["status"]]
        return (
            f"{self.name(int(row['thing']))} {stat} [{row['start_s']}, {row['end_s']}) v{row['version']} "
            f"{status} {row['mean']:.9g} ({row['lo']:.9g}, {row['hi']:.9g}) observed {row['observed']:.9g}"
        )

    def parse(self, body: bytes) -> Rows:
        """Parses an answer. Raises `ValueError` unless it is well formed, and about this city."""
        try:
            return self._from_json(body) if body[:1] == b"{" else self._from_arrow(body)
        except (KeyError, OSError, msgspec.DecodeError, pa.ArrowException) as error:
            raise ValueError(repr(error)) from None

    def _from_json(self, body: bytes) -> Rows:
        city, nan = self.city, np.nan
        rows = [
            (
                row.window_start.timestamp(),
                row.window_end.timestamp(),
                len(city) + KINDS * city.district_index[row.id] + _CODES["kind"][row.kind]
                if _CODES["scope"][row.scope]
                else city.key_index[row.id, DEFAULT_KINDS.by_name[row.kind].code],
                *(0, row.version, _CODES["stat"][row.stat], _CODES["status"][row.status], row.suspect),
                *(row.reason == "overloaded", row.observed, row.confidence),
                *(nan if value is None else value for value in (row.mean, row.lo, row.hi)),
                0,
            )
            for row in _decode(body).results
        ]
        return np.array(rows, ROW)

    def _from_arrow(self, body: bytes) -> Rows:
        table = pa.ipc.open_stream(body).read_all()
        rows = np.zeros(len(table), ROW)
        for name in ("start", "end"):
            rows[f"{name}_s"] = table[f"window_{name}"].to_numpy().astype("datetime64[s]").astype(np.int64)
        for name in _NUMBERS:
            rows[name] = table[name].to_numpy()
        rows["overloaded"] = pc.is_in(table["reason"].cast(pa.string()), pa.array(["overloaded"])).to_numpy()
        codes = {name: _places(table[name], labels) for name, labels in self._labels.items()}
        rows["stat"], rows["status"] = codes["stat"], codes["status"]
        districts = codes["scope"] == 1
        for mask, ids in ((~districts, self._ids[0]), (districts, self._ids[1])):
            if mask.any():
                rows["thing"][mask] = _places(table["id"].filter(mask), ids)
        rows["thing"][districts] = (
            len(self.city) + KINDS * rows["thing"][districts] + codes["kind"][districts]
        )
        rows["thing"][~districts] = self._sensors[rows["thing"][~districts], codes["kind"][~districts]]
        if (rows["thing"] < 0).any():
            raise ValueError("a sensor does not have that kind")
        return rows


def _places(column: Any, labels: Any) -> NDArray[Any]:
    places = pc.index_in(column.cast(pa.string()), labels)
    if places.null_count:
        raise ValueError("a label or an id is not known")
    return np.asarray(places.to_numpy())
