"""Planned restarts of real nodes."""

from datetime import datetime
from functools import partial

import pytest

from tests.node.changing import exact_throughout, history, now
from tests.node.tier import status_of, until
from tests.site.cities import vicinal
from vicinal.client import IncompleteHistory

pytestmark = pytest.mark.live


def probe(tier, name, path):
    return status_of(tier.site.reader_urls()[int(name[1:]) - 1] + path)


def stop(tier, name):
    tier.processes[name].terminate()
    assert tier.processes[name].wait(60) == 0
    del tier.processes[name]


def test_the_probe_refuses_a_second_stop(make_tier):
    tier = make_tier()
    first, sensor = now() + 1, tier.temperature_sensor(next(iter(tier.files)))
    until(lambda: probe(tier, "n1", "/safe-to-stop")[0] == 200)
    stop(tier, "n1")
    status, reason = probe(tier, "n2", "/safe-to-stop")
    assert status == 503 and "n1 does not answer" in reason
    until(lambda: probe(tier, "n2", "/readyz")[0] == 200)
    printed = vicinal("upgrade", tier.site.path)
    assert "n1: no answer" in printed and printed.count("not safe to stop") == 2
    tier.start("n1")
    until(lambda: probe(tier, "n2", "/safe-to-stop")[0] == 200)
    assert "already at level" in vicinal("upgrade", tier.site.path, "--finish")
    with tier.client() as client:
        exact_throughout(client, sensor, first, now())


def test_history_and_late_data_survive_a_patch_run_with_one_node_dead(make_tier):
    tier = make_tier()
    steady, late = list(tier.files)[:2]
    first = tier.deaf_from[late] = now() + 2
    with tier.client("n2", "n3") as client:
        exact_throughout(client, sensor := tier.temperature_sensor(steady), first, first + 3)
        tier.kill("n1")
        for name in ("n2", "n3"):
            stop(tier, name)
            tier.start(name)
            until(lambda name=name: probe(tier, name, "/readyz")[0] == 200)
            exact_throughout(client, sensor, first, first + 3)
        tier.deliver("n2", late, tier.report(late, first + 1))
        revised = partial(history, client, tier.temperature_sensor(late), first + 1, first + 2)
        until(lambda: [row["status"] for row in revised().values()] == ["exact"])
        across = f"/v1/sensors/{sensor}/history?from={first}"
        until(lambda: "or end by" in probe(tier, "n2", across)[1])
        before = f"/v1/history?scope=sensor&id={sensor}&stat=avg&from={first}&to={first + 3}&partial=true"
        until(lambda: len(client.get(before)["results"]) == 3)
        export = (
            "export",
            tier.site.path,
            "--out",
            tier.root / "rows.csv",
            "--id",
            sensor,
            "--scope",
            "sensor",
        )
        vicinal(*export, "--to", first + 3)
        assert (tier.root / "rows.csv").read_text().count("exact") >= 3
        assert "Left out" in vicinal(*export)
        assert (tier.root / "rows.csv").read_text().count("exact") >= 3
        assert "Left out" not in vicinal(*export, "--from", first, "--to", first + 3)
        with pytest.warns(IncompleteHistory):
            starts = [each.timestamp() for each in client.sensor_history(sensor)["window_start"].to_pylist()]
        gap = client.get("/v1/gaps")["gaps"][-1]
        assert first in starts and max(starts) >= datetime.fromisoformat(gap["end"]).timestamp()
        until(lambda: "periods that end by" in probe(tier, "n2", f"/v1/sensors/{sensor}/rolling")[1])
        tier.start("n1")
        exact_throughout(client, sensor, first, now())
