import json

import numpy as np
import pytest

from benchmarks.accuracy.cases import Case
from benchmarks.outages.whatif import run
from tests.api.rig import Rig, W
from tests.outages.lists import contents_of, write_list
from tests.publisher.town import make_readings, reports
from tests.replay.running import vicinal
from vicinal.outages.repairs import CellWindow, order_of_repair
from vicinal.publisher.publisher import Publisher
from vicinal.publisher.whatif import had_they_died
from vicinal.replication.store import Value
from vicinal.results.codec import decode


def test_it_predicts_the_widths_that_a_real_outage_gives():
    ratios, _ = run(Case("synth", "substation", 80, 8, 1))
    assert np.median(ratios) == pytest.approx(1, abs=0.25)


def test_the_command_gives_the_districts_of_a_feeder_in_every_cell_with_a_node_down(tmp_path):
    with Rig(tmp_path / "site", city=contents_of(write_list(tmp_path / "list.csv")), sensors_max=120) as rig:
        cells = []
        for cell in rig.site.newest.cells:
            publisher = Publisher(layout := rig.site.layout(cell.id, None), ())
            halo, own = (
                [layout.city.gateway_index[name] for name in names] for names in (cell.halo, cell.gateways)
            )
            for window in range(W, W + 13):
                heard = (
                    reports(layout, make_readings(layout, window), without, window) for without in (halo, own)
                )
                block = publisher.build(window, None, *(heard := list(heard)))
                publisher.absorb(window, *block, heard[1])
                publisher.learn()
            rig.run(rig.commit(cell.id, [Value(window, 1, b"", *block)], rig.names))
            rig.models[cell.id] = publisher.snapshot(), window
            (copy := Publisher(layout, ())).restore(publisher.snapshot())
            cells.append((copy, decode(*block)))
        rig.stop("n1")
        rig.cut.add("n1")

        done = vicinal(
            "whatif", rig.site.path, "--silent", "feeder=F2", "--silent", "gateway_id=g30", "--json"
        )
        answer = json.loads(done.stdout or done.stderr)
        assert answer["gateways"] == [*(f"g2{north}" for north in range(6)), "g30"]
        smoke = {row["id"]: row for row in answer["results"] if row["kind"] == "pm25"}
        assert (smoke["west"]["observed"], smoke["east"]["observed"]) == pytest.approx((2 / 3, 17 / 18))
        for row in answer["results"]:
            assert (row["status"], row["actual"]["status"], row["silent_s"]) == ("partial", "exact", 60)
            assert row["lo"] < row["actual"]["mean"] < row["hi"]
        supposed = [
            CellWindow(each.layout, had_they_died(each, block, answer["gateways"], 6)[0])
            for each, block in cells
        ]
        order = order_of_repair(supposed, answer["gateways"])
        assert [each["id"] for each in answer["repairs"]] == [each.gateway for each in order]
        assert sum(each["gain"] for each in answer["repairs"]) == pytest.approx(1, abs=0.01)

        shown = vicinal("whatif", rig.site.path, "--silent", "feeder=F5").stdout
        assert ("east" in shown, "west" in shown, "67%" in shown) == (True, False, True)
        assert "some have 'F0', 'F1'" in rig.get("/v1/whatif?silent=feeder=F9", "n2", expect=404)["detail"]
        for query in ("", "silent=feeder", "silent=owner=me", "silent=feeder=F1&minutes=0"):
            rig.get(f"/v1/whatif?{query}", "n2", expect=400)
