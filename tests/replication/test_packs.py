"""Packs and sets of ids and gateways, beside Python's own lists and sets."""

import hashlib
import operator

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from vicinal.replication.messages import PACKS_LEVEL, Share
from vicinal.replication.pack import IdSet, Pack, StoredReport, merged, packed, split_ids, unpacked
from vicinal.replication.scheduling.gateway_sets import Numbering
from vicinal.replication.scheduling.gathered import Gathered

BODIES = st.lists(st.integers(0, 40).map(lambda number: b"%d" % number), max_size=30)
NAMES = st.lists(st.integers(0, 80).map("g{}".format), max_size=40)


def pack_of(bodies, window=7):
    """Ten bodies share a gateway."""
    return Pack.of(window, bodies, [f"g{int(body) // 10}" for body in bodies])


def test_an_id_is_the_hash_that_released_blocks_have():
    assert StoredReport.of(1, b"report").id == hashlib.blake2b(b"report", digest_size=8).digest()


@given(BODIES, BODIES)
def test_a_set_of_ids_is_a_set(ours, theirs):
    one, other = (pack_of(each).ids for each in (ours, theirs))
    left = IdSet(one) - IdSet(other)
    assert left.in_byte_order() == b"".join(sorted(set(split_ids(one)) - set(split_ids(other))))
    assert len(left) == len(set(ours) - set(theirs))
    assert IdSet(other).has(one).tolist() == [body in theirs for body in ours]


@given(BODIES, BODIES)
def test_a_pack_without_known_reports_has_each_other_once_and_in_order(ours, known):
    new = [body for body in dict.fromkeys(ours) if body not in known]
    assert pack_of(ours).without(IdSet(pack_of(known).ids)) == pack_of(new)


@given(st.lists(st.tuples(BODIES, st.integers(1, 3))), st.sampled_from([PACKS_LEVEL - 1, PACKS_LEVEL]))
def test_a_share_brings_the_same_packs_at_each_level(given, level):
    packs = [pack_of(*each) for each in given]
    share = msgspec.msgpack.decode(msgspec.msgpack.encode(Share.of(packs, level, "n2")), type=Share)
    assert (share.packs(), share.via) == (merged(packs), "n2")
    assert sorted(map(repr, unpacked(packed(unpacked(packs))))) == sorted(map(repr, unpacked(packs)))


class ReleasedShare(msgspec.Struct, array_like=True, tag="Share"):
    reports: list[tuple[int, bytes, bytes]]
    gateways: list[str]
    via: str = ""


def test_a_release_of_level_3_reads_loose_shares_and_fails_on_packs_rather_than_skip_them():
    pack, decode = pack_of([b"1", b"25"]), msgspec.msgpack.Decoder(ReleasedShare).decode
    released = decode(msgspec.msgpack.encode(Share.of([pack], 3, "n2")))
    assert released == ReleasedShare([(7, each.id, each.body) for each in pack.reports()], ["g0", "g2"], "n2")
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(released), type=Share).packs() == [pack]
    with pytest.raises(msgspec.ValidationError):
        decode(msgspec.msgpack.encode(Share.of([pack], PACKS_LEVEL)))


@pytest.mark.parametrize("columns", [(bytes(8), [], []), (bytes(16), [b"1", b"2"], ["g"])])
def test_a_pack_whose_columns_differ_is_not_read(columns):
    with pytest.raises(msgspec.ValidationError, match="differ in length"):
        msgspec.msgpack.decode(msgspec.msgpack.encode((7, *columns)), type=Pack)


@given(NAMES, NAMES, st.sampled_from([set, frozenset, None]))
def test_a_set_of_gateways_is_a_set(ours, theirs, kind):
    numbering = Numbering()
    one, other = numbering.set_of(ours), (kind or numbering.set_of)(theirs)
    for operation in (operator.and_, operator.or_, operator.sub, operator.le, operator.eq):
        assert operation(one, other) == operation(set(ours), set(theirs))
        assert operation(other, one) == operation(set(theirs), set(ours))
    assert one.isdisjoint(other) == set(ours).isdisjoint(theirs)
    assert (sorted(one), len(one), bool(one)) == (sorted(set(ours)), len(set(ours)), bool(ours))
    assert [name in one for name in theirs] == [name in ours for name in theirs]


@given(st.lists(BODIES), st.sets(st.sampled_from(["g0", "g1", "g4", "a stranger"])))
def test_a_window_keeps_each_report_once_and_finds_all_of_a_gateway(rounds, wanted):
    numbering = Numbering()
    gathered = Gathered(7, numbering.nobody)
    for pack in map(pack_of, rounds):
        gathered.add(pack, numbering.set_of(pack.gateways))
    whole = pack_of(list(dict.fromkeys(body for bodies in rounds for body in bodies)))
    assert Pack.joined(7, gathered.all()) == whole and len(gathered) == len(set(whole.gateways))
    found = [body for body, name in zip(whole.bodies, whole.gateways, strict=True) if name in wanted]
    assert Pack.joined(7, gathered.of(wanted)) == pack_of(found)
