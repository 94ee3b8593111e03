"""The UDP datagram that carries readings to a gateway. docs/formats.md describes it for other senders."""

import hmac
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.errors import InputError
from vicinal.core.timing import TIME_S_MAX, Timing
from vicinal.gateway.stamper import Stamper

FORMAT = 1
BYTES_MAX = 65_000
PIECE_READINGS = 1000
SIGNATURE_BYTES = 16


class _Wire(msgspec.Struct, array_like=True, frozen=True):
    format: int
    sensors: tuple[str, ...]
    time_s: float
    step_s: float
    values: bytes
    simulated: bool = False


@dataclass(slots=True)
class Datagram:
    """`values[i, k]` is what `sensors[i]` read at `time_s + k * step_s`. NaN means no reading.

    A sensor is named by its id, or as `ID/KIND`, which an id with several kinds needs.
    """

    sensors: tuple[str, ...]
    time_s: float
    step_s: float
    values: Floats
    simulated: bool = False
    """Whether the readings are made up."""
    span_s: tuple[float, float] | None = None
    """For a piece of a longer message: the first and last stamps of the whole."""
    qualified: bool = False
    """Whether its one name is surely `ID/KIND`, even if another sensor's id reads the same."""
    stamper: Stamper = Stamper.EITHER
    delay_s: float = 0.0
    """How long its input allows a message to take."""
    distinct: bool = False
    """Whether its one reading has waited for its stamp, so that an equal one just beside it is no copy."""
    mean: tuple[float, int] | None = None
    """If its one reading is a mean, which `time_s` says where to file: its own stamp, and its period."""

    @property
    def last_s(self) -> float:
        return self.time_s + (int(self.values.shape[1]) - 1) * self.step_s

    def part(self, wanted: Callable[[str], bool]) -> bytes | None:
        """A datagram of only these sensors, if it has any."""
        if not (rows := [row for row, name in enumerate(self.sensors) if wanted(name)]):
            return None
        sensors, values = tuple(self.sensors[row] for row in rows), self.values[rows].tobytes()
        return _encode(_Wire(FORMAT, sensors, self.time_s, self.step_s, values, self.simulated))

    def renamed(self, sensors: tuple[str, ...]) -> bytes:
        return _encode(
            _Wire(FORMAT, sensors, self.time_s, self.step_s, self.values.tobytes(), self.simulated)
        )

    def pieces(self, timing: Timing) -> Iterator["Datagram"]:
        """Cuts it into small parts that each lie in one window, with readings that are a period apart."""
        instants, regular, first = self.values.shape[1], self.step_s == timing.period_s, 0
        span_s = self.time_s, self.last_s
        while first < instants:
            time_s = self.time_s + first * self.step_s
            period = round(1000 * time_s) // (1000 * timing.period_s)
            end = first + (timing.readings - period % timing.readings if regular else 1)
            rows = max(PIECE_READINGS // (end - first), 1)
            for row in range(0, len(self.sensors), rows):
                values = self.values[row : row + rows, first:end]
                sensors, timed = self.sensors[row : row + rows], (self.stamper, self.delay_s)
                yield Datagram(sensors, time_s, self.step_s, values, self.simulated, span_s, False, *timed)
            first = end


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(_Wire).decode


def encode(
    sensors: Sequence[str],
    time_s: float,
    values: Floats | Sequence[float],
    step_s: float = 1.0,
    *,
    simulated: bool = False,
) -> bytes:
    """`values` is (sensors,) for one instant, or (sensors, instants) for a run of them."""
    array = np.asarray(values, dtype="<f4")
    if array.ndim not in (1, 2) or len(array) != len(sensors) or not array.size:
        raise InputError(f"{len(sensors)} sensors cannot have values of shape {array.shape}")
    data = _encode(_Wire(FORMAT, tuple(sensors), float(time_s), float(step_s), array.tobytes(), simulated))
    if len(data) > BYTES_MAX:
        raise InputError(f"a datagram holds at most {BYTES_MAX} bytes, not {len(data)}: send fewer readings")
    return data


def sign(data: bytes, key: str) -> bytes:
    """The datagram, for a gateway that has this key. A replay of it counts once, like any other repeat."""
    return data + hmac.digest(key.encode(), data, "sha256")[:SIGNATURE_BYTES]


def verified(signed: bytes, key: str) -> bytes | None:
    """The datagram without its signature, if that is right."""
    data = signed[:-SIGNATURE_BYTES]
    return data if hmac.compare_digest(sign(data, key), signed) else None


def decode(data: bytes) -> Datagram:
    try:
        wire = _decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"not a datagram of readings: {error}") from None
    if wire.format != FORMAT:
        raise InputError(f"the datagram has format {wire.format}, and this release reads {FORMAT}")
    if not wire.sensors or not wire.values or len(wire.values) % (4 * len(wire.sensors)):
        raise InputError(f"{len(wire.values)} bytes of values do not fit {len(wire.sensors)} sensors")
    if not (0 <= wire.time_s < TIME_S_MAX and 0 <= wire.step_s < TIME_S_MAX):
        raise InputError(f"the datagram has time {wire.time_s} and step {wire.step_s}")
    values = np.frombuffer(wire.values, "<f4").reshape(len(wire.sensors), -1)
    return Datagram(wire.sensors, wire.time_s, wire.step_s, values, wire.simulated)
