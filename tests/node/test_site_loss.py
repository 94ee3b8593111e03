"""Every disk of a site is lost, with results that readers have seen and that no gateway can send again."""

import asyncio
import shutil
import time
from collections import defaultdict

import pytest

from tests.node.changing import ChangingTier, exact_throughout, history, now
from tests.node.rejoining import lose_disk, problems
from tests.node.tier import until
from tests.site.cities import vicinal
from vicinal.gateway.service import Gateway
from vicinal.replication.peers import IDLE_S
from vicinal.site.floors import SERIAL_GAP
from vicinal.site.site import Site
from vicinal.storage.files import CellFiles
from vicinal.storage.maintenance.restoration import BLANK

pytestmark = pytest.mark.live


@pytest.mark.parametrize(("nodes", "backed_up"), [(3, True), (3, False), (1, True)])
def test_no_version_is_given_to_a_second_value(tmp_path, request, nodes, backed_up):
    tier = ChangingTier(tmp_path, nodes=nodes, gateways=4)
    request.addfinalizer(tier.close)
    (lost, *kept), names = tier.files, [node.name for node in tier.site.settings.nodes]
    tier.start()
    tier.start_gateways(kept)
    tier.gateways[lost] = gateway = Gateway(tier.files[lost], tmp_path / "lost", listen=False)
    running = asyncio.run_coroutine_threadsafe(gateway.run(), tier._loop)
    tier.ready()
    sensor, other, began = tier.temperature_sensor(lost), tier.temperature_sensor(kept[0]), now() + 1
    exact_throughout(tier.client(), sensor, began, began + 1)
    if backed_up:
        vicinal("backup", *tier.folders("n1"), "--node", "n1", "--out", tmp_path / "backup")
    end = now() + 3
    exact_throughout(tier.client(), sensor, began, end)
    values, versions = defaultdict(set), defaultdict(list)

    def read(name):
        with tier.client(name) as client:
            rows = history(client, sensor, began, end)
        for window, row in rows.items():
            values[window, row["version"]].add((row["status"], row["mean"]))
            versions[window].append(row["version"])
        return end - 1 in rows and rows[end - 1]["status"] != "exact"

    read("n1")
    del tier.gateways[lost]
    running.cancel()
    tier.kill()
    for name in names:
        shutil.rmtree(tier.data(name))
        if backed_up:
            folder, *data = tier.folders(name)
            vicinal("restore", folder, tmp_path / "backup", "--node", name, *data)
    tier.start()
    until(lambda: all(any("vicinal apply" in each for each in tier.problems(name)) for name in names))
    said = vicinal("apply", tier.site.path)
    for name in names:
        until(lambda name=name: read(name))
    assert max(map(len, values.values())) == 1
    assert all(each == sorted(each) for each in versions.values())
    assert "have risen by 1,000,000" in said and len(Site.open(tier.site.path).newest.pool.rebuilds) == 1
    exact_throughout(tier.client(), other, began, end)
    live = now() + 1
    exact_throughout(tier.client(), other, live, live + 1)
    assert history(tier.client(), other, live, live + 1)[live]["version"] < SERIAL_GAP


def restore_all_but(tier, absent, backups):
    names = [node.name for node in tier.site.settings.nodes]
    for name in names:
        vicinal("backup", *tier.folders(name), "--node", name, "--out", backups / name)
    tier.kill()
    for name in names:
        shutil.rmtree(tier.data(name))
        folder, *data = tier.folders(name)
        vicinal("restore", folder, backups / name, "--node", name, *data)
    names.remove(absent)
    tier.start(*names)
    until(lambda: "no answer" not in [problems(tier, name) for name in names])


def test_apply_does_not_pass_while_the_folder_lacks_the_floor(make_tier, tmp_path):
    """A second loss would otherwise give the same versions again."""
    tier = make_tier(gateways=4)
    restore_all_but(tier, "n3", tmp_path / "backups")
    assert "run this command again once n3 can answer" in vicinal("apply", tier.site.path, code=2)
    tier.start("n3")
    until(lambda: problems(tier, "n3") != "no answer")
    vicinal("apply", tier.site.path)
    assert len(Site.open(tier.site.path).newest.pool.rebuilds) == 1


def test_only_nodes_can_change_while_the_folder_lacks_a_floor(make_tier, tmp_path):
    """n4 is no registrar, so edits can be decided without it. A floor may wait for its replacement."""
    tier = make_tier(nodes=4, gateways=12, sensors_max=300)
    restore_all_but(tier, "n4", tmp_path / "backups")
    said = vicinal("apply", tier.site.path, "--replace-after", 77, code=2)
    assert "nothing is changed" in said and "n4 can answer" in said
    assert Site.open(tier.site.path).newest.pool.replace_after_s != 77
    said = vicinal("apply", tier.site.path, "--add-spare", "127.0.0.1:9", code=2)
    assert "the change is made" in said and "n4 can answer" in said
    assert Site.open(tier.site.path).newest.pool.spares == ("n5",)
    tier.start("n4")
    until(lambda: problems(tier, "n4") != "no answer")
    vicinal("apply", tier.site.path, "--replace-after", 77)
    site = Site.open(tier.site.path)
    assert site.newest.pool.replace_after_s == 77
    assert all(site.rebuilt_before(cell.id) for cell in site.newest.cells)


def test_a_node_that_dies_just_after_catching_up_has_lost_nothing(make_tier):
    """So beside a second node's lost disk, it makes no majority that has."""
    tier = make_tier(gateways=4)
    mark = CellFiles(tier.data("n1"), "p1-c1").folder / BLANK
    tier.kill("n3")
    lose_disk(tier, "n1")
    until(mark.exists)
    until(lambda: problems(tier, "n1") != "no answer")
    tier.start("n3")
    with tier.client("n1") as client:
        until_s = time.monotonic() + 90
        while not client.status()["cells"][0]["caught_up"]:
            assert time.monotonic() < until_s
            time.sleep(0.01)
    tier.kill("n1")
    assert not mark.exists()
    lose_disk(tier, "n2")
    tier.start("n1")
    tier.ready()
    time.sleep(2 * IDLE_S)
    assert not [each for name in tier.processes for each in tier.problems(name) if "may be lost" in each]


def test_a_restored_cell_gets_its_floor_though_a_replica_is_given_up(tmp_path, request):
    tier = ChangingTier(tmp_path, nodes=4, gateways=12, sensors_max=300)
    request.addfinalizer(tier.close)
    cell, names = next(each for each in tier.site.newest.cells if "n4" in each.replicas), ["n1", "n2", "n3"]
    lost = next(name for name in tier.files if name in cell.gateways)
    tier.start()
    tier.start_gateways([name for name in tier.files if name != lost])
    tier.gateways[lost] = gateway = Gateway(tier.files[lost], tmp_path / "lost", listen=False)
    running = asyncio.run_coroutine_threadsafe(gateway.run(), tier._loop)
    tier.ready()
    for name in names:
        vicinal("backup", *tier.folders(name), "--node", name, "--out", tmp_path / "backups" / name)
    sensor, window = tier.temperature_sensor(lost), now() + 1
    exact_throughout(tier.client(), sensor, window, window + 1)
    before = history(tier.client(), sensor, window, window + 1)[window]
    del tier.gateways[lost]
    running.cancel()
    tier.kill()
    for name in names:
        shutil.rmtree(tier.data(name))
        folder, *data = tier.folders(name)
        vicinal("restore", folder, tmp_path / "backups" / name, "--node", name, *data)
    tier.start(*names)
    until(lambda: "no answer" not in [problems(tier, name) for name in names])
    vicinal("apply", tier.site.path, "--lost", "n4")
    assert Site.open(tier.site.path).rebuilt_before(cell.id) > window
    until(lambda: history(tier.client("n1"), sensor, window, window + 1))
    after = history(tier.client("n1"), sensor, window, window + 1)[window]
    assert after["status"] != "exact" and after["version"] > SERIAL_GAP > before["version"]


def test_a_restored_cell_gets_its_floor_though_a_spare_takes_a_seat(make_tier, tmp_path):
    tier = make_tier(nodes=4, gateways=4, spares=1, replace_after_s=15)
    restore_all_but(tier, "n3", tmp_path / "backups")

    def has_floor():
        vicinal("apply", tier.site.path, code=None)
        site = Site.open(tier.site.path)
        return all("n4" in cell.replicas and site.rebuilt_before(cell.id) for cell in site.newest.cells)

    until(has_floor, 120)
