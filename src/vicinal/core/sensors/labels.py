"""The columns of the sensor list that the operator has chosen to serve, such as a feeder or an address."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

import msgspec
import zstandard

from vicinal.core.errors import InputError
from vicinal.core.sensors.city import City
from vicinal.core.sensors.groups import is_group

LABELS_MAX = 16
VALUE_CHARACTERS_MAX = 500

Labelled = dict[str, str]
"""Values by the label's name. An empty cell is left out."""
_SENSORS = msgspec.msgpack.Decoder(list[tuple[str, int, Labelled]])
_GATEWAYS = msgspec.msgpack.Decoder(dict[str, Labelled])


class Labels(msgspec.Struct, frozen=True):
    """Packed by district, so that a node unpacks only what it is asked about."""

    names: tuple[str, ...] = ()
    sensors: dict[str, bytes] = {}
    gateways: dict[str, bytes] = {}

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
        sensors, poles = dict(self.sensors), dict(self.gateways)
        for district in {*gone.district_ids, *new.sensors}:
            own = {key: each for key, each in self.of_sensors(district).items() if key not in gone.key_index}
            own |= new.of_sensors(district)
            kept = {name: each for name, each in self.of_gateways([district]).items() if name not in gateways}
            sensors[district] = _packed([(*key, own[key]) for key in sorted(own)])
            poles[district] = _packed(dict(sorted((kept | new.of_gateways([district])).items())))
            if not own:
                del sensors[district], poles[district]
        return Labels(self.names, dict(sorted(sensors.items())), dict(sorted(poles.items())))

    def differing(self, other: "Labels") -> set[str]:
        """The ids of the sensors that both list in one district, with other labels."""
        found = set[str]()
        for district in (
            name for name, data in self.sensors.items() if other.sensors.get(name, data) != data
        ):
            theirs = other.of_sensors(district)
            found.update(
                key[0] for key, own in self.of_sensors(district).items() if theirs.get(key, own) != own
            )
        return found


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
