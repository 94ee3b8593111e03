"""Real nodes open the files of every earlier release, and answer as it did.

Only released interfaces may be used here, so that no redesign has a reason to edit this test.
The scripts in `released/` say what the fixtures hold.
"""

import itertools
import json
import math
import shutil
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path

import pytest

from tests.formats.running import NODES, Running, key, to_rows, until
from vicinal.gateway.spool import read_spool
from vicinal.gateway.spool.records import UNNAMED_MAGIC

pytestmark = pytest.mark.live
FIXTURE = Path(__file__).parent / "released" / "08ca50a.tar.xz"
RELEASES = ("08ca50a", "f1a5c4b", "d22ccaa", "a3f2484", "1200057", "c7dd648")
RELEASES += ("4dece0a-level-1", "4dece0a", "ec1130d2")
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


def same(old, new):
    """New fields are allowed. Numbers may differ only as two machines' arithmetic does."""
    if isinstance(old, dict):
        return isinstance(new, dict) and all(name in new and same(old[name], new[name]) for name in old)
    if isinstance(old, list):
        return isinstance(new, list) and len(old) == len(new) and all(map(same, old, new))
    if isinstance(old, float):
        return isinstance(new, int | float) and math.isclose(old, new, rel_tol=1e-9, abs_tol=1e-7)
    return old == new


def as_now(old, new):
    """What an old row should be today: an hour's version has the formula's number on top.

    A sum no longer fills in the windows that lack its row, but its bound must still hold the old one.
    """
    start, end = (datetime.fromisoformat(old[name]) for name in ("window_start", "window_end"))
    if end - start < timedelta(hours=1):
        return old
    old = old | {"version": old["version"] % 2**40 + 2**40}
    if (old["stat"], old["status"]) == ("sum", "partial") and new["mean"] < old["mean"] * 0.999:
        assert new["lo"] <= new["mean"] and new["lo"] <= old["lo"] and same(old["hi"], new["hi"]), (old, new)
        return old | {"mean": new["mean"], "lo": new["lo"]}
    return old


def check_results(site, expected, *stages):
    """Windows and hours over HTTP, from each node in turn, and every sensor through `vicinal export`."""

    def check(path, node):
        wanted = {key(row): row for stage in stages for row in to_rows(expected[stage][path])}
        rows = site.exported(expected["end_s"]) if path == "export" else site.rows(path, node)
        assert sorted(map(key, rows)) == sorted(wanted), path
        changed = [(wanted[key(row)], row) for row in rows if not same(as_now(wanted[key(row)], row), row)]
        assert not changed, f"{path}: {len(changed)} rows differ. The first was, and is: {changed[0]}"

    paths = sorted(expected["before"], key=lambda path: path != "export")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(check, paths, itertools.cycle(NODES)))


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


def check_late_readings_count(site, late):
    site.wait_until_exact(late)
    for sensor, start_s, mean in late:
        [row] = site.rows(f"/v1/sensors/{sensor}?stat=avg&at={start_s}")
        assert (row["version"], row["observed"]) == (2, 1)
        assert row["lo"] == row["mean"] == row["hi"] == pytest.approx(mean, abs=0.01)


def resume(site, gateway):
    """A spool of release 0.1.0 names no site, so its upgrade step is to vouch for it."""
    files = (site.site / "data" / "gateways" / gateway).glob("spool/*.spool")
    unnamed = any(path.read_bytes().startswith(UNNAMED_MAGIC) for path in files)
    site.run("gateway", "--id", gateway, "--resume", *["--trust-clock"] * unnamed)
    site.start(gateway)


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
