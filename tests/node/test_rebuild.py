"""Two of a cell's three replicas are destroyed, after they have published what the third never saw."""

import shutil
from contextlib import suppress

import pytest

from tests.archive.asking import record
from tests.archive.past import configure, sql
from tests.node.changing import exact_throughout, history, holders, links, now
from tests.node.tier import Tier, until
from tests.site.cities import vicinal
from vicinal.client import Client
from vicinal.core.timing import SPAN
from vicinal.site.floors import SERIAL_GAP
from vicinal.site.provisioning.port_allocation import loopback_addresses

pytestmark = pytest.mark.live


def test_one_command_rebuilds_the_cell_and_gateways_bring_back_what_the_survivor_missed(make_tier):
    tier = make_tier(gateways=4)
    began, sensor = now() + 1, next(iter(tier.rows))
    exact_throughout(tier.client("n3"), sensor, began, began + 2)
    command = "rebuild", tier.site.path, "--lost", "n1", "--lost", "n2"
    assert "n1 answers, so it is not lost" in vicinal(*command, code=2)
    tier.kill("n3")
    missed = now() + 1
    exact_throughout(tier.client("n1"), sensor, missed, missed + 2)
    tier.kill("n1", "n2")
    for name in ("n1", "n2"):
        shutil.rmtree(tier.data(name))
    tier.start("n3")
    until(lambda: "add others too" in vicinal(*command, code=2))

    command += tuple(word for address in loopback_addresses(2) for word in ("--add-node", address))
    said = vicinal(*command)
    assert "is rebuilt from n3, on n4 and n5" in said and "may be gone" in said
    tier.start("n4", "n5")
    exact_throughout(tier.client("n4"), sensor, began, now() + 2)
    assert (
        min(row["version"] for row in history(tier.client("n5"), sensor, missed, missed + 2).values())
        > SERIAL_GAP
    )
    until(lambda: holders(tier, "n3") == links(tier) == {"n3", "n4", "n5"})
    until(tier.is_whole)
    assert "Nothing to change" in vicinal(*command)
    tier.kill("n3")
    exact_throughout(tier.client("n4"), sensor, began, now() + 2)


def test_no_version_goes_back_in_reads_or_the_archive_when_only_the_archive_has_a_revision(tmp_path, request):
    tier = Tier(tmp_path / "site", nodes=5, spares=2, gateways=4)
    request.addfinalizer(tier.kill)
    site = configure(tier.site, url=str(tmp_path / "archive"), quiet_s=0.5)
    city, first = site.newest.city, (now() - 7200) // SPAN * SPAN
    sensor, gateway = city.sensor_ids[-1], city.gateway_ids[city.gateway[-1]]

    def archived():
        query = f"SELECT version FROM windows WHERE id = '{sensor}' AND stat = 'avg' ORDER BY window_start"
        with suppress(AssertionError):
            return [int(row["version"]) for row in sql(site, query)][:90]

    def served(node):
        with Client(site.reader_urls()[node - 1]) as client:
            return [row["version"] for row in history(client, sensor, first, first + 90).values()]

    tier.start()
    until(lambda: all(tier.has_published(node, "p1-c1", 5) for node in ("n1", "n2", "n3")))
    vicinal("load", site.path, record(tmp_path / "past", city, range(first, first + 90)))
    until(
        lambda: (
            tier.block("n3", "p1-c1", first + 89) and len(found := served(3)) == 90 and archived() == found
        )
    )
    tier.kill("n3")
    tier.deliver("n1", gateway, tier.report(gateway, first + 50))
    before = until(lambda: (found := served(1))[50:51] == [2] and archived() == found and found)
    tier.kill("n1", "n2")
    tier.start("n3")
    command = "rebuild", site.path, "--lost", "n1", "--lost", "n2"
    until(lambda: "is rebuilt from n3" in vicinal(*command, code=None))
    assert min(until(lambda: served(3))) > max(before)
    until(lambda: served(3)[50] == SERIAL_GAP + 2)
    tier.deliver("n3", gateway, tier.report(gateway, first + 51))
    after = until(lambda: tier.holds("n3", gateway, first + 51) and served(3))
    until(lambda: archived() == served(4) == after)
