"""What a node keeps on disk about time, and what it makes of those files when it starts."""

import asyncio
import time
from contextlib import closing

import msgspec
import pytest

from tests.site.cities import grid_city
from tests.storage.using import use
from vicinal.admin.clocks import header_of
from vicinal.core.settings.configuration import TimeEntry
from vicinal.core.timing import FOREVER, time_text
from vicinal.node.timekeeper import Restart, Timekeeper
from vicinal.replication.pack import packed
from vicinal.replication.store import StoredReport, Value
from vicinal.replication.timeline import Retraction, Stretch, Timeline
from vicinal.site import paths
from vicinal.site.files import wrap
from vicinal.site.plan import Contents, read_configurations, write_configuration
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site
from vicinal.storage.datadir import claim
from vicinal.storage.disk import Disk
from vicinal.storage.files import CellFiles
from vicinal.storage.maintenance.backup import back_up
from vicinal.storage.maintenance.restore import restore
from vicinal.storage.reader import BlockReader

CELL = "p1-c1"


@pytest.fixture
def site(tmp_path):
    return create_site(tmp_path / "site", grid_city(4), ["127.0.0.1:8400"])


def start(site, folder, timeline=None):
    """Starts a lone node whose gateways have the same time."""
    keeper = Timekeeper(site, "n1", folder, list)
    keeper.clock.timeline = timeline or keeper.clock.timeline
    for gateway in ("g", "h"):
        keeper.clock.hear_gateway(gateway, time.time(), time.monotonic(), False)
    return keeper


def publish(folder, *windows, serial=1):
    with closing(Disk(CellFiles(folder, CELL))) as disk:
        disk.commit([Value(window, serial, b"", b"", b"") for window in windows])


def serials(folder):
    with closing(BlockReader(folder, CELL)) as reader:
        return reader.serials(0, FOREVER)


def record(site, entry):
    write_configuration(site.path, header_of(site, entry), Contents())
    site.extend(read_configurations(site.path))


@pytest.mark.parametrize("running", [False, True])
@pytest.mark.parametrize("loses_the_file", [False, True])
def test_a_retraction_in_the_chain_takes_out_only_what_it_voids(site, tmp_path, running, loses_the_file):
    publish(tmp_path, 9, 10, 19, 20)
    keeper = start(site, tmp_path)
    record(site, TimeEntry(time.time(), 0, (10, 20), 2000))
    if running:
        keeper.take_up()
        assert keeper.clock.vouched_s(time.monotonic()) is None
        with pytest.raises(Restart):
            asyncio.run(asyncio.wait_for(keeper.run(), 10))
    keeper = start(site, tmp_path)
    assert serials(tmp_path) == {9: 1, 20: 1} and keeper.clock.vouched_s(time.monotonic())
    assert keeper.clock.timeline.void_serials(10) == 2000 and "retracted" in keeper.warnings()[0]
    publish(tmp_path, 10, serial=2001)
    if loses_the_file:
        (tmp_path / "timeline").unlink()
    assert not start(site, tmp_path).clock.restart_due and serials(tmp_path) == {9: 1, 10: 2001, 20: 1}


def test_a_backup_across_a_retraction_brings_nothing_of_it_back(site, tmp_path):
    def retracting(spans, _):
        """The reports are copied by now."""
        learned = data / paths.LEARNED
        write_configuration(learned, header_of(site, TimeEntry(time.time(), 0, (10, 20), 2000)), Contents())
        start(Site.open(site.path, data), data)
        return spans

    claim(data := tmp_path / "data", site.id, "n1").close()
    publish(data, 9, 10)
    use(data, lambda store: store.add_reports(packed([StoredReport.of(11, b"misdated")])))
    back_up(Site.open(site.path, data), "n1", data, tmp_path / "backup", progress=retracting)
    restore(site, "n1", tmp_path / "backup", restored := tmp_path / "restored")
    start(Site.open(site.path, restored), restored)
    assert serials(restored) == {9: 1} and not BlockReader(restored, CELL).reports(11)


def test_windows_that_a_torn_backup_calls_retracted_are_taken_out(site, tmp_path):
    record(site, TimeEntry(time.time(), 0, (10, 20), 2000))
    start(site, tmp_path)
    publish(tmp_path, 9, 10)
    start(site, tmp_path)
    assert serials(tmp_path) == {9: 1}


@pytest.mark.parametrize("restarted", [False, True])
def test_status_names_the_period_that_a_leap_at_a_boot_dated(site, tmp_path, monkeypatch, restarted):
    """All clocks came back 150 s ahead after a power cut of 200 s, and were set 400 s later."""
    now_s, wall_s = int(time.time()), time.time
    timeline = Timeline((Stretch(now_s - 9000, now_s - 600), Stretch(now_s - 250, now_s + 150)))
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: wall_s() + 150 * (not restarted))
        keeper = start(site, tmp_path, timeline)

    async def problems():
        return keeper.problems()

    (problem,) = asyncio.run(problems())
    assert "`vicinal time accept`" in problem and "s too late" in problem
    assert any(f"results from {time_text(now_s - 450 - s)} to " in problem for s in range(10))
    assert ("nothing is published" in problem) == restarted


LATER = [10, 20, 2000, 700, 90, False, 0, [], 9000]
STORED = {
    1: ([[[5, 900]], [[1, 9, 1000]]], [Retraction(1, 9, 1000)]),
    2: (
        [[[5, 900, 0, True, 60]], [[1, 9, 1000, 20, 90, True, 0, ["c"]]], 3, 1000],
        [Retraction(1, 9, 1000, 20, 90, True, 0, ("c",))],
    ),
    3: ([[[5, 900, 0, True, 60, 8]], [[1, 9, 1000], LATER], 3, 1000], [Retraction(1, 9, 1000)]),
}


@pytest.mark.parametrize("format_", STORED)
def test_an_earlier_timeline_is_read_with_the_retractions_that_a_majority_had(site, tmp_path, format_):
    stored, standing = STORED[format_]
    body = msgspec.msgpack.encode({"site": site.id, "timeline": stored, "applied": []})
    (tmp_path / "timeline").write_bytes(wrap(b"VICITIME", format_, body))
    publish(tmp_path, 5, 15)
    for _ in range(2):
        timeline = Timekeeper(site, "n1", tmp_path, list).clock.timeline
        assert timeline == Timeline((Stretch(5, 900),), tuple(standing)) and serials(tmp_path) == {15: 1}


@pytest.mark.parametrize(("published_s", "end_s"), [(990, 1000), (1040, 1040), (9000, 1000)])
def test_a_start_adds_what_was_published_since_the_timeline_was_saved(tmp_path, published_s, end_s):
    site = create_site(tmp_path / "site", grid_city(4), ["127.0.0.1:8400"])
    keeper = Timekeeper(site, "n1", tmp_path, list)
    keeper.clock.timeline = Timeline((Stretch(0, 1000),))
    keeper._save(())
    with closing(Disk(CellFiles(tmp_path, "p1-c1"))) as disk:
        disk.commit([Value(published_s // 10 - 1, 1, b"", b"", b"")])
    assert Timekeeper(site, "n1", tmp_path, list).clock.timeline.stretches == (Stretch(0, end_s),)


@pytest.mark.parametrize("fate", ["never kept", "damaged", "lost beside a peer"])
def test_a_shutdown_counts_as_run_only_on_a_site_that_never_kept_a_timeline(site, tmp_path, fate):
    now_s = int(time.time())
    publish(tmp_path, site.timing.window_at(now_s - 9000), site.timing.window_at(now_s - 100))
    if fate == "damaged":
        (tmp_path / "timeline").write_bytes(wrap(b"VICITIME", 4, b"sound")[:-1] + b"?")
    theirs = Timeline((Stretch(now_s - 9000, now_s - 8990), Stretch(now_s - 110, now_s)))
    keeper = start(site, tmp_path, theirs if fate == "lost beside a peer" else None)
    keeper._record_earlier_runs(now_s)
    counted = any(each.start_s < now_s - 5000 < each.end_s for each in keeper.clock.timeline.stretches)
    assert counted == (fate == "never kept") and ("was damaged" in str(keeper.warnings())) == (
        fate == "damaged"
    )
