"""A desk whose store is away, another site's, failing, put back or damaged."""

import shutil
from contextlib import suppress
from random import Random

import msgspec
import pytest

from tests.api.rig import small_city
from tests.desk.office import ANA, new_bundle, open_desk, write_desk_settings
from vicinal.core.errors import Damaged, InputError, Refused, Unavailable
from vicinal.desk.clerk import Clerk
from vicinal.desk.requests import Mute
from vicinal.logbook.book import DECISIONS, ENTRIES, WAITING, Logbook, name_of
from vicinal.logbook.entries import Acknowledgement, Amendment, Answer, Decision, Entry, Undo
from vicinal.logbook.keys import DeskKey
from vicinal.logbook.mark import MARK, NOTE
from vicinal.logbook.settings import read_desk_settings
from vicinal.site.plan import Contents
from vicinal.site.provisioning.create import create_site
from vicinal.validated import manifest

APPLIED = Decision((Answer("added"),))


def new_site(path, store):
    create_site(path, Contents(small_city()))
    write_desk_settings(path, store)
    return path


def mute(sensor="s1"):
    return Mute(reason="r", sensor_id=sensor, hours=1)


def book_of(folder):
    return Logbook.open(folder, read_desk_settings(folder))


@pytest.fixture
def store(tmp_path):
    return tmp_path / "store"


@pytest.fixture
def site(tmp_path, store):
    return new_site(tmp_path / "site", store)


@pytest.fixture
def bundle(tmp_path, site):
    return new_bundle(site, tmp_path)


@pytest.mark.parametrize("is_released", [False, True])
def test_an_empty_mount_point_is_never_taken_for_the_log(tmp_path, store, site, bundle, is_released):
    (desk := open_desk(bundle)).submit(ANA, "first", mute())
    for each in (store / MARK, site / NOTE, bundle / NOTE) if is_released else ():
        each.unlink()
    store.rename(tmp_path / "share")
    store.mkdir()
    uses = [lambda key=key: desk.submit(ANA, key, mute()) for key in ("first", "second")]
    for use in *uses, desk.entries, lambda: open_desk(bundle), Clerk(site, book_of(site)).step:
        with pytest.raises(Unavailable, match="mount it"):
            use()
    with pytest.raises(InputError, match="mount it"):
        new_bundle(site, tmp_path)
    assert not any(store.iterdir())
    (tmp_path / "share").replace(store)
    assert [each.key for each in open_desk(bundle).entries()] == ["first"] and (store / MARK).exists()


@pytest.mark.parametrize("is_marked", [False, True])
def test_another_sites_store_is_refused(tmp_path, store, bundle, is_marked):
    open_desk(bundle).submit(ANA, "first", mute())
    if not is_marked:
        (store / MARK).unlink()
    other = new_site(tmp_path / "other", store)
    with pytest.raises((InputError, Unavailable), match="another site"):
        new_bundle(other, tmp_path)
    with pytest.raises(Unavailable):
        book_of(other).entries()


def with_failing_writes(desk, chance, delayed):
    """A write that fails is lost, or is made all the same, or is added to `delayed`."""
    put = desk.book.store.put

    def flaky(*arguments):
        if (fate := chance.random()) > 0.2:
            put(*arguments)
        elif fate > 0.1:
            delayed.append(arguments)
        if fate < 0.3:
            raise Refused("the store is busy")

    desk.book.store.put = flaky
    return desk


@pytest.mark.parametrize("seed", range(8))
def test_requests_reach_the_clerk_in_the_logs_order_whichever_writes_fail(bundle, seed):
    chance, clerks, delayed, applied, confirmed = Random(seed), book_of(bundle), [], [], set()

    def serve():
        for entry in sorted(clerks.entries(clerks.names(WAITING)), key=lambda each: each.at_s):
            if not clerks.decision(name_of(entry.key)):
                applied.append(entry)
            clerks.decide(name_of(entry.key), APPLIED)

    desk = with_failing_writes(open_desk(bundle), chance, delayed)
    for number in range(25):
        with suppress(Refused):
            confirmed.add(desk.submit(ANA, f"{number}", mute(chance.choice("ab"))).key)
        if chance.random() < 0.7:
            serve()
        if delayed and chance.random() < 0.3:
            clerks.store.put(*delayed.pop(0))
        if chance.random() < 0.15:
            desk = with_failing_writes(open_desk(bundle), chance, delayed)
    desk = open_desk(bundle)
    serve()
    assert confirmed <= {each.key for each in applied} and clerks.names(DECISIONS) == clerks.names(ENTRIES)
    for sensor in "ab":
        numbers = [int(each.key) for each in applied if each.act.id == sensor]
        assert numbers == sorted(set(numbers))


def test_a_running_desk_writes_back_what_a_restored_store_lacks(tmp_path, store, bundle):
    desk = open_desk(bundle)
    shutil.copytree(store, tmp_path / "backup")
    for key in "ab":
        desk.submit(ANA, key, mute())
    shutil.rmtree(store)
    shutil.copytree(tmp_path / "backup", store)
    desk.entries()
    assert desk.book.names(ENTRIES) == desk.book.names(WAITING) == set(map(name_of, "ab"))


@pytest.mark.parametrize("damaged", ["mute", "seen", "undone", "void", "undo", "newest"])
def test_a_damaged_entry_stops_only_the_validated_hours_and_only_if_it_may_amend_them(store, bundle, damaged):
    desk, void = open_desk(bundle), Amendment("void", "s1", None, 0, 3600)
    desk.submit(ANA, "mute", mute())
    seen = Acknowledgement("alert", "d0")
    acts = {"seen": seen, "undone": void, "void": void, "undo": Undo("undone"), "newest": seen}
    for at_s, (key, act) in enumerate(acts.items()):
        desk.book.add(key, DeskKey.load(bundle).sign(Entry(key, at_s, "ana", "ana", "r", act)))
    made = manifest.Manifest(manifest.FORMAT, {}, ["void"], [name_of(key) for key in list(acts)[:-1]])
    desk.book.store.put(f"{manifest.FOLDER}/{manifest.MANIFEST}", msgspec.json.encode(made))
    (store / ENTRIES / f"{name_of(damaged)}.json").write_bytes(b'{"format":1,')

    desk, left = open_desk(bundle), {*acts, "mute", "later"} - {damaged}
    desk.submit(ANA, "later", mute())
    assert {line.key for line in desk.log(10, float("inf"))} == left
    if damaged in ("void", "undo", "newest"):
        with pytest.raises(Damaged, match="may be an amendment"):
            desk.entries()
    else:
        assert {each.key for each in desk.entries()} == {each.key for each in desk.book.entries()} == left


def test_a_damaged_decision_spoils_only_its_own_line(store, bundle):
    open_desk(bundle).submit(ANA, "k", mute())
    book_of(bundle).decide(name_of("k"), APPLIED)
    (store / DECISIONS / f"{name_of('k')}.json").write_bytes(b"{")
    (desk := open_desk(bundle)).submit(ANA, "later", mute())
    assert ["damaged" in line.detail for line in desk.log(10, float("inf"))] == [False, True]
