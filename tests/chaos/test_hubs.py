"""`vicinal chaos --devices`, briefly."""

import json
import shutil

import pytest

from tests.site.cities import vicinal


@pytest.mark.live
@pytest.mark.skipif(not shutil.which("mosquitto"), reason="needs mosquitto")
def test_no_reading_is_lost_while_hubs_and_nodes_fail_and_the_list_is_edited():
    faults = "--fault", "hub-cut", "--fault", "hub-wipe", "--fault", "kill"
    said = vicinal("chaos", "--devices", 1000, "--minutes", 0.8, "--window", 3, *faults, "--json")
    verdict = json.loads(said.splitlines()[0])
    assert verdict["verdict"] == "pass" and "hub-cut" in verdict["kinds"]
    assert verdict["evidence"]["confirmed undated MQTT messages"] > 500


def test_options_of_a_city_are_refused_for_a_country():
    assert "goes only with" in vicinal("chaos", "--devices", 1000, "--zones", code=2)
    assert "no fault 'storm'" in vicinal("chaos", "--devices", 1000, "--fault", "storm", code=2)
