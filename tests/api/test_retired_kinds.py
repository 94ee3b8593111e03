"""A sensor is an id and a kind, so a kind that is retired keeps its last result."""

from msgspec.structs import replace

from tests.api.rig import Rig, W, small_city
from tests.api.samples import KINDS, edited_city
from vicinal.core.timing import time_text
from vicinal.site.cells import edited_cells
from vicinal.site.list_edit import ListEdit
from vicinal.site.plan import Contents, Header, write_configuration
from vicinal.site.site import Site


def test_a_retired_kind_of_a_device_that_stays_keeps_its_last_result(tmp_path):
    rig = Rig(tmp_path / "site")
    for number, city in (2, edited_city()), (3, small_city()):
        site = rig.site
        cells = edited_cells(site.newest.cells, site.newest, ListEdit.of(site.newest.sensors, city), 1000)
        settings, first = replace(site.shared, kinds=KINDS), W + 5 * (number - 1)
        header = Header(site.id, site.settings.timing, number, first, cells, edit=True, settings=settings)
        write_configuration(site.path, header, Contents(city))
        rig.site = Site.open(site.path)
    with rig:
        rig.publish(range(W, W + 15))

        def found(query):
            rows = rig.get(f"/v1/{query}&stat=avg")["results"]
            return [(row["kind"], row["window_start"]) for row in rows]

        last, newest = time_text(10 * (W + 9)), time_text(10 * (W + 14))
        assert found("sensors/s9?kind=humidity") == [("humidity", last)]
        assert found("districts/d%2F0?kind=humidity") == [("humidity", last)]
        assert found("sensors/s9?") == [("temperature", newest)]
        assert found("sensors/s9?kind=pm25") == []
