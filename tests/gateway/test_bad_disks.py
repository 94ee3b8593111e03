"""A post that got 503 has not counted, and a damaged spool drops no late reading unnamed."""

import errno
import os
import random
import shutil

import pytest
import uvloop

from tests.gateway.centre import Centre
from tests.gateway.completing import START, Street
from tests.gateway.listening import posting
from vicinal.core.reports.report import Outcome
from vicinal.core.timing import Timing
from vicinal.gateway import control, intake
from vicinal.gateway.inputs.unsettled import Unsettled
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.message_log import MessageLog
from vicinal.gateway.spool.spool import read_spool

UNDATED = [{"n": "s000", "v": 20}]


@pytest.fixture
def centre(tmp_path):
    return Centre(tmp_path, Timing(1, 1))


def fail(*_):
    raise OSError(errno.EIO, "Input/output error")


@pytest.mark.parametrize("can_erase", [True, False])
def test_posts_that_got_503_for_a_failed_sync_are_not_filed_from_the_log(centre, monkeypatch, can_erase):
    monkeypatch.setattr(MessageLog, "delete", lambda *_: None)

    async def story():
        async with posting(centre) as post:
            with monkeypatch.context() as patch:
                patch.setattr(intake, "sync", fail)
                if not can_erase:
                    patch.setattr(MessageLog, "erase", fail, raising=False)
                assert [(await post(UNDATED))[0] for _ in range(3)] == [503] * 3
            assert (await post(UNDATED))[0] == 202

    uvloop.run(story())
    log = MessageLog(centre.data, centre.file.site, notices := Notices("g"))
    assert sum(len(log.read(file)[0]) for file in log.found) == 1 and not notices.current()


def test_a_post_that_has_counted_gets_no_503_for_another_inputs_held_message(centre, monkeypatch):
    async def unsaved(_):
        return False

    async def story():
        async with posting(centre) as post:
            monkeypatch.setattr(Unsettled, "save", unsaved)
            assert (await post(UNDATED))[0] == 202

    uvloop.run(story())
    assert control.read_status(centre.data).counters["readings"] == 1


def delivered_street(path):
    """Each of six windows is exact at 10. The third has then been revised to 20."""
    street = Street(path, 4, 4)
    street.play([(4 * window + 1, 4 * window + 0.5, 10) for window in range(6)], 25, rows=[0, 1, 2])
    street.play([(26, 9.5, 30)], 40)
    street.core.spool.settle([(each, Outcome.STORED) for each in read_spool(path)], START + 40)
    assert street.exact == dict.fromkeys(range(6), 10) | {2: 20}
    return street


def test_whichever_bit_of_the_spool_flips_a_late_reading_counts_or_is_named(tmp_path):
    count = int(os.environ.get("VICINAL_FLIPS", "400"))
    street, chance, refused = delivered_street(sound := tmp_path / "sound"), random.Random(count), 0
    exact, ranks = street.exact, street.ranks
    files = {path: path.read_bytes() for path in (sound / "spool").rglob("*") if path.is_file()}
    for _ in range(count):
        shutil.rmtree(folder := tmp_path / "flipped", ignore_errors=True)
        shutil.copytree(sound, folder)
        (path,) = chance.choices(list(files), [len(each) for each in files.values()])
        (data := bytearray(files[path]))[at := chance.randrange(len(data))] ^= 1 << chance.randrange(8)
        (folder / path.relative_to(sound)).write_bytes(data)
        street.path, street.now_s, street.exact, street.ranks = folder, 60.0, exact.copy(), ranks.copy()
        street.start()
        street.play([(61, 4 * window + 2.5, 50) for window in range(6)], 75)
        named = (folder / "uncounted.csv").read_text() if (folder / "uncounted.csv").exists() else ""
        for window in range(6):
            is_named = f"{START + 4 * window + 2}.500" in named
            assert street.exact[window] == (exact[window] if is_named else 30), (path.name, at, window)
            refused += is_named
    assert 0 < refused <= 1.2 * count


def test_a_torn_last_report_keeps_no_late_reading_out(tmp_path):
    street = Street(tmp_path, 4, 4)
    street.play([(1, 0.5, 10)], 5, rows=[0, 1, 2])
    (path,) = tmp_path.glob("spool/*.spool")
    path.write_bytes(path.read_bytes()[:-9])
    street.exact, street.ranks, street.now_s = {}, {}, 20.0
    street.start()
    street.play([(21, 0.5, 10)], 35)
    assert street.exact == {0: 10}
