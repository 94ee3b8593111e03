"""Nodes that have all lost their disks meet an archive that has more. `n1` is the lost disk, `n2` the new."""

import shutil
from contextlib import suppress

import pytest

from tests.archive.lone import Lone, block, queried
from tests.archive.past import Past
from vicinal.archive.archiver import Horizons
from vicinal.archive.store import Folder
from vicinal.core.errors import Unavailable
from vicinal.core.timing import SPAN
from vicinal.results import codec

EVERYTHING = "SELECT count(*), bit_xor(hash(each)) FROM (SELECT * EXCLUDE version FROM windows) each"
FIRST, SECOND, OTHER = b"first...", b"second..", b"another."


@pytest.fixture
def past(tmp_path):
    """Both disks have five windows. The lost one went on to revise one, publish more and load older ones."""
    with Past(tmp_path, 5) as past:
        first = past.windows.start
        past.now, past.missed = first + 2 * SPAN, first + 7
        past.later = [
            block(first + 1, 9, b"12345678" + SECOND),
            *(block(window, used=FIRST) for window in (*range(first + 5, first + 10), first - 9 * SPAN)),
        ]
        past.run(past.commit(past.cell, [block(past.now)], past.names))
        Lone(past, "n1", past.now).commit(past.later).archive()
        past.archived = queried(past.site, EVERYTHING)
        yield past


def test_restored_nodes_take_up_what_the_archive_has_before_they_fill_a_window(past):
    restored = Lone(past, "n2", past.now, restored=True)
    with pytest.raises(Unavailable, match="has yet to see what the archive has"):
        past.run(restored.replica.proposer.advance(past.missed))
    restored.archive()
    assert [restored.value(each.window) for each in past.later] == past.later
    assert not restored.store.pointers and queried(past.site, EVERYTHING) == past.archived
    past.run(restored.replica.proposer.advance(past.missed + 9))
    assert restored.value(past.missed + 9).serial == 1


def test_what_is_due_for_eviction_is_taken_up_as_stubs(past):
    restored = Lone(past, "n2", past.now, restored=True)
    restored.horizons = Horizons(blocks=past.now)
    restored.archive(1)
    assert not restored.store.has_blocks(past.later[-1].window // SPAN)
    assert [past.jobs("n2").blocks.value(each.window) for each in past.later] == past.later


@pytest.mark.parametrize("is_restored", [False, True])
def test_only_a_disk_that_is_known_to_be_old_waits_for_a_store_that_is_down(past, monkeypatch, is_restored):
    def fail(*_):
        raise Unavailable("the store is down")

    lone = Lone(past, "n2", past.now, restored=is_restored)
    monkeypatch.setattr(Folder, "list", fail)
    with pytest.raises(Unavailable, match="is down"):
        lone.archive()
    with suppress(Unavailable):
        past.run(lone.replica.proposer.advance(past.missed))
    assert (lone.value(past.missed) is None) == is_restored


def test_an_estimate_that_was_made_in_ignorance_of_the_archive_is_revised_from_it(past):
    lone = Lone(past, "n2", past.now).commit([block(past.missed, used=b"", shift=20)]).archive()
    revised, archived = (
        codec.decode(v.summary, v.detail) for v in (lone.value(past.missed), block(past.missed))
    )
    assert (revised.sensors.version == archived.sensors.version + 1).all()
    assert queried(past.site, EVERYTHING) == past.archived and not lone.take_up.forks


@pytest.mark.parametrize("restarts", [False, True])
def test_an_archive_that_appears_only_after_the_windows_were_filled_is_taken_up(past, restarts):
    away = past.store.rename(past.store.with_name("away"))
    lone = Lone(past, "n2", past.now, restored=True).archive(1)
    lone.commit([past.later[0], *(block(each.window, used=b"", shift=20) for each in past.later[1:-1])])
    shutil.rmtree(past.store)
    away.rename(past.store)
    lone.archiver.start_over(0.0, (False,))
    lone = (Lone(past, "n2", past.now, restored=True) if restarts else lone).archive(1)
    assert [lone.value(each.window).used for each in past.later] == [each.used for each in past.later]


def test_two_histories_that_each_have_more_are_both_kept_until_the_operator_chooses(past):
    own = block(past.missed, 99, OTHER, shift=20)
    lone = Lone(past, "n2", past.now).commit([own])
    lone.horizons = Horizons(blocks=past.now)
    lone.archive(3)
    assert queried(past.site, EVERYTHING) == past.archived and lone.value(past.missed) == own
    folder = str(lone.take_up.forks[past.spans[0]])
    assert folder in lone.take_up.warnings()[0]
    shutil.rmtree(past.store / folder)
    assert not Lone(past, "n2", past.now).archive().take_up.forks
    count, digest = queried(past.site, EVERYTHING)[0]
    assert count == past.archived[0][0] and digest != past.archived[0][1]
