"""The columns of the sensor list that the operator has chosen to serve, such as a feeder or an address."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from functools import cache, partial
from typing import TypeVar

import msgspec
import zstandard

from vicinal.core.errors import InputError
from vicinal.core.sensors.city import City
from vicinal.core.sensors.groups import is_group

LABELS_MAX = 16
VALUE_CHARACTERS_MAX = 500

Labelled = dict[str, str]
"""Values by the label's name. An empty cell is left out."""
K = TypeVar("K")
_SENSORS = msgspec.msgpack.Decoder(list[tuple[str, int, Labelled]])
_GATEWAYS = msgspec.msgpack.Decoder(dict[str, Labelled])


class LabelsDelta(msgspec.Struct, frozen=True, array_like=True):
    """By district. None takes an entry away."""

    sensors: dict[str, dict[tuple[str, int], Labelled | None]]
    gateways: dict[str, dict[str, Labelled | None]]
    gone: list[str]
    """The districts that it leaves with no sensors."""

    def rows(self) -> int:
        return sum(map(len, self.sensors.values())) + sum(map(len, self.gateways.values()))


class _Repacked(Mapping[str, bytes]):
    """Districts' packed labels. Those that edits have changed are packed again when they are first read."""

    def __init__(self, sources: dict[str, bytes | Callable[[], bytes]]) -> None:
        self.sources = sources

    @classmethod
    def of(cls, packed: Mapping[str, bytes]) -> "_Repacked":
        """A copy."""
        return cls(dict(packed.sources if isinstance(packed, _Repacked) else packed))

    def __getitem__(self, district: str) -> bytes:
        return source if isinstance(source := self.sources[district], bytes) else source()

    def __iter__(self) -> Iterator[str]:
        return iter(self.sources)

    def __len__(self) -> int:
        return len(self.sources)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Mapping) and not _unlike(self, other)


def _unlike(ours: Mapping[str, bytes], theirs: Mapping[str, bytes]) -> list[str]:
    """The districts in which they differ. It packs none that they share."""
    own, other = _Repacked.of(ours).sources, _Repacked.of(theirs).sources
    unshared = (name for name in own | other if own.get(name) is not other.get(name))
    return [name for name in unshared if ours.get(name) != theirs.get(name)]


class Labels(msgspec.Struct, frozen=True):
    """Packed by district, so that a node unpacks only what it is asked about."""

    names: tuple[str, ...] = ()
    sensors: Mapping[str, bytes] = {}
    gateways: Mapping[str, bytes] = {}

    @classmethod
    def of(cls, city: City, names: Sequence[str], cells: Iterable[Sequence[str]]) -> "Labels":
        """`cells` has each sensor's values, in the order of `names`."""
        if not names:
            return cls()
        labelled = [{name: value for name, value in zip(names, row, strict=True) if value} for row in cells]
        sensors = defaultdict[str, list[tuple[str, int, Labelled]]](list)
        entries = zip(city.sensor_ids, city.kind.tolist(), labelled, strict=True)
        for entry, district in zip(entries, city.district.tolist(), strict=True):
            sensors[city.district_ids[district]].append(entry)
        gateways = defaultdict[str, dict[str, Labelled]](dict)
        for name, members in zip(city.gateway_ids, city.members, strict=True):
            if not name or is_group(name):
                continue
            own = undisputed([labelled[each] for each in members.tolist()])
            for district in set(city.district[members].tolist()):
                gateways[city.district_ids[district]][name] = own
        return cls(
            tuple(names),
            {name: _packed(sorted(sensors[name], key=lambda each: each[:2])) for name in city.district_ids},
            {name: _packed(gateways[name]) for name in city.district_ids},
        )

    def of_sensors(self, district: str) -> dict[tuple[str, int], Labelled]:
        """By id and the kind's code."""
        listed = _SENSORS.decode(zstandard.decompress(data)) if (data := self.sensors.get(district)) else []
        return {(name, kind): labelled for name, kind, labelled in listed}

    def text_of(self, district: str) -> str:
        """A text that has all the values of a district's sensors among other things, for a quick search."""
        return (
            zstandard.decompress(data).decode(errors="replace")
            if (data := self.sensors.get(district))
            else ""
        )

    def of_gateways(self, districts: Iterable[str]) -> dict[str, Labelled]:
        """The labels of these districts' gateways. Each has those on which its sensors do not differ."""
        packed = filter(None, map(self.gateways.get, districts))
        return {
            name: own for data in packed for name, own in _GATEWAYS.decode(zstandard.decompress(data)).items()
        }

    def replacing(self, gone: City, gateways: Collection[str], new: "Labels") -> "Labels":
        """Without these sensors and these gateways of theirs, and with the `new` ones."""
        delta = LabelsDelta({}, {}, [])
        for district in {*gone.district_ids, *new.sensors}:
            own = self.of_sensors(district)
            delta.sensors[district] = dict.fromkeys(own.keys() & gone.key_index) | new.of_sensors(district)
            delta.gateways[district] = dict.fromkeys(gateways) | new.of_gateways([district])
            if not _changed(own, delta.sensors[district]):
                delta.gone.append(district)
        return self.edited([delta])

    def edited(self, deltas: Iterable[LabelsDelta]) -> "Labels":
        sensors, gateways, total = (
            _Repacked.of(self.sensors),
            _Repacked.of(self.gateways),
            LabelsDelta({}, {}, []),
        )
        is_listed: dict[str, bool] = {}
        for delta in deltas:
            for district, changes in delta.sensors.items():
                total.sensors.setdefault(district, {}).update(changes)
                total.gateways.setdefault(district, {}).update(delta.gateways[district])
                is_listed[district] = district not in delta.gone
        for district, listed in is_listed.items():
            sensors.sources[district] = cache(partial(self._sensors_with, district, total.sensors[district]))
            gateways.sources[district] = cache(
                partial(self._gateways_with, district, total.gateways[district])
            )
            if not listed:
                del sensors.sources[district], gateways.sources[district]
        return Labels(self.names, sensors, gateways)

    def delta_from(self, old: "Labels") -> LabelsDelta:
        districts = sorted({*_unlike(self.sensors, old.sensors), *_unlike(self.gateways, old.gateways)})
        return LabelsDelta(
            {name: _changes(old.of_sensors(name), self.of_sensors(name)) for name in districts},
            {name: _changes(old.of_gateways([name]), self.of_gateways([name])) for name in districts},
            [name for name in districts if name not in self.sensors],
        )

    def differing(self, other: "Labels") -> set[str]:
        """The ids of the sensors that both list in one district, with other labels."""
        found = set[str]()
        for district in _unlike(self.sensors, other.sensors):
            theirs = other.of_sensors(district)
            found.update(
                key[0] for key, own in self.of_sensors(district).items() if theirs.get(key, own) != own
            )
        return found

    def _sensors_with(self, district: str, changes: Mapping[tuple[str, int], Labelled | None]) -> bytes:
        return _packed([(*key, own) for key, own in _changed(self.of_sensors(district), changes).items()])

    def _gateways_with(self, district: str, changes: Mapping[str, Labelled | None]) -> bytes:
        return _packed(_changed(self.of_gateways([district]), changes))


def _changes(old: Mapping[K, Labelled], new: Mapping[K, Labelled]) -> dict[K, Labelled | None]:
    return {key: new.get(key) for key in {**old, **new} if old.get(key) != new.get(key)}


def _changed(old: Mapping[K, Labelled], changes: Mapping[K, Labelled | None]) -> dict[K, Labelled]:
    """Sorted."""
    return {key: own for key, own in sorted({**old, **changes}.items()) if own is not None}


def check_label(name: str, value: str) -> None:
    if len(value) > VALUE_CHARACTERS_MAX:
        raise InputError(f"{name} is longer than a label's {VALUE_CHARACTERS_MAX} characters")


def undisputed(labelled: Sequence[Labelled]) -> Labelled:
    """The labels that have one value, among those that have them at all."""
    values = defaultdict[str, set[str]](set)
    for each in labelled:
        for name, value in each.items():
            values[name].add(value)
    return {name: found.pop() for name, found in sorted(values.items()) if len(found) == 1}


def has_all(labelled: Labelled, wanted: Mapping[str, Sequence[str]]) -> bool:
    """Whether each label has one of its wanted values."""
    return all(labelled.get(name) in values for name, values in wanted.items())


def _packed(value: object) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(value))
