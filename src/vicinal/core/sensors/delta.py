"""How one part of a configuration differs from that of the configuration before."""

import msgspec


class Delta(msgspec.Struct, frozen=True, array_like=True, gc=False):
    rows: int
    """How many it changes."""
    data: bytes
    """MessagePack, of a type that goes by the part. Every process keeps the chain, so it stays encoded."""
    gateways: tuple[str, ...] = ()
    """Of a sensor list: those that gain, lose or change a sensor."""
