"""`status`, probes and metrics go by the plan, and not by which nodes answer."""

import json
import shutil
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.admin.editing import decide
from tests.api.rig import DARK, Protocol, Rig, W, small_city, until
from tests.site.cities import vicinal
from vicinal.client import display
from vicinal.core.timing import time_text
from vicinal.schema.upstream import GatewayStatus
from vicinal.schema.vitals import Diagnosis, LinkVitals, Vitals
from vicinal.site.settings import write_settings
from vicinal.site.site import Site

RULES = Path(__file__).parents[2] / "deploy/prometheus/rules.yml"


def now_window():
    return int(time.time()) // 10


def test_a_cell_that_no_node_answers_for_has_no_majority(tmp_path):
    with Rig(tmp_path / "site", nodes=6, city=small_city(4), sensors_max=12) as rig:
        rig.publish(now_window() + 60)
        first, second = rig.site.newest.cells
        rig.stop(*second.replicas)
        cells = json.loads(vicinal("status", rig.site.path, "--json", code=1))["cells"]
        assert {cell["cell"]: cell["majority"] for cell in cells} == {first.id: True, second.id: False}
        assert f'vicinal_planned_cell{{cell="{second.id}"}} 1'.encode() in rig.raw("/metrics")[1]


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus")
def test_a_critical_rule_fires_for_a_cell_whose_nodes_are_all_down(tmp_path):
    series = [
        'vicinal_planned_cell{cell="up"}',
        'vicinal_planned_cell{cell="down"}',
        'vicinal_majority{cell="up"}',
    ]
    firing = 'ALERTS{alertname="VicinalNoMajority", alertstate="firing", cell="down", severity="critical"}'
    query = {"expr": 'ALERTS{alertname="VicinalNoMajority"}', "eval_time": "3m"}
    test = {
        "input_series": [{"series": each, "values": "1x5"} for each in series],
        "promql_expr_test": [query | {"exp_samples": [{"labels": firing, "value": 1}]}],
    }
    (path := tmp_path / "test.json").write_text(json.dumps({"rule_files": [str(RULES)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)


def test_a_folder_that_lacks_a_node_still_finds_it_down(tmp_path):
    with Rig(tmp_path / "site", nodes=4) as rig:
        rig.publish(now_window() + 60)
        older = shutil.copytree(rig.site.path, tmp_path / "older", ignore=shutil.ignore_patterns("data"))
        write_settings(older, replace(rig.site.settings, nodes=rig.site.settings.nodes[:3]))
        assert json.loads(vicinal("status", older, "--json"))["healthy"]
        rig.stop("n4")
        found = json.loads(vicinal("status", older, "--json", code=1))
        assert not found["healthy"] and [node["name"] for node in found["nodes"] if node["error"]] == ["n4"]


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"problems": ["acknowledged reports were lost"]}, "n1: acknowledged reports were lost"),
        ({"gateways": [GatewayStatus("g0", 0.0, 0, [], withheld=7)]}, "g0: 7 reports are withheld"),
        ({"gateways": [GatewayStatus("g0", 0.0, 0, [], dropped=["3 were lost"])]}, "last hour, 3 were lost"),
    ],
)
def test_any_problem_of_a_node_or_a_gateway_makes_it_exit_1(tmp_path, monkeypatch, change, words):
    sound = Protocol.status

    async def troubled(self):
        return replace(await sound(self), **change)

    with Rig(tmp_path / "site") as rig:
        rig.publish(now_window() + 60)
        assert "The site is healthy" in vicinal("status", rig.site.path)
    monkeypatch.setattr(Protocol, "status", troubled)
    with Rig(tmp_path / "troubled") as rig:
        rig.publish(now_window() + 60)
        said = vicinal("status", rig.site.path, code=1)
        assert "The site is not healthy" in said and words in said


def test_a_gateways_guess_is_shown_and_leaves_the_site_healthy(tmp_path, monkeypatch):
    sound, line = Protocol.status, 'fields.temperature.unit = "°C"'

    async def guessing(self):
        return replace(
            await sound(self),
            gateways=[GatewayStatus("g0", 0.0, 0, [], guesses=[f"It is °C. To declare it: {line}"])],
        )

    monkeypatch.setattr(Protocol, "status", guessing)
    with Rig(tmp_path / "site") as rig:
        rig.publish(now_window() + 60)
        said = vicinal("status", rig.site.path)
        assert "The site is healthy" in said and said.count(f"\n    {line}") == 1


def test_a_node_with_no_cell_is_not_ready_while_it_cannot_read(tmp_path):
    with Rig(tmp_path / "site", nodes=4) as rig:
        rig.publish(W)
        assert rig.raw("/readyz", "n4")[0] == 200
        rig.cut.add("n4")
        assert rig.raw("/readyz", "n4")[0] == 503


def recut_rig(tmp_path, first_window):
    rig = Rig(tmp_path / "site")
    decide(rig.site, first_window, recut=True)
    rig.site = Site.open(rig.site.path)
    return rig


def test_a_new_cell_that_has_never_published_is_overdue(tmp_path):
    with recut_rig(tmp_path, now_window() - 180) as rig:
        assert "overdue" in vicinal("status", rig.site.path, code=1)
        assert b'vicinal_newest_window_age_seconds{cell="p2-c1"}' in rig.raw("/metrics")[1]


def test_a_gateways_silence_is_dated_across_a_recut(tmp_path):
    with recut_rig(tmp_path, W + 5) as rig:
        rig.publish(W)
        rig.publish(range(W + 1, W + 5), silent=[DARK])
        rig.publish(range(W + 5, W + 8), silent=[DARK])
        [silent] = until(lambda: rig.get("/v1/status")["silent_gateways"])
        assert silent["since"] == time_text(10 * (W + 1))


def test_an_ended_cell_with_no_windows_left_has_no_age(tmp_path):
    rig = recut_rig(tmp_path, now_window() - 9000)
    decide(rig.site, now_window() - 180, small_city(5), recut=True, retire_most=True)
    rig.site = Site.open(rig.site.path)
    with rig:
        ages = [line for line in rig.raw("/metrics")[1].splitlines() if b"window_age_seconds{" in line]
    assert [line.split(b'"')[1] for line in ages] == [b"p3-c1"]


@pytest.mark.parametrize("late_on", [["n1", "n2"], ["n1", "n2", "n3"]])
def test_a_window_that_was_late_on_every_replica_is_not_healthy(tmp_path, monkeypatch, late_on):
    async def waited(self, sound=Protocol.status):
        own = await sound(self)
        return replace(own, cells=[replace(cell, wait_s=16.0 * (own.node in late_on)) for cell in own.cells])

    monkeypatch.setattr(Protocol, "status", waited)
    with Rig(tmp_path / "site") as rig:
        rig.publish(now_window() + 60)
        assert ("on time" in vicinal("status", rig.site.path, code=len(late_on) - 2)) == (len(late_on) == 2)


@pytest.mark.parametrize("heard", [False, True])
def test_a_node_that_a_peer_hears_is_not_down_and_only_then_is_its_link_cut(tmp_path, monkeypatch, heard):
    async def measured(self, sound=Protocol.status):
        cut = [Diagnosis("link_cut", "n3 has not answered", False, "n3")] * (self.node == "n1")
        vitals = Vitals(links=[LinkVitals("n3", heard and not cut)])
        return replace(await sound(self), vitals=vitals, diagnoses=cut)

    monkeypatch.setattr(Protocol, "status", measured)
    with Rig(tmp_path / "site") as rig:
        rig.publish(now_window() + 60)
        rig.stop("n3")
        said = " ".join(vicinal("status", rig.site.path, code=1).split())
        assert (
            ("down:" not in said) == ("running, but" in said) == ("n1: n3 has not answered" in said) == heard
        )


@pytest.mark.parametrize(("heard", "lag_s"), [(True, 0.4), (True, 0.001), (False, 0.4)])
def test_a_node_that_is_too_starved_to_give_its_status_is_named_by_its_peers(
    tmp_path, monkeypatch, heard, lag_s
):
    async def measured(self, sound=Protocol.status):
        return replace(await sound(self), vitals=Vitals(links=[LinkVitals("n3", heard, peer_lag_s=lag_s)]))

    monkeypatch.setattr(Protocol, "status", measured)
    with Rig(tmp_path / "site") as rig:
        rig.publish(now_window() + 60)
        rig.stop("n3")
        said = " ".join(vicinal("status", rig.site.path, code=1).split())
        assert ("n3: its peers say that it is overloaded" in said) == (heard and lag_s > 0.1)


def test_a_warning_names_its_nodes_unless_all_give_it():
    given = {"n1": ["all", "renew its bundle"], "n2": ["all", "renew its bundle"], "n3": ["all"]}
    nodes = [SimpleNamespace(status=SimpleNamespace(node=name, warnings=own)) for name, own in given.items()]
    assert display._warnings(SimpleNamespace(nodes=nodes)) == ["all", "n1, n2: renew its bundle"]
