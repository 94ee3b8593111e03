"""One gateway's sensors, in the order that its reports use."""

import hashlib
from collections import Counter
from collections.abc import Sequence

import msgspec

from vicinal.core.quantities.kinds import Kind, Kinds

MEANS_FORMAT = 5
"""An older gateway would take a period's mean for a sample."""
SENSORS_MAX = 2000
"""In all. `report.check_gateway_size` has the limits for each kind."""


def roster_digest(gateway: str, sensors: Sequence[str], kinds: Sequence[int]) -> int:
    """Names the order and kinds, so that a report cannot be read against another list."""
    text = msgspec.msgpack.encode((gateway, sensors, kinds))
    return int.from_bytes(hashlib.blake2b(text, digest_size=8).digest(), signed=True)


class Roster(msgspec.Struct, frozen=True, omit_defaults=True):
    """Sensors are sorted by id, and then by kind, since one id may have several."""

    gateway: str
    sensors: tuple[str, ...]
    kinds: tuple[int, ...]
    """Codes; see `core.quantities.kinds`."""
    lat: tuple[float, ...]
    lon: tuple[float, ...]
    traits: tuple[int, ...] = ()
    """Packed; see `core.sensors.traits`. Empty if no sensor has any. Releases up to 0.3.3 pass over them."""

    def digest(self) -> int:
        return roster_digest(self.gateway, self.sensors, self.kinds)

    def names(self, kind_table: Kinds) -> tuple[str, ...]:
        """What each sensor's readings are sent under: its id, or `ID/KIND` if the id has several kinds."""
        kinds = Counter(self.sensors)
        return tuple(
            sensor if kinds[sensor] == 1 else f"{sensor}/{kind_table[code].name}"
            for sensor, code in zip(self.sensors, self.kinds, strict=True)
        )

    def format(self) -> int:
        """The oldest gateway format that can serve it. Format 1 knows three kinds, and one for each id."""
        from vicinal.core.sensors.traits import (
            Traits,  # It needs NumPy, which loading a gateway's file does not.
        )

        if any(Traits.unpacked(each).reading_type for each in set(self.traits)):
            return MEANS_FORMAT
        return 1 if max(self.kinds) < len(Kind) and len(set(self.sensors)) == len(self.sensors) else 2
