"""Edits to a running site, with real nodes and gateways."""

import csv
import json
import os
import shutil
import signal
from contextlib import suppress

import psutil
import pytest

from tests.node.changing import RULES, city_of, exact_throughout, history, level, now, sleep_until
from tests.node.tier import until
from tests.site.cities import vicinal
from vicinal.core.errors import VicinalError
from vicinal.gateway import control
from vicinal.node.cluster.fence_file import write_acceptor
from vicinal.recording.sensors import write_sensors
from vicinal.replication.reconfiguration.messages import AcceptorState
from vicinal.replication.store import Value, Vote
from vicinal.site.edited_list import EditedList
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.site.site import Site

pytestmark = pytest.mark.live
STORING = {
    "file": "",
    "patch": "sensor_file.PATCH_FROM_SENSORS, sensor_file.PATCH_SHARE_MAX, shrinking.ROWS_MAX = 0, 10, 0",
    "delta": "shrinking.FEW_ROWS = 1000",
}


@pytest.fixture
def tier(make_tier):
    tier = make_tier()
    tier.always = ()
    return tier


def children(tier):
    return {child.pid for each in tier.processes.values() for child in psutil.Process(each.pid).children()}


def open_rules(client):
    return {alert["rule"] for alert in client.alerts()["open"]}


@pytest.mark.loaded
@pytest.mark.parametrize("stored", STORING)
def test_sensors_are_added_moved_and_retired_with_a_node_down_as_it_begins(tier, monkeypatch, stored):
    if setting := STORING[stored]:
        (tier.root / "sitecustomize.py").write_text(
            f"from vicinal.site import sensor_file, shrinking\n{setting}"
        )
        monkeypatch.setenv("PYTHONPATH", str(tier.root), prepend=os.pathsep)
    client, began = tier.client(), now() + 1
    first, second, offline, leaving = list(tier.files)[:4]
    retired, moved, kept, gone = map(tier.temperature_sensor, (first, second, offline, leaving))
    rows = {name: list(row) for name, row in tier.rows.items() if row[0] != leaving and name != retired}
    rows[moved][0] = first
    rows["added"] = [first, "new district", *tier.rows[retired][2:]]
    rows["lone"] = ["new gateway", *tier.rows[gone][1:]]
    rows["unheard"] = [offline, *tier.rows[kept][1:]]
    sleep_until(began + 12)
    alerts = until(lambda: {alert["id"] for alert in client.alerts()["open"] if alert["rule"] == "warm"})
    announced = tier.subscribe(began)
    control.hold(tier.root / "gateways" / offline)
    processes = children(tier)

    assert "This is an edit" in tier.apply(rows, "--dry-run")
    assert "applies from" in tier.apply(rows)
    assert (tier.site.newest.sensor_file.stored.base is not None) == (stored == "patch")
    assert isinstance(tier.site.newest.sensor_file, EditedList) == (stored == "delta")
    processes -= {child.pid for child in psutil.Process(tier.processes["n1"].pid).children()}
    tier.kill("n1")
    tier.watch()
    assert "no answer from n1" in " ".join(tier.apply(tier.rows, code=2).split())
    switch = tier.site.newest.first_window
    tier.start_gateways(["new gateway"])
    tier.tune(first, [moved, "added"], switch)
    tier.tune("new gateway", ["lone"], switch)
    sleep_until(end := switch + 6)
    assert (len(tier.site.plans), children(tier)) == (1, processes)

    control.resume(tier.root / "gateways" / offline)
    tier.start("n1")
    tier.ready()
    for node in tier.processes:
        reader = tier.client(node)
        for sensor in ("added", "lone"):
            exact_throughout(reader, sensor, switch, end)
            assert not history(reader, sensor, began, switch)
        for sensor in (retired, gone):
            exact_throughout(reader, sensor, began, switch)
            assert not history(reader, sensor, switch, end)
            assert reader.sensor(sensor, stat="avg")["window_start"][0].as_py().timestamp() == switch - 1
        for sensor in (moved, kept):
            exact_throughout(reader, sensor, began, end)
    until(lambda: client.district("new district", stat="avg")["status"].to_pylist() == ["exact"])
    staying = {row[1] for row in rows.values() if row[2] == 0}
    assert {a["id"] for a in client.alerts()["open"] if a["rule"] == "warm"} >= {
        a["id"] for a in client.alerts()["open"] if a["id"] in alerts and a["district"] in staying
    }
    assert alerts & {alert["id"] for alert in client.alerts()["open"]}
    assert (tier.refusals, tier.seen) == ([], sorted(tier.seen))
    until(lambda: announced >= set(range(began, end)))
    assert "Nothing to change" in tier.apply(rows)

    vicinal("export", tier.site.path, "--out", tier.root / "all.csv", "--from", began, "--to", end)
    with (tier.root / "all.csv").open() as file:
        exported = [row for row in csv.DictReader(file) if (row["scope"], row["stat"]) == ("sensor", "avg")]
    for sensor, windows in [
        (retired, range(began, switch)),
        ("added", range(switch, end)),
        (kept, range(began, end)),
    ]:
        means = [float(row["mean"]) for row in exported if row["id"] == sensor]
        assert means == pytest.approx([level(sensor, window) for window in windows], 1e-4)


@pytest.mark.loaded
def test_in_several_cells_a_sensor_keeps_its_row_when_a_gateway_of_another_cell_takes_it(make_tier):
    tier = make_tier(gateways=24, sensors_max=700)
    tier.always, client, began = (), tier.client(), now() + 1
    ours, theirs = tier.site.newest.cells[:2]
    taker = next(name for name in theirs.gateways if name not in ours.gateways)
    sensor = next(name for name, row in tier.rows.items() if row[1] in ours.districts)
    giver = tier.rows[sensor][0]
    control.hold(tier.root / "gateways" / giver)
    assert "This is an edit" in tier.apply(tier.rows | {sensor: [taker, *tier.rows[sensor][1:]]})
    switch = tier.site.newest.first_window
    sleep_until(switch + 3)
    tier.radio[taker] = [*tier.radio[taker], sensor]
    sleep_until(now() + 2)
    tier.radio[giver] = [name for name in tier.radio[giver] if name != sensor]
    sleep_until(now() + 2)
    control.resume(tier.root / "gateways" / giver)
    exact_throughout(client, sensor, began, now())
    rows = client.window(switch + 4, scope="sensor", stat="avg").to_pylist()
    assert sorted(row["id"] for row in rows) == sorted(tier.rows)

    crossing = tier.rows | {sensor: [taker, theirs.districts[0], *tier.rows[sensor][2:]]}
    assert "recut, because sensor" in tier.apply(crossing, "--dry-run")


def test_rules_and_settings_change_with_no_restart(tier):
    client = tier.client()
    until(lambda: open_rules(client) == {"warm"})
    processes = children(tier)
    (tier.site.path / "alerts.toml").write_text(RULES.replace("warm", "mild"))
    settings = tier.site.path / "site.toml"
    settings.write_text(settings.read_text().replace("lateness_days = 35", "lateness_days = 1"))
    printed = vicinal("apply", tier.site.path)
    assert "Rules added: 1 (mild)" in printed and "lateness_days: 1, in place of 35" in printed
    until(lambda: open_rules(client) == {"mild"})
    gateway = next(iter(tier.files))
    assert "accepted for 1 days" in tier.post("n2", gateway, [tier.report(gateway, now() - 90_000)])[1].detail
    assert children(tier) == processes


def test_a_mute_is_listed_and_marks_its_sensor_until_it_is_removed(tier):
    client, sensor = tier.client(), next(iter(tier.rows))

    def suspect():
        return client.sensor(sensor, stat="avg")["suspect"][0].as_py()

    assert "has no sensor" in vicinal(
        "mute", "add", tier.site.path, "--sensor", "?", "--hours", 1, "--reason", "x", code=2
    )
    vicinal(
        "mute", "add", tier.site.path, "--sensor", sensor, "--hours", 1, "--reason", "spider in the inlet"
    )
    assert "spider in the inlet" in vicinal("mute", "list", tier.site.path)
    until(suspect)
    assert "Nothing to change" in vicinal("apply", tier.site.path)
    vicinal("mute", "remove", tier.site.path, "--sensor", sensor)
    assert "Nothing is muted" in vicinal("mute", "list", tier.site.path)
    until(lambda: not suspect())


def test_a_gain_and_offset_apply_from_their_date_and_can_be_undone(tier):
    client, began, sensor = tier.client(), now() + 1, tier.temperature_sensor(next(iter(tier.files)))
    date, end = began + 20, began + 23
    write_sensors(city_of(tier.rows), path := tier.root / "list.csv")
    header, *lines = path.read_text().splitlines()
    lines = [line + (f",0.5,2,{date}" if line.startswith(f"{sensor},") else ",,,") for line in lines]
    path.write_text("\n".join([f"{header},gain,offset,calibrated_from", *lines]))
    assert "Gains and offsets added: 1" in vicinal("apply", tier.site.path, "--sensors", path)
    exact_throughout(client, sensor, began, date)

    def calibrated():
        found = history(client, sensor, date, end)
        return [row["status"] for row in found.values()] == ["exact"] * 3 and found

    rows = until(calibrated)
    read = [level(sensor, window) for window in range(began, end)]
    assert [row["mean"] for row in rows.values()] == pytest.approx([v / 2 + 2 for v in read[-3:]], 1e-4)
    asked = {"from": began, "to": end, "stat": "avg", "raw": "true"}
    raw = client.get(f"/v1/sensors/{sensor}/history", **asked)["results"]
    assert [row["mean"] for row in raw] == pytest.approx(read, 1e-4)
    for only in ([], ["--id", sensor]):  # A few ids come as history, and the rest as blocks.
        span = ["--from", began, "--to", end, "--stat", "avg", *only]
        vicinal("export", tier.site.path, "--out", tier.root / "raw.csv", "--raw", *span)
        with (tier.root / "raw.csv").open() as file:
            means = [float(row["mean"]) for row in csv.DictReader(file) if row["id"] == sensor]
        assert means == pytest.approx(read, 1e-4)


@pytest.mark.loaded
def test_two_nodes_publish_after_a_blackout_although_only_the_third_has_the_edit(tier):
    began, kept = now() + 1, tier.temperature_sensor(list(tier.files)[-1])
    for node in ("n2", "n3"):
        shutil.copytree(tier.data(node) / "site", tier.root / f"{node}-before")
    tier.apply(dict(list(tier.rows.items())[1:]))
    until(lambda: all((tier.root / "gateways" / name / "plan.json").exists() for name in tier.gateways))
    tier.kill()
    for node in ("n2", "n3"):
        shutil.rmtree(tier.data(node) / "site")
        shutil.copytree(tier.root / f"{node}-before", tier.data(node) / "site")
    # No blackout can take the vote that n1 needed. Without it two disks are lost, and they must stop.
    vote = Vote(0, 0, (1, "n1"), (1, "n1"), Value(0, 0, b"", b"", tier.site.newest.packed()))
    write_acceptor(tier.data("n2"), AcceptorState((1, 0), vote=vote))
    sleep_until(tier.site.newest.first_window + 2)
    tier.start("n2", "n3")
    until(lambda: history(tier.client("n2"), kept, now() - 3, now()), 30)
    tier.start("n1")
    for sensor in (kept, list(tier.rows)[1]):
        exact_throughout(tier.client("n3"), sensor, began, now())


def test_a_typo_in_the_files_stops_no_child_and_shows_in_status(tier):
    client = tier.client("n2")
    tier.warm_alerts()
    for name in ("site.toml", "alerts.toml"):
        (tier.root / "n2" / name).write_text("[[rules")
    for child in psutil.Process(tier.processes["n2"].pid).children():
        child.send_signal(signal.SIGKILL)
    tier.kill("n1")
    exact_throughout(client, next(iter(tier.rows)), start := now() + 3, start + 3)
    assert open_rules(client) == {"warm"}
    until(lambda: "site.toml" in json.dumps(client.status()["problems"]))


def test_a_node_that_started_with_other_rules_takes_up_its_peers_and_says_so(tier):
    tier.warm_alerts()
    tier.kill("n3")
    shutil.rmtree(tier.data("n3"))
    (tier.root / "n3" / "alerts.toml").write_text("")
    tier.start("n3")

    def has_started_again():
        with suppress(VicinalError), tier.client("n3") as client:
            return "are not those in force" in " ".join(client.status()["warnings"])

    until(has_started_again)
    tier.ready()
    assert {rule.name for rule in Site.open(tier.root / "n3", tier.data("n3")).shared.rules} > {"warm"}
    tier.kill("n1")
    exact_throughout(tier.client("n3"), next(iter(tier.rows)), start := now() + 1, start + 3)
    assert open_rules(tier.client("n3")) == {"warm"}


def test_a_retired_node_hands_its_history_over(tier):
    began, sensor = now() + 1, next(iter(tier.rows))
    assert "first run" in vicinal("apply", tier.site.path, "--hand-over", "n1", code=2)
    tier.apply(None, "--add-node", *loopback_addresses(1), "--retire-node", "n1")
    sleep_until((switch := tier.site.newest.first_window) + 3)
    said = vicinal("apply", tier.site.path, "--hand-over", "n1")
    assert "wait for n4 to run" in said and "switched off" not in said and "no longer needed" not in said
    tier.start("n4")
    tier.ready()
    until(
        lambda: (
            "n1 can now be switched off" in vicinal("apply", tier.site.path, "--hand-over", "n1", code=None)
        )
    )
    tier.kill("n1")
    shutil.rmtree(tier.data("n1"))
    until(lambda: set(range(began, switch)) <= tier.published("n4").get("p1-c1", set()))
    until(tier.is_whole)
    tier.kill("n2")
    exact_throughout(tier.client("n4"), sensor, began, now())
    assert "Nothing to change" in vicinal("apply", tier.site.path, "--hand-over", "n1")
