import shutil
import time
from contextlib import suppress

import pytest

from tests.node.tier import Tier, until
from vicinal.client import Client
from vicinal.core.errors import VicinalError
from vicinal.core.reports.report import Outcome
from vicinal.core.timing import Timing

pytestmark = pytest.mark.live


@pytest.fixture
def make_tier(tmp_path):
    tiers = []

    def make(**options):
        tiers.append(Tier(tmp_path / "site", **options))
        tiers[-1].start()
        return tiers[-1]

    yield make
    for tier in tiers:
        tier.kill()


def last_window():
    return int(time.time()) - 1


def test_an_acknowledged_report_survives_its_node_and_reaches_an_empty_disk(make_tier):
    tier = make_tier()
    gateway, window = next(iter(tier.files)), last_window()
    tier.deliver("n2", gateway, tier.report(gateway, window))
    tier.kill("n2")
    shutil.rmtree(tier.site.data_dir("n2"))
    tier.start("n2")
    for node in ("n1", "n2", "n3"):
        until(lambda node=node: tier.holds(node, gateway, window))


def test_the_age_of_a_block_that_a_new_disk_fetches_is_not_shown_as_a_delay(make_tier):
    def cell_on(node):
        with suppress(VicinalError), Client(f"http://127.0.0.1:{tier.site.node(node).port}") as client:
            [cell] = client.status()["cells"]
            return cell["caught_up"] and cell["newest_window"] and cell

    tier = make_tier(timing=Timing(3600, 3600))
    gateway, window = next(iter(tier.files)), int(time.time() // 3600) - 1
    tier.deliver("n1", gateway, tier.report(gateway, window))
    assert until(lambda: cell_on("n1"))["delay_s"] > 0
    until(lambda: cell_on("n2"))
    tier.kill("n3")
    shutil.rmtree(tier.site.data_dir("n3"))
    tier.start("n3")
    fetched = until(lambda: cell_on("n3"))
    assert fetched["delay_s"] is None or fetched["newest_window"] > window


def test_a_lone_node_acknowledges_nothing_and_missed_windows_are_filled_in(make_tier):
    tier = make_tier()
    gateway, cell = next(iter(tier.files)), tier.site.plans[0].cells[0].id
    tier.deliver("n1", gateway, tier.report(gateway, last_window()))
    first = last_window() + 2  # Windows from before the site first ran are not filled in.
    tier.deliver("n1", gateway, tier.report(gateway, first))
    until(lambda: tier.holds("n1", gateway, first))
    tier.kill("n2", "n3")
    time.sleep(3)
    missed = last_window()
    assert tier.post("n1", gateway, [tier.report(gateway, missed)])[0] == 503
    assert not tier.block("n1", cell, missed)
    tier.start("n2", "n3")
    until(lambda: all(tier.block("n3", cell, window) for window in range(first, missed + 1)))


def test_two_nodes_back_from_a_power_cut_publish_new_windows(make_tier):
    tier = make_tier()
    gateway, cell = next(iter(tier.files)), tier.site.plans[0].cells[0].id
    tier.deliver("n1", gateway, tier.report(gateway, last_window()))
    tier.kill()
    back = last_window()
    tier.start("n2", "n3")
    until(lambda: any(tier.block("n3", cell, window) for window in range(back + 1, last_window())))


def test_a_report_reaches_cells_that_its_node_does_not_hold(make_tier):
    tier = make_tier(nodes=4, gateways=40, sensors_max=600)
    assert len(tier.site.cells_of("n1")) < len(tier.site.plans[0].cells)
    window = last_window()
    for gateway in tier.files:
        tier.deliver("n1", gateway, tier.report(gateway, window))
    for node in ("n1", "n2", "n3", "n4"):
        until(lambda node=node: all(tier.holds(node, gateway, window) for gateway in tier.files))


def test_bad_reports_are_refused_by_name(make_tier):
    tier = make_tier(nodes=1)
    ours, other = list(tier.files)[:2]
    window = last_window()
    good = tier.report(ours, window)
    tier.deliver("n1", ours, good)

    assert tier.post("n1", ours, [good], token="wrong")[0] == 401
    assert tier.post("n1", ours, [good], token=tier.files[other].token)[0] == 403
    assert tier.post("n1", ours, [good] * 65)[0] == 413
    for report, words in [
        (tier.report(other, window), "cannot report for"),
        (tier.report(ours, window - 36 * 86_400), "accepted for 35 days"),
        (b"noise", "not a report"),
    ]:
        status, receipt = tier.post("n1", ours, [report])
        assert (status, receipt.outcomes) == (422, [Outcome.REFUSED])
        assert words in receipt.detail
    for report, skew_s, words in [
        (tier.report(ours, window + 3600), 0, "not closed"),
        (good, -86_400, "clock is off"),
    ]:
        status, receipt = tier.post("n1", ours, [report], skew_s=skew_s)
        assert (status, receipt.outcomes) == (503, [Outcome.RETRY])
        assert words in receipt.detail
    assert "not a report" in tier.post("n1", ours, [b"noise"], skew_s=2.4)[1].detail
