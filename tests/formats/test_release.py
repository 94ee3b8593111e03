"""Real nodes open the files of every earlier release, and answer as it did.

Only released interfaces may be used here, so that no redesign has a reason to edit this test.
The scripts in `released/` say what the fixtures hold.
"""

import json
import shutil

import pytest

from tests.formats.resuming import FIXTURE, check_late_readings_count, check_results, resume, same
from tests.formats.running import NODES, Running, until
from vicinal.gateway.spool import read_spool

pytestmark = pytest.mark.live
RELEASES = ("08ca50a", "f1a5c4b", "d22ccaa", "a3f2484", "1200057", "c7dd648")
RELEASES += ("4dece0a-level-1", "4dece0a", "ec1130d2", "2aa65bc0")
LASTING = ("type", "id", "rule", "district", "severity", "state", "opened", "closed", "terms")
"""Of an open alert. The rest moves on with each new window."""


@pytest.fixture(params=RELEASES)
def expected(request, tmp_path):
    shutil.unpack_archive(FIXTURE.with_name(f"{request.param}.tar.xz"), tmp_path)
    return json.loads((tmp_path / "expected.json").read_text())


@pytest.fixture
def site(tmp_path, expected):
    with Running(tmp_path, expected["now_s"]) as running:
        yield running


def check_alerts(site, expected):
    old = expected["alerts"]
    for node in NODES:
        new = site.alerts(node)
        found = {record["id"]: record for record in new["open"] + new["past"]}
        for record in old["past"]:
            record.pop("link", None)  # It names a port, and each copy of the site has its own.
            assert same(record, found.get(record["id"])), (record, found.get(record["id"]))
        for alert in old["open"]:
            assert same({name: alert[name] for name in LASTING}, found.get(alert["id"])), (alert, new)
            assert same(alert["steps"][0], found[alert["id"]]["steps"][0]), (alert, new)
    for path, answer in expected["verdicts"].items():
        for corrected in filter(None, (each.get("corrected") for each in answer["verdicts"])):
            if "clear" in corrected:  # It was always false. These fixtures' are far under, and fully heard.
                corrected["clear"] = corrected["verdict"] == "under"
        assert same(answer["verdicts"], site.get(path)["verdicts"]), path


def test_its_nodes_keep_every_result_and_take_up_the_reports_that_waited(site, expected):
    gateway = expected["held"]

    def unsent():
        entries = read_spool(site.site / "data" / "gateways" / gateway)
        return {e.window * 10 for e in entries if e.outcome != "stored" and e.window * 10 < expected["end_s"]}

    assert unsent() == {start_s for _, start_s, _ in expected["spooled"]}
    site.start(*NODES)
    check_late_readings_count(site, expected["waiting"])
    resume(site, gateway)
    check_late_readings_count(site, expected["spooled"])
    until(lambda: not unsent(), "the spool to drain")
    check_alerts(site, expected)
    check_results(site, expected, "before", "after")


def test_its_backup_restores_and_reads_the_same(site, expected):
    shutil.rmtree(site.site / "data")
    for node in NODES:
        site.run("restore", site.root / "backup", "--node", node)
    site.start(*NODES)
    check_alerts(site, expected)
    check_results(site, expected, "before")
