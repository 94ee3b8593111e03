"""A node returns on an empty disk, with a bundle that is older than its peers or their certificates."""

import shutil
import signal
import time

import pytest

from tests.node.changing import now, sleep_until
from tests.node.rejoining import check_it_counts_again, grow, lose_disk, problems
from tests.node.tier import until
from tests.site.cities import vicinal
from vicinal.core.errors import VicinalError
from vicinal.gateway import control

pytestmark = pytest.mark.live


def replace_certificate(tier, name):
    vicinal("credentials", "rotate", tier.site.path, "--node", name, "--overlap-hours", 0)
    tier.kill(name)
    shutil.move(tier.root / name, tier.root / f"{name}-revoked")
    tier.start(name)
    tier.ready()


def test_a_node_rejoins_peers_whose_certificates_are_all_new(make_tier):
    tier = make_tier()
    began = now() + 1
    for name in ("n2", "n3"):
        replace_certificate(tier, name)
    lose_disk(tier, "n1")
    check_it_counts_again(tier, began)


def test_a_revoked_node_stays_out_and_both_sides_say_why(make_tier):
    tier = make_tier()
    vicinal("credentials", "revoke", tier.site.path, "--node", "n3")
    until(lambda: "the certificate of n3 is revoked" in problems(tier, "n1"))
    lose_disk(tier, "n3")
    until(lambda: "n1 does not accept this node's certificate" in problems(tier, "n3"))
    said = vicinal("status", tier.site.path, code=1)
    assert "does not accept this node's certificate" in " ".join(said.split())
    assert not any(tier.published("n3").values())

    vicinal("credentials", "rotate", tier.site.path, "--node", "n3")
    shutil.copy(tier.site.path / "nodes" / "n3.pem", tier.root / "n3" / "nodes")
    tier.ready()
    until(lambda: all("renew its bundle" in problems(tier, name) for name in ("n1", "n3")))
    for name in ("n1", "n2", "n3"):
        shutil.copy(tier.site.path / "credentials.json", tier.root / name)
    until(lambda: not problems(tier, "n1") and not problems(tier, "n3"))


def test_a_node_that_began_alone_learns_of_the_others(make_tier):
    tier = make_tier(nodes=1)
    switch = grow(tier)
    tier.watch()
    lose_disk(tier, "n1")
    check_it_counts_again(tier, switch)
    assert tier.seen == sorted(tier.seen)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_node_that_began_alone_publishes_nothing_while_nobody_can_tell_it(make_tier, disk):
    tier = make_tier(nodes=1)
    tier.kill("n1")
    shutil.copytree(tier.data("n1"), tier.root / "old")
    tier.start("n1")
    tier.ready()
    switch = grow(tier)
    for gateway in tier.gateways:
        control.hold(tier.root / "gateways" / gateway)
    sleep_until(now() + 3)
    for name in ("n2", "n3"):
        tier.signal(name, signal.SIGSTOP)
    tier.kill("n1")
    shutil.rmtree(tier.data("n1"))
    if disk == "old":
        shutil.move(tier.root / "old", tier.data("n1"))
    tier.start("n1")
    until(lambda: problems(tier, "n1") != "no answer")
    time.sleep(10)
    assert not [window for window in tier.published("n1")["p1-c1"] if window >= switch]
    assert "until a gateway" in problems(tier, "n1")
    with tier.client("n1") as client, pytest.raises(VicinalError, match="until a gateway"):
        client.transport.timeout_s = 0
        client.get("/v1/districts")

    for name in ("n2", "n3"):
        tier.signal(name, signal.SIGCONT)
    tier.ready()
    for gateway in tier.gateways:
        control.resume(tier.root / "gateways" / gateway)
    check_it_counts_again(tier, switch)
