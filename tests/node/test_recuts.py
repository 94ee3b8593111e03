import asyncio
import shutil
import signal
import threading
import time

import msgspec
import pytest

from tests.node.changing import exact_throughout, history, now, sleep_until, without_a_sensor
from tests.node.tier import until
from tests.site.cities import vicinal
from vicinal.admin.apply import apply
from vicinal.admin.client import connected
from vicinal.admin.request import Request
from vicinal.gateway import control
from vicinal.node.cluster.fence_file import write_acceptor
from vicinal.replication.reconfiguration.messages import AcceptorState, Fence
from vicinal.replication.store import FOREVER
from vicinal.site.files import unwrap
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.port_allocation import loopback_addresses

pytestmark = pytest.mark.live


def fenced_at(path):
    return msgspec.msgpack.decode(unwrap(b"VICISEAL", 1, path.read_bytes(), path), type=AcceptorState).fence


@pytest.mark.loaded
def test_sensors_and_gateways_change_while_publishing_goes_on(make_tier):
    tier = make_tier()
    client, began = tier.client(), now() + 1
    first, second, offline, leaving, dark = list(tier.files)[:5]
    retired, moved, kept, gone, silent = map(tier.temperature_sensor, (first, second, offline, leaving, dark))
    rows = {name: list(row) for name, row in tier.rows.items() if row[0] != leaving and name != retired}
    rows[moved][0] = first
    rows["added"], rows["lone"] = [first, *tier.rows[retired][1:]], ["new gateway", *tier.rows[gone][1:]]
    rows["unheard"] = [offline, *tier.rows[kept][1:]]
    del rows[next(name for name in tier.radio[offline] if name != kept)]
    sleep_until(began + 25)
    alerts = tier.warm_alerts()
    tier.watch()
    announced = tier.subscribe(began)
    control.hold(tier.root / "gateways" / offline)

    assert "retire most" in tier.apply(dict(list(rows.items())[:9]), code=2)
    assert "Sensors added" in tier.apply(rows, "--dry-run")
    printed = tier.apply(rows)
    switch = tier.site.plans[1].first_window
    tier.deaf_from[dark] = switch - 1
    assert "Sensors added: 3 (added, lone, unheard)" in printed
    assert f"Gateways retired: 1 ({leaving})" in printed
    assert f"Sensors on another gateway: 1 ({moved})" in printed
    assert "only begins at" in tier.apply(tier.rows, code=2)
    tier.start_gateways(["new gateway"])
    tier.tune(first, [moved, "added"], switch)
    tier.tune("new gateway", ["lone"], switch)
    sleep_until(end := switch + 6)

    for sensor in ("added", "lone"):
        exact_throughout(client, sensor, switch, end)
        assert not history(client, sensor, began, switch)
    for sensor in (retired, gone):
        exact_throughout(client, sensor, began, switch)
        assert not history(client, sensor, switch, end)
    exact_throughout(client, moved, began, end)
    estimate = history(client, silent, switch, switch + 1)[switch]
    assert estimate["status"] not in ("exact", "unknown")
    assert estimate["lo"] < 30 and estimate["hi"] > 20
    assert {alert["id"] for alert in client.alerts()["open"] if alert["rule"] == "warm"} == alerts
    assert tier.refusals == []
    assert tier.seen == sorted(tier.seen)
    tier.check_each_window_has_one_plan(began, end)
    until(lambda: announced >= set(range(began, end)))

    until(lambda: all(tier.workers(name) == ["p2-c1"] for name in tier.processes))
    control.resume(tier.root / "gateways" / offline)
    exact_throughout(client, kept, began, now())
    assert "Nothing to change" in tier.apply(rows)


def test_an_ended_cell_rests_and_wakes_for_a_read(make_tier):
    tier = make_tier()
    began, retired = now() + 2, next(iter(tier.rows))
    tier.apply(without_a_sensor(tier))
    client = tier.client("n2")
    until(lambda: [cell["cell"] for cell in client.status()["cells"]] == ["p2-c1"])
    tier.kill("n3")
    client.transport.timeout_s = 0
    assert client.sensor(retired, at=began + 5, stat="avg")["status"].to_pylist()[0] == "exact"


@pytest.mark.parametrize("fenced", [True, False], ids=["with a fence", "on the gateways' word alone"])
def test_nodes_that_missed_or_forgot_a_change_learn_it(make_tier, fenced):
    tier = make_tier()
    began = now() + 1
    tier.watch()
    tier.signal("n1", signal.SIGSTOP)
    assert "no answer from n1" in tier.apply(without_a_sensor(tier), code=2)
    assert len(tier.site.plans) == 1
    tier.signal("n1", signal.SIGCONT)
    tier.apply(without_a_sensor(tier))
    switch = tier.site.plans[1].first_window
    until(lambda: all((tier.data(name) / "cells" / "p2-c1").exists() for name in tier.processes))
    # The disk of a node that died with its fence, before it heard the outcome. Or one from before that.
    tier.kill("n1")
    shutil.rmtree(tier.data("n1") / "site")
    shutil.rmtree(tier.data("n1") / "cells" / "p2-c1")
    write_acceptor(tier.data("n1"), AcceptorState((1, 0), switch if fenced else FOREVER))
    sleep_until(switch + 3)
    until(lambda: switch + 1 in tier.published("n2")["p2-c1"])

    # The one node that still knows is paused, so the other two have only any fence and the gateways' word.
    tier.kill("n2")
    shutil.rmtree(tier.data("n2"))
    tier.signal("n3", signal.SIGSTOP)
    tier.start("n1", "n2")
    until(lambda: any("knows of change 2" in problem for problem in tier.problems("n2")))
    time.sleep(6)
    tier.signal("n3", signal.SIGCONT)

    tier.check_each_window_has_one_plan(began, now() + 3)
    exact_throughout(tier.client(), list(tier.rows)[1], began, now())
    assert tier.seen == sorted(tier.seen)


def test_a_change_waits_for_a_node_that_is_slow_to_take_its_call(make_tier):
    tier = make_tier()
    tier.signal("n1", signal.SIGSTOP)
    threading.Timer(4, tier.signal, ["n1", signal.SIGCONT]).start()
    apply(tier.site, Request(recut=True), print)
    assert len(tier.site.plans) == 2


def test_no_window_has_two_plans_when_neither_a_node_nor_a_gateway_can_tell(make_tier):
    tier = make_tier()
    began = now() + 1
    tier.signal("n1", signal.SIGSTOP)
    tier.apply(without_a_sensor(tier), code=None)
    for gateway in tier.gateways:
        control.hold(tier.root / "gateways" / gateway)
    sleep_until(now() + 14)
    tier.signal("n1", signal.SIGKILL)
    tier.kill("n1", "n2")
    shutil.rmtree(tier.data("n2"))
    tier.signal("n3", signal.SIGSTOP)
    tier.start("n1", "n2")
    time.sleep(20)
    tier.signal("n3", signal.SIGCONT)
    tier.check_each_window_has_one_plan(began, now() + 3)


def test_an_abandoned_change_is_undone_with_a_node_down(make_tier):
    tier = make_tier()
    began = now() + 1
    tier.kill("n1")

    async def wrap():
        async with connected(tier.site) as line:
            await line.call("n3", Fence((1, 0), now() + 4))

    asyncio.run(wrap())
    tier.check_each_window_has_one_plan(began, now() + 8)
    exact_throughout(tier.client("n2"), next(iter(tier.rows)), began, now())

    # The command dies once the nodes have decided, before it has written anything.
    tier.start("n1")
    tier.ready()
    shutil.copytree(tier.site.path, tier.root / "before")
    rows = tier.rows | {"lone": ["new gateway", *next(iter(tier.rows.values()))[1:]]}
    tier.apply(rows)
    tier.kill("n1")
    shutil.rmtree(tier.site.path)
    shutil.copytree(tier.root / "before", tier.site.path)
    printed = tier.apply(rows)
    assert "Fetched plan 2" in printed and "Nothing to change" in printed
    tier.radio["new gateway"] = ["lone"]
    tier.start_gateways(["new gateway"])
    start = max(tier.site.plans[1].first_window, now() + 2)
    exact_throughout(tier.client("n2"), "lone", start, start + 2)


def test_a_registrar_that_dies_holding_a_fence_stops_nothing(make_tier):
    tier = make_tier()
    began, rows = now() + 1, without_a_sensor(tier)
    written, deadline_s = tier.data("n2") / "site" / "seal", time.monotonic() + 90
    saw_the_fence = threading.Event()

    def kill_the_proposer():
        while time.monotonic() < deadline_s and not (written.exists() and fenced_at(written) < FOREVER):
            time.sleep(0.001)
        if time.monotonic() < deadline_s:
            saw_the_fence.set()
        tier.kill("n1")

    killer = threading.Thread(target=kill_the_proposer)
    killer.start()
    tier.apply(rows, code=None)
    killer.join()
    assert saw_the_fence.is_set()
    printed = tier.apply(rows, code=None)
    assert ("Nothing to change" if len(tier.site.plans) == 2 else "no answer from n1") in printed
    tier.check_each_window_has_one_plan(began, now() + 15)
    tier.start("n1")
    tier.ready()
    tier.apply(rows)
    assert len(tier.site.plans) == 2
    tier.kill("n1")
    tier.check_each_window_has_one_plan(began, end := tier.site.plans[1].first_window + 3)
    exact_throughout(tier.client("n2"), next(iter(rows)), began, end)


def test_a_power_cut_across_the_switch_keeps_alerts_and_windows(make_tier):
    tier = make_tier()
    began, client = now() + 1, tier.client()
    alerts = tier.warm_alerts()
    tier.apply(rows := without_a_sensor(tier))
    switch = tier.site.plans[1].first_window
    tier.kill()
    sleep_until(switch + 8)
    tier.start("n2", "n3")
    until(lambda: tier.published("n2").get("p2-c1"))
    tier.start("n1")
    tier.check_each_window_has_one_plan(began, end := now() + 3)
    exact_throughout(client, next(iter(rows)), began, end)
    assert {alert["id"] for alert in client.alerts()["open"]} == alerts


@pytest.mark.loaded
def test_cells_move_to_new_nodes(make_tier):
    tier = make_tier(gateways=24)
    began, sensor = now() + 1, next(iter(tier.rows))
    arguments = [part for address in loopback_addresses(2) for part in ("--add-node", address)]
    arguments += ["--retire-node", "n1", "--cell-sensors", 700]
    assert "start those nodes" in tier.apply(None, *arguments, code=2)
    assert len(tier.site.plans) == 1
    tier.start("n4", "n5")
    tier.ready()
    alerts = tier.warm_alerts()
    tier.watch()

    assert "Nodes added: 2 (n4, n5)" in tier.apply(None, *arguments)
    plan = tier.site.plans[1]
    assert len(plan.cells) > 1
    assert {name for cell in plan.cells for name in cell.replicas} == {"n2", "n3", "n4", "n5"}
    sleep_until(plan.first_window + 4)
    tier.check_each_window_has_one_plan(began, now())
    assert tier.refusals == []
    assert tier.seen == sorted(tier.seen)
    assert {alert["id"] for alert in tier.client("n5").alerts()["open"]} == alerts
    status = vicinal("status", tier.site.path, code=None)
    assert "n5" in status and "p2-c2" in status
    tier.kill("n1", "n2")
    tier.start("n1")
    exact_throughout(tier.client("n5"), sensor, plan.first_window, now() + 3)

    backup = tier.root / "backup"
    vicinal("backup", *tier.folders("n3"), "--node", "n3", "--out", backup)
    restored = vicinal("restore", tier.root / "n2", backup, "--node", "n2", "--data", tier.root / "restored")
    assert "Cell p2-c1" in restored


def test_a_trial_on_one_node_grows_to_three(make_tier):
    tier = make_tier(nodes=1)
    began = now() + 1
    arguments = [part for address in loopback_addresses(2) for part in ("--add-node", address)]
    assert "start those nodes" in tier.apply(None, *arguments, code=2)
    tier.start("n2", "n3")
    tier.ready()
    tier.apply(None, *arguments)
    switch = tier.site.plans[1].first_window
    exact_throughout(tier.client("n3"), next(iter(tier.rows)), began, switch + 3)
    tier.kill("n1")
    exact_throughout(tier.client("n3"), next(iter(tier.rows)), switch, now() + 3)
    assert "would leave 2 nodes" in tier.apply(None, "--retire-node", "n1", code=2)


def test_credentials_reach_every_node_without_copying(make_tier):
    tier = make_tier()
    gateway = next(iter(tier.files))
    tier.kill("n3")
    printed = vicinal(
        "credentials", "rotate", tier.site.path, "--gateway", gateway, "--overlap-hours", 0, code=1
    )
    assert "In force on n1, n2. It will reach n3" in printed
    token = GatewayFile.load(tier.site.path, gateway).token
    assert [tier.post("n1", gateway, [], token=each)[0] for each in (None, token)] == [401, 200]
    tier.start("n3")
    until(lambda: tier.post("n3", gateway, [], token=token)[0] == 200)
    assert tier.post("n3", gateway, [])[0] == 401
