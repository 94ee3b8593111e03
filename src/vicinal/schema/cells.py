"""The answers of `/v1/cells` and `/v1/cells/{cell}`."""

import msgspec

from vicinal.core.quantities.kinds import KindSpec
from vicinal.core.sensors.places import NO_PLACES, Places
from vicinal.core.settings.configuration import SensorCalibration


class CellInfo(msgspec.Struct):
    """A cell, which holds the windows [first_window, end_window). Window w starts at w * window_s."""

    id: str
    first_window: int
    end_window: int | None
    districts: list[str]
    replicas: list[str]
    sensors: int
    configuration: int
    """The number of its newest. Each block names the configuration that its rows follow."""
    sensor_lists: list[int]
    """The configurations at which its sensors, places or kinds may have changed, beginning with its plan."""
    sensor_lists_from: list[int] = []
    """The first window of each of those."""


class Cells(msgspec.Struct):
    window_s: int
    period_s: int
    nodes: list[str]
    cells: list[CellInfo]
    kinds: list[KindSpec]
    confirmed: bool = True
    """False if the node has no majority, and so may have missed a change."""
    labels: tuple[str, ...] = ()
    """The names of the sensors' labels."""
    traits: bool = False
    """Whether the list states any sensor's role, period or type of reading."""
    district_names: dict[str, str] = {}
    time_zone: str = "UTC"
    """The zone whose days are quickest to read."""
    ever: bool = False
    """Whether `/v1/cells/{cell}` takes the parameter `ever`."""


class HourPage(msgspec.Struct):
    tables: list[bytes]
    """Each as `results.hour_table` encodes them. They may have more hours than were asked for."""
    next: int | None
    """The `from` of the next page."""


class Sensors(msgspec.Struct, omit_defaults=True):
    id: list[str]
    gateway: list[str | None]
    district: list[str]
    kind: list[str]
    lat: list[float]
    lon: list[float]
    reading_period_s: list[int | None] = []
    reading_type: list[str] = []
    role: list[str] = []
    """These three are left out if the list states none of them."""


class CellSensors(msgspec.Struct):
    id: str
    sensors: Sensors
    configuration: int
    kinds: list[KindSpec]
    calibrations: list[SensorCalibration] = msgspec.field(default=[], name="corrections")
    """Gains and offsets, each as [sensor, its kind's code, from in Unix seconds, gain, offset, when its
    device was swapped, gain for each percent of humidity]."""
    places: Places = NO_PLACES
