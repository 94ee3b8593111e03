"""The first node of a site that began with one, while the site grows and afterwards."""

import shutil
import signal
import time

import pytest

from tests.node.changing import exact_throughout, now
from tests.node.rejoining import check_it_counts_again, grow, lose_disk, problems
from tests.node.tier import until
from tests.site.cities import vicinal
from vicinal.gateway import control
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.testing.chaos import fault_shim

pytestmark = pytest.mark.live


@pytest.mark.parametrize("wiped", [False, True], ids=["kept running", "back on its first bundle"])
def test_it_goes_by_its_peers_clocks_once_the_site_has_grown(make_tier, tmp_path, monkeypatch, wiped):
    tier, dial = make_tier(nodes=1), fault_shim.open_dial(tmp_path / "dial")
    fault_shim.write_hook(tmp_path / "hook")

    def restart(how):
        with monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", str(tmp_path / "hook"), prepend=":")
            patch.setenv(fault_shim.VARIABLE, str(tmp_path / "dial"))
            how(tier, "n1")
        tier.ready()

    restart(lambda tier, name: (tier.kill(name), tier.start(name)))
    switch = grow(tier)
    if wiped:
        restart(lose_disk)
    for error_s in (-3600, 3600):
        dial[fault_shim.CLOCK_S] = error_s
        until(lambda error_s=error_s: f"clock is off by {error_s:+}" in problems(tier, "n1"), 20)
        assert tier.post("n1", next(iter(tier.files)), [])[1].now_s == pytest.approx(time.time(), abs=60)
    tier.kill("n2")
    exact_throughout(tier.client("n1"), next(iter(tier.rows)), switch, now() + 3)


def test_it_publishes_after_a_restart_beside_nodes_that_have_no_cell_yet(make_tier):
    tier = make_tier(nodes=1)
    began = now() + 1
    tier.apply(None, *[part for address in loopback_addresses(2) for part in ("--add-node", address)], code=2)
    tier.kill("n1")
    shutil.rmtree(tier.root / "n1")
    tier.start("n1")
    exact_throughout(tier.client("n1"), next(iter(tier.rows)), began, now() + 8)


def test_one_gateway_that_knows_of_the_change_outweighs_all_that_missed_it(make_tier):
    tier = make_tier(nodes=1)
    informed = next(iter(tier.rows.values()))[0]
    others = [tier.root / "gateways" / name for name in tier.gateways if name != informed]
    until(lambda: all(each._core and each._core.spool.acknowledged for each in tier.gateways.values()))
    for folder in others:
        control.hold(folder)
    switch = grow(tier)
    for name in ("n2", "n3"):
        tier.signal(name, signal.SIGSTOP)
    lose_disk(tier, "n1")
    until(lambda: "knows of change 2" in problems(tier, "n1"))
    control.hold(tier.root / "gateways" / informed)
    for folder in others:
        control.resume(folder)
    time.sleep(12)
    assert not tier.published("n1")["p1-c1"]
    assert "knows of change 2" in problems(tier, "n1")

    for name in ("n2", "n3"):
        tier.signal(name, signal.SIGCONT)
    control.resume(tier.root / "gateways" / informed)
    check_it_counts_again(tier, switch)
    assert "p1-c1: data may be lost" in problems(tier, "n1")


def test_on_a_new_disk_it_waits_for_the_operator_and_not_for_gateways_that_knew_the_old_one(make_tier):
    tier = make_tier(nodes=1)
    for gateway in tier.gateways:
        exact_throughout(tier.client("n1"), tier.radio[gateway][0], now() + 1, now() + 2)
    lose_disk(tier, "n1")
    began = now() + 1
    until(lambda: "started on an empty or restored disk" in problems(tier, "n1"))
    time.sleep(6)
    assert not tier.published("n1")["p1-c1"]
    tier.always = ()
    tier.apply()
    exact_throughout(tier.client("n1"), next(iter(tier.rows)), began, now())


def test_the_history_that_it_published_alone_is_handed_over_in_two_steps(make_tier):
    tier = make_tier(nodes=1)
    began, sensor = now() + 1, next(iter(tier.rows))
    exact_throughout(tier.client("n1"), sensor, began, began + 3)
    arguments = [part for address in loopback_addresses(3) for part in ("--add-node", address)]
    tier.apply(None, *arguments, "--retire-node", "n1", code=2)
    tier.start("n2", "n3", "n4")
    tier.ready()
    tier.apply(None, *arguments, "--retire-node", "n1")
    switch = tier.site.plans[1].first_window
    exact_throughout(tier.client("n3"), sensor, switch, switch + 3)
    assert "Keep it running" in vicinal("apply", tier.site.path, "--hand-over", "n1")
    until(
        lambda: "can now be switched off" in vicinal("apply", tier.site.path, "--hand-over", "n1", code=None)
    )
    tier.kill("n1")
    shutil.rmtree(tier.data("n1"))
    until(lambda: set(range(began, switch)) <= tier.published("n4").get("p1-c1", set()))
    until(tier.is_whole)
    tier.kill("n2")
    exact_throughout(tier.client("n4"), sensor, began, now())
