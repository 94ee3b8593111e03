"""The answers of `/v1/sensors` and `/v1/gateways`."""

import msgspec
import pyarrow as pa

_POSITION = {"lat": pa.float64(), "lon": pa.float64()}
TRAIT_COLUMNS = {"reading_period_s": pa.int64(), "reading_type": pa.string(), "role": pa.string()}
SENSOR_COLUMNS = pa.schema(
    dict.fromkeys(("id", "kind", "gateway", "district"), pa.string()) | _POSITION | TRAIT_COLUMNS
)
GATEWAY_COLUMNS = pa.schema(
    {
        "id": pa.string(),
        "sensors": pa.int64(),
        "districts": pa.list_(pa.string()),
        **_POSITION,
        "silent": pa.bool_(),
    }
)
"""The client's tables have these, and `labels`."""


class ListedSensor(msgspec.Struct):
    id: str
    kind: str
    gateway: str | None
    """Null for a device that sends to the hubs."""
    district: str
    lat: float
    lon: float
    labels: dict[str, str]
    reading_period_s: int | None
    """The time between its readings, if the list states it."""
    reading_type: str
    """`sample`, or the mean of a period that is stamped at its start or its end: `mean_start`, `mean_end`."""
    role: str
    """`member`, or `evidence`, which is in no district's mean."""


class ListedGateway(msgspec.Struct):
    id: str
    sensors: int
    districts: list[str]
    lat: float
    lon: float
    """With `lat`, the middle of its sensors."""
    labels: dict[str, str]
    """Those on which its sensors do not differ."""
    silent: bool | None
    """Whether the newest window lacks its report. Null if there is none, or it cannot be confirmed."""


class _Page(msgspec.Struct):
    labels: tuple[str, ...]
    """The names of the site's labels."""
    next: str | None
    """The path of the next page. With a filter, even a short or empty page may have one."""


class SensorPage(_Page):
    sensors: list[ListedSensor]


class GatewayPage(_Page):
    gateways: list[ListedGateway]
