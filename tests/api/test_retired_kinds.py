"""A sensor is an id and a kind, so a kind that is retired keeps its last result."""

import numpy as np

from tests.admin.editing import decide
from tests.api.rig import Rig, W, small_city
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.sensors.city import City
from vicinal.core.timing import time_text


def with_humidity_at_s9():
    city = small_city().take(np.array([*range(36), 9]))
    city.kind[-1] = DEFAULT_KINDS.named("humidity").code
    return City(**{name: getattr(city, name) for name in City.__dataclass_fields__})


def test_a_retired_kind_of_a_device_that_stays_keeps_its_last_result(tmp_path):
    rig = Rig(tmp_path / "site", city=with_humidity_at_s9())
    decide(rig.site, W + 5, small_city())
    with rig:
        rig.publish(range(W, W + 10))

        def found(query):
            rows = rig.get(f"/v1/{query}&stat=avg")["results"]
            return [(row["kind"], row["window_start"]) for row in rows]

        last, newest = time_text(10 * (W + 4)), time_text(10 * (W + 9))
        assert found("sensors/s9?kind=humidity") == [("humidity", last)]
        assert found("districts/d%2F0?kind=humidity") == [("humidity", last)]
        assert found("sensors/s9?") == [("temperature", newest)]
        assert found("sensors/s9?kind=pm25") == []
