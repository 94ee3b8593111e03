"""The shipped Prometheus rules, run by `promtool` on what a node's `/metrics` says."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.api.rig import START_S, Protocol, Rig
from tests.outages.hubbed import groups_in, hubbed_town  # noqa: F401
from vicinal.core.timing import Timing
from vicinal.schema.upstream import GatewayStatus

RULES = Path(__file__).parents[2] / "deploy/prometheus/rules.yml"
pytestmark = pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus")


def scraped(rig):
    families = text_string_to_metric_families(rig.raw("/metrics")[1].decode())
    return {
        each.name
        + "{"
        + ",".join(f"{name}={json.dumps(text)}" for name, text in each.labels.items())
        + "}": each.value
        for family in families
        for each in family.samples
    }


def assert_firing(tmp_path, series, wanted):
    """After an hour of these values."""
    series = {'up{job="vicinal"}': 1} | series
    query = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "1h",
        "exp_samples": [{"labels": f'{{alertname="Vicinal{name}"}}', "value": 1} for name in wanted],
    }
    test = {
        "interval": "1m",
        "input_series": [{"series": name, "values": f"{value:f}x70"} for name, value in series.items()],
        "promql_expr_test": [query],
    }
    (path := tmp_path / "test.json").write_text(json.dumps({"rule_files": [str(RULES)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)


def reporting(monkeypatch, **changes):
    """Changes these fields of each node's status."""
    status = Protocol.status

    async def changed(self):
        found = await status(self)
        return type(found)(**{name: getattr(found, name) for name in found.__struct_fields__} | changes)

    monkeypatch.setattr(Protocol, "status", changed)


@pytest.mark.parametrize("window_s", [10, 60, 300, 3600])
def test_a_healthy_site_fires_none_until_a_window_is_overdue(tmp_path, monkeypatch, window_s):
    with Rig(tmp_path / "site", timing=Timing(window_s, window_s // 10)) as rig:
        rig.publish(window := START_S // window_s)
        for since_s, wanted in (14, []), (16, ["NotPublishing"]):
            reporting(monkeypatch, now_s=(window + 2) * window_s + since_s)
            assert_firing(tmp_path, scraped(rig), wanted)


def test_a_gateways_problem_fires_one(tmp_path, monkeypatch):
    with Rig(tmp_path / "site") as rig:
        rig.publish(START_S // 10)
        gateway = GatewayStatus("g1", START_S, 0, [], dropped=["readings are out of range"])
        reporting(monkeypatch, now_s=START_S + 11, gateways=[gateway])
        assert_firing(tmp_path, scraped(rig), ["GatewayInTrouble"])


def test_silent_devices_fire_one(tmp_path, monkeypatch, hubbed_town):  # noqa: F811
    for deaf, wanted in ((), []), (groups_in(hubbed_town.rig, "west"), ["DevicesSilent"]):
        hubbed_town.publish(5, deaf=deaf)
        reporting(monkeypatch, now_s=10 * hubbed_town.window + 11)
        series = scraped(hubbed_town.rig)
        assert sum(value for name, value in series.items() if name.startswith("vicinal_devices{")) == 206
        assert_firing(tmp_path, series, wanted)


@pytest.mark.parametrize(
    ("series", "wanted"),
    [
        ({'up{job="vicinal",instance="n2"}': 0}, ["NodeDown"]),
        ({"vicinal_problems": 1}, ["NodeProblem"]),
        ({"vicinal_peer_up": 0}, ["PeerUnheard"]),
        ({"vicinal_hubs_in_trouble": 1}, ["HubInTrouble"]),
        ({"vicinal_moving_cells": 1}, ["MoveUnfinished"]),
        ({"vicinal_wait_seconds": 16}, ["WindowsLate", "WindowWasLate"]),
        ({"vicinal_caught_up": 0, "vicinal_catch_up_remaining_windows": 5}, ["CatchUpStuck"]),
        (
            {'vicinal_majority{instance="n1"}': 0, 'vicinal_majority{instance="n2"}': 1},
            ["ReplicaWithoutMajority"],
        ),
    ],
)
def test_each_other_cause_of_an_unhealthy_status_fires_one(tmp_path, series, wanted):
    assert_firing(tmp_path, series, wanted)
