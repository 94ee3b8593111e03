"""History that is loaded in several runs, or by one that was killed, ends as if loaded at once."""

import asyncio
from itertools import pairwise
from types import SimpleNamespace

import pytest

from tests.archive.asking import answers
from tests.archive.lone import Lone, block, queried
from tests.archive.past import MIDNIGHT_S, Past
from tests.site.cities import grid_city
from vicinal.admin.loading import Ledger, Sender
from vicinal.archive.archiver import Horizons
from vicinal.archive.manifest import SCOPES
from vicinal.core.timing import SPAN, Timing, time_text
from vicinal.node import loading
from vicinal.node.messages.loading import Loaded, Outcome
from vicinal.recording.folder import Recording
from vicinal.replay import past as replay
from vicinal.replication.store import REVISION_TO_LOAD, awaits_revision
from vicinal.site.provisioning.create import create_site

W = Timing().window_at(MIDNIGHT_S)
NOW = W + 3 * SPAN
HOURS = "FROM hours ORDER BY ALL"


def expiring(past):
    lone = Lone(past, "n1", NOW + 1).commit([block(NOW)]).archive(1)
    lone.horizons = Horizons(NOW, NOW, NOW)
    return lone


def offer(lone, value, expires=True):
    return lone.past.run(loading._offer(lone.replica, value, 0, lambda _: expires))


def record(folder, city, times_s, outages=""):
    folder.mkdir()
    kinds = ("temperature", "pm25", "noise")
    rows = [
        f"{name},{city.gateway_ids[city.gateway[at]]},d,{kinds[city.kind[at]]},{city.lat[at]},{city.lon[at]}"
        for at, name in enumerate(city.sensor_ids)
    ]
    (folder / "sensors.csv").write_text("\n".join(["sensor_id,gateway_id,district_id,kind,lat,lon", *rows]))
    readings = (f"{time_text(at_s)},{name},35" for at_s in times_s for name in city.sensor_ids)
    (folder / "readings.csv").write_text("\n".join(["time,sensor_id,value", *readings]))
    (folder / "outages.csv").write_text(f"target,id,start,end,late\n{outages}")
    return Recording.open(folder)


def test_a_block_says_whether_its_own_cell_is_owed_late_readings(tmp_path):
    site = create_site(tmp_path / "site", city := grid_city(16), sensors_max=len(city) // 2)
    outage = f"gateway,{city.gateway_ids[0]},{time_text(MIDNIGHT_S + 15)},{time_text(MIDNIGHT_S + 35)},true"
    recording = record(tmp_path / "past", city, range(MIDNIGHT_S, MIDNIGHT_S + 50), outage)
    blocks = list(replay.Past(site, recording, range(W, W + 5)))
    revised = {(cell, each.window, each.serial - 1) for cell, each in blocks if each.serial > 1}
    assert {
        (cell, each.window, each.serial) for cell, each in blocks if awaits_revision(each.used)
    } == revised
    assert revised and len(site.newest.cells) > 1


def test_a_span_keeps_its_windows_until_a_killed_load_has_brought_its_late_readings(tmp_path):
    with Past(tmp_path, 1) as past:
        lone, used = expiring(past), REVISION_TO_LOAD + b".."
        lone.commit([block(W + 1, used=used), block(W + SPAN - 1)]).archive(3)
        assert not lone.store.pointers[W // SPAN].expired
        assert offer(lone, block(W + 2)) is Outcome.LOADED
        lone.commit([block(W + 1, 2, used + b"the last")]).archive(3)
        assert lone.store.pointers[W // SPAN].expired


def test_late_readings_that_are_left_out_are_named():
    ledger = Ledger(Timing())
    ledger.note(Outcome.PUBLISHED, range(W, W + 9))
    ledger.note_unrevised(W + 1)
    assert list(ledger.lines())[-1].startswith("Left out the late readings of 1 windows between")


def test_recordings_that_share_a_span_give_its_hours_though_it_expired_between_them(tmp_path):
    found = []
    first, others = (
        range(W + SPAN + 100, W + SPAN + 130),
        [*range(W + SPAN, W + SPAN + 100), W + 2 * SPAN - 1],
    )
    gaps = [first.start + 9, first.start + 20, first.stop, first.stop + 90]
    for expires in (False, True):
        with Past(tmp_path / str(expires), 1) as past:
            lone = expiring(past).commit(block(w) for w in first if w not in gaps).archive(3 * expires)
            assert {offer(lone, block(window)) for window in others} == {Outcome.LOADED}
            lone.archive(3 * expires)
            assert {offer(lone, block(window)) for window in gaps} == {Outcome.LOADED}
            assert offer(lone, block(gaps[0], 2, b"12345678" * 2, shift=20)) is Outcome.LOADED
            assert offer(lone.archive(3), block(first.start, 2, b"12345678" * 2)) is Outcome.DELETED
            assert lone.store.pointers[first.start // SPAN].expired and not lone.store.has_blocks(
                first.start // SPAN
            )
            newest = past.jobs().archive.in_any_store(past.cell, first.start // SPAN)[0]
            pieces = [piece for part in newest.all_tallies(SCOPES[0]).parts for piece in part.pieces]
            assert all(one.last < later.first for one, later in pairwise(pieces))
            for peer in ("n2", "n3"):
                past.run(past.stores[peer, past.cell].adopt([past.run(lone.store.stub(first.start // SPAN))]))
                past.run(past.commit(past.cell, [block(NOW)], [peer]))
            found.append(
                (queried(past.site, HOURS), answers(past, ["step=hour", "step=hour&tz=Asia/Kolkata"]))
            )
    assert found[0] == found[1] and found[0][0]


def test_an_expired_span_takes_windows_only_while_they_would_expire_and_then_sums_them_anyway(tmp_path):
    with Past(tmp_path, 1) as past:
        lone = expiring(past).archive(3)
        assert offer(lone, block(W + 1), expires=False) is Outcome.DELETED
        assert offer(lone, block(W + 1)) is Outcome.LOADED
        lone.horizons = Horizons()
        assert not lone.archive(3).store.has_blocks(W // SPAN)


@pytest.mark.parametrize(("gap", "filled"), [(0, 0), (1, 1), (11, 11), (12, 0)])
def test_the_usual_pause_between_two_recordings_is_filled_in(tmp_path, gap, filled):
    async def call(node, request, timeout_s):
        return Loaded([], sum(window in range(*request.counted) for window in published))

    site = create_site(tmp_path / "site", city := grid_city(4))
    recording = record(tmp_path / "past", city, range(MIDNIGHT_S, MIDNIGHT_S + 600, 120))
    own = replay.Past.windows_of(site, recording)
    published, sender = (own.start - gap - 1, own.stop + gap), Sender(SimpleNamespace(site=site, call=call))
    pauses = asyncio.run(sender.pauses_beside(own, recording.longest_pause(site.timing)))
    windows = [value.window for pause in pauses for _, value in replay.Past(site, recording, pause)]
    assert windows == [*range(own.start - filled, own.start), *range(own.stop, own.stop + filled)]
