"""One gateway's sensors, in the order that its reports use."""

import hashlib

import msgspec

SENSORS_MAX = 500


class Roster(msgspec.Struct, frozen=True):
    """Sensors are sorted by id, and then by kind, since one id may have several."""

    gateway: str
    sensors: tuple[str, ...]
    kinds: tuple[int, ...]
    """Codes; see `core.kinds`."""
    lat: tuple[float, ...]
    lon: tuple[float, ...]

    def digest(self) -> int:
        """Names the order and kinds, so that a report cannot be read against another list."""
        text = msgspec.msgpack.encode((self.gateway, self.sensors, self.kinds))
        return int.from_bytes(hashlib.blake2b(text, digest_size=8).digest(), signed=True)
