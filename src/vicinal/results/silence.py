"""Tells a silent device from a silent gateway, in the table of `vicinal devices`."""

import pyarrow as pa
import pyarrow.compute as pc


def is_silent(since_s: float, column: str = "last_heard") -> pc.Expression:
    last_s = pc.field(column).cast(pa.int64())
    return last_s.is_null() | (last_s < int(since_s))


def has_silent_gateway(since_s: float) -> pc.Expression:
    """No sensor of its gateway was heard either, so nothing is known of the device itself."""
    return pc.field("gateway_id").is_valid() & is_silent(since_s, "gateway_last_heard")
