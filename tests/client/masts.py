"""Places for the client's tests."""

from tests.api.rig import small_city
from vicinal.core.sensors.city import City

PLACES = [10, 47]
"""Of two sensors of different kinds, far apart, that share the id `mast`."""


def masts():
    city = small_city(8)
    for place in PLACES:
        city.sensor_ids[place] = "mast"
    return City(**{name: getattr(city, name) for name in City.__dataclass_fields__})
