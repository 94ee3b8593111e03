"""What a block records of its cell's silent gateways, and its stored form.

Late data takes a gateway out of `Summary.silent_gateways`, but revisions keep this record as it is.

A cell's past is a series of *pages*. Each live block has the whole of its page so far, so a reader needs only
the last block of each. A builder that does not know the blocks just before its own starts a new page, and
`incidents.joined` puts the pieces together. So no replica waits for another, and no fault can drop a page.

Fields are stored by position: add new ones at the end, with a default.
"""

import msgspec

from vicinal.core.errors import Damaged
from vicinal.core.timing import Timing

FORMAT = 3
"""Only a record with a spell that has devices `back` has it. Hubs need a level that reads it."""
NAMED_FORMAT, NAMED_SPELL_FIELDS, NAMED_LEVEL = 2, 6, 3
"""Only a record with a `named` spell has that format, which needs that level."""
PLAIN_FORMAT, PLAIN_SPELL_FIELDS = 1, 5
HOLD_S = 40
"""Longer than a change of node takes, and than the 36 s that can lie between an idle gateway's heartbeats."""


def hold_windows(timing: Timing) -> int:
    """A silence counts once it has lasted this long, and ends once the gateway has reported for as long."""
    return max(2, -(-HOLD_S // timing.window_s))


class Gateway(msgspec.Struct, frozen=True, array_like=True):
    """A gateway as it was listed then, so that no later edit regroups an outage."""

    id: str
    lat: float
    lon: float
    sensors: int
    """For a group, the most of its devices that have been silent at once."""
    districts: tuple[str, ...]
    neighbours: tuple[str, ...]
    neighbours_districts: tuple[str, ...]
    """Those that are not among its own."""


class Spell(msgspec.Struct, frozen=True, array_like=True):
    """A gateway sent no report in the windows [first, end), or a group had `LostDevices`."""

    gateway: Gateway
    first: int
    end: int | None = None
    """None while it is silent."""
    connected_until: int = -1
    """The last window for which its newest heartbeat vouches."""
    connected_windows: int = 0
    """In how many it was connected."""
    named: int | None = None
    """Its `first` before a step back of the time. Its outage's id goes by that."""
    back: int = 0
    """How many of a group's `gateway.sensors` are heard again, while others are not."""

    def is_over(self, window: int, hold: int) -> bool:
        """Whether a silence after that window would be another spell."""
        return self.end is not None and (window + 1 - self.end >= hold or self.end - self.first < hold)


class Undecided(msgspec.Struct, frozen=True, array_like=True):
    """A rule had no verdict in the windows [first, end), in a district with a silent gateway."""

    rule: str
    district: str
    first: int
    end: int


class Record(msgspec.Struct, frozen=True, array_like=True):
    """A page, from its `first` window up to that of the block."""

    window: int
    first: int
    after: int = -1
    """A window of some earlier page, if the builder knew one. The page before this ends no sooner."""
    spells: tuple[Spell, ...] = ()
    undecided: tuple[Undecided, ...] = ()


_DECODER = msgspec.msgpack.Decoder(Record)


def encode(record: Record, level: int = NAMED_LEVEL) -> bytes:
    if any(spell.back for spell in record.spells):
        return bytes([FORMAT]) + msgspec.msgpack.encode(record)
    is_named = level >= NAMED_LEVEL and any(spell.named for spell in record.spells)
    number, size = (NAMED_FORMAT, NAMED_SPELL_FIELDS) if is_named else (PLAIN_FORMAT, PLAIN_SPELL_FIELDS)
    fields = msgspec.structs.asdict(record)
    fields["spells"] = [msgspec.structs.astuple(each)[:size] for each in record.spells]
    return bytes([number]) + msgspec.msgpack.encode(list(fields.values()))


def decode(data: bytes) -> Record | None:
    """None for a block that was filled in after later ones, or built at level 1."""
    if not data:
        return None
    if data[0] > FORMAT:
        raise Damaged(f"the record of outages has format {data[0]}, which needs a later release")
    try:
        return _DECODER.decode(data[1:])
    except msgspec.DecodeError as error:
        raise Damaged(f"the record of outages cannot be read: {error}") from error
