"""Real nodes load a past, archive it, evict it, revise it and hand it to an empty node."""

import math
import shutil
import subprocess
import sys
import time
from contextlib import closing

import pyarrow.parquet as pq
import pytest

from tests.archive.asking import record
from tests.archive.past import configure, sql, vicinal
from tests.node.tier import Tier, status_of, until
from vicinal.client import Client
from vicinal.core.timing import DAY_S, SPAN, time_text
from vicinal.site.site import Site
from vicinal.storage.maintenance.backup import back_up
from vicinal.storage.maintenance.restore import restore
from vicinal.storage.reader import BlockReader

pytestmark = pytest.mark.live
NODES, CELL = ("n1", "n2", "n3"), "p1-c1"
FIELDS = ["window_start", "scope", "id", "kind", "stat", "status", "mean", "lo", "hi", "observed", "version"]


def rows(table):
    return sorted(zip(*(table[name].to_pylist() for name in FIELDS), strict=True))


def exported(site, windows, out):
    span = "--from", time_text(windows.start), "--to", time_text(windows.stop)
    done = vicinal("export", site.path, "--out", out, *span)
    assert done.returncode == 0, done.stderr
    return rows(pq.read_table(out))


def held(site, node, window):
    with closing(BlockReader(site.data_dir(node), CELL)) as blocks:
        return next(iter(blocks.held(window, window + 1)), None)


def is_evicted(site, window, expired=False):
    found = (held(site, node, window) for node in NODES)
    return all(each and not each.local.count and each.evicted.pointer.expired == expired for each in found)


@pytest.fixture
def tier(tmp_path):
    made = Tier(tmp_path / "site", gateways=4)
    yield made
    made.kill()


def test_a_load_that_is_killed_and_run_twice_gives_what_a_replay_does_and_no_alert(tier, tmp_path):
    site, now = tier.site, int(time.time())
    windows = range(now - 260, now - 100)
    recording = record(tmp_path / "past", site.newest.city, windows)
    tier.start()
    for gateway in tier.files:
        tier.deliver("n1", gateway, tier.report(gateway, windows[-1]))
    until(lambda: all(tier.holds(node, gateway, windows[-1]) for node in NODES for gateway in tier.files))
    real = exported(site, windows[-1:], tmp_path / "real.parquet")

    with subprocess.Popen([sys.executable, "-m", "vicinal", "load", site.path, recording]) as first:
        # It runs at a low priority, so on busy cores it takes as long as they make it.
        until(lambda: tier.block("n3", CELL, windows[45]) or first.poll() is not None, math.inf)
        until(lambda: tier.block("n3", CELL, windows[45]))
        first.kill()
    done, again = (vicinal("load", site.path, recording) for _ in range(2))
    assert done.returncode == 0, done.stderr
    assert "Loaded no window.\nLeft out 160 windows" in again.stdout

    out = tmp_path / "replay.parquet"
    assert vicinal("replay", recording, "--out", out, "--window", 1).returncode == 0
    newest = {
        row[:5]: row
        for row in sorted(
            zip(*pq.read_table(out).select(FIELDS).to_pydict().values(), strict=True), key=lambda row: row[-1]
        )
    }
    assert {row[-1] for row in newest.values()} == {1, 2}
    newest |= {row[:5]: row for row in real}
    assert exported(site, windows, tmp_path / "loaded.parquet") == sorted(newest.values())
    with Client.for_site(site.path) as client:
        since = int(time.time())
        until(lambda: tier.block("n1", CELL, since + 12))  # Time for a review of the past.
        told = client.alerts(state="all")
        assert not {each["rule"] for name in ("open", "warnings", "past") for each in told[name]} - {"dark"}


def test_evicted_history_is_read_revised_backed_up_and_handed_to_an_empty_node(tier, tmp_path, minio):
    settings = {"durable": True, "quiet_s": 0.5, "hot_days": 0.001, "window_days": 1.5}
    site = tier.site
    minio.write_keys(site.path)
    firsts = ((int(time.time()) - age_s) // SPAN * SPAN for age_s in (7200, 3 * DAY_S))
    recent, old = (range(first, first + 90) for first in firsts)
    city, out = site.newest.city, tmp_path / "out.parquet"
    tier.start()
    until(lambda: all(tier.has_published(node, CELL, 5) for node in NODES))
    minio.kill()
    site = configure(site, url=minio.url, endpoint=minio.endpoint, **settings)
    until(lambda: vicinal("apply", site.path).returncode == 0)  # Nodes publish before they can decide.
    assert Site.open(site.path).shared.archive == site.settings.archive
    for name, windows in (("recent", recent), ("old", old)):
        done = vicinal("load", site.path, record(tmp_path / name, city, windows))
        assert "Loaded 90 windows" in done.stdout, done.stderr
    with Client.for_site(site.path) as client:
        before, hours = (
            exported(site, recent, out),
            rows(client.sensor_history(city.sensor_ids[-1], old.start, old.stop, step="hour")),
        )
        until(lambda: "nothing is archived" in " ".join(vicinal("status", site.path).stdout.split()))
        assert not any(held(site, node, recent.start).evicted for node in NODES)

        minio.start()
        until(lambda: is_evicted(site, recent.start) and is_evicted(site, old.start, expired=True))
        assert exported(site, recent, out) == before
        folder = f"*/{time_text(old.start).replace('-', '').replace(':', '')}"
        until(lambda: not list(minio.objects.glob(f"spans/{folder}/*.sensors.parquet")))
        assert rows(client.sensor_history(city.sensor_ids[-1], old.start, old.stop, step="hour")) == hours
        longer = record(tmp_path / "longer", city, range(old.start, old.stop + 10))
        assert "Loaded 10 windows" in vicinal("load", site.path, longer).stdout
        until(lambda: all(held(site, node, old.start).evicted.span.count == 100 for node in NODES))
        grown = rows(client.sensor_history(city.sensor_ids[-1], old.start, old.stop, step="hour"))
        assert [row[-1] for row in grown] == [row[-1] + 10 for row in hours]

    back_up(Site.open(site.path), "n2", site.data_dir("n2"), tmp_path / "backup")
    assert not list((tmp_path / "backup").rglob(f"{recent.start // SPAN}.db"))
    gateway, window = city.gateway_ids[city.gateway[-1]], recent[50]
    tier.deliver("n1", gateway, tier.report(gateway, window))
    query = f"FROM windows WHERE id = '{city.sensor_ids[-1]}' AND window_start = '{time_text(window)}'"
    until(lambda: held(site, "n1", window).span.serial(window) == 3 and is_evicted(site, window))
    folder = f"*/{time_text(recent.start).replace('-', '').replace(':', '')}"
    until(lambda: len(list(minio.objects.glob(f"spans/{folder}/*.sensors.parquet"))) == 1)
    assert [(row["status"], row["mean"]) for row in sql(site, query) if row["stat"] != "leq"] == [
        ("exact", "20")
    ] * 2
    revised = exported(site, recent, out)

    for node in ("n2", "n3"):
        tier.kill(node)
        until(
            lambda node=node: (
                shutil.rmtree(site.data_dir(node), ignore_errors=True) or not site.data_dir(node).exists()
            )
        )
        if node == "n2":
            restore(site, node, tmp_path / "backup", site.data_dir(node))
        tier.start(node)
        until(
            lambda node=node: all(
                held(site, node, each) == held(site, "n1", each) for each in (window, old.start)
            )
        )
        url = site.reader_urls()[int(node[1:]) - 1]
        until(lambda url=url: status_of(f"{url}/readyz?rollout=true")[0] == 200)
    assert exported(site, recent, out) == revised != before
