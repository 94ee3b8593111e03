"""Nothing is served that a majority did not confirm after the request arrived."""

import asyncio
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from tests.api.rig import PERIOD, START_S, Rig, W, small_city, until
from verification.simulation.loop import VirtualLoop
from vicinal.api.query import local_replica
from vicinal.api.query.coalescer import Coalescer
from vicinal.api.query.quorum import Quorum
from vicinal.core.errors import Damaged
from vicinal.replication.store import Claim
from vicinal.site.cells import cut_cells
from vicinal.site.plan import Header, write_configuration
from vicinal.site.site import Site
from vicinal.storage.reader import BlockReader

READS = [
    "/v1/districts",
    "/v1/districts/d%2F0",
    "/v1/sensors/s9",
    "/v1/windows/latest",
    f"/v1/windows/{START_S}",
    "/v1/sensors/s9/history",
    "/v1/districts/d%2F0/history?step=hour",
    "/v1/districts/d%2F0/rolling",
]


def versions(answer):
    return {(row["window_start"][11:19], row["version"]) for row in answer["results"]}


@pytest.fixture
def brief_retries(monkeypatch):
    monkeypatch.setattr(local_replica, "RETRY_S", (0.001,))


def test_without_a_majority_nothing_is_served_even_from_the_cache(rig):
    rig.publish(W)
    for path in READS:
        rig.get(path)
    rig.cut |= {"n2", "n3"}
    others = [
        f"/v1/windows/{START_S + 10}",
        "/v1/changes",
        "/readyz",
        f"/v1/cells/{rig.cell}/blocks?from=0&to=10",
    ]
    for path in READS + others:
        assert rig.get(path, expect=503)["error"] == "unavailable"
    rig.get("/healthz")


@pytest.mark.usefixtures("brief_retries")
def test_a_block_that_only_one_node_holds_is_not_served(rig):
    rig.publish(W)
    rig.publish([W, W + 1], on=["n1"])
    for path in READS:
        assert {version % PERIOD for _, version in versions(rig.get(path))} == {1}
    assert rig.get(f"/v1/windows/{START_S + 10}", expect=404)["error"] == "not_published"


@pytest.mark.usefixtures("brief_retries")
def test_a_node_that_is_behind_borrows_and_never_answers_stale(rig):
    rig.publish(W)
    for path in READS:
        rig.get(path)
    rig.publish([W, W + 1], on=["n2", "n3"])
    for path in READS:
        assert rig.get(path) == rig.get(path, "n2")
    assert versions(rig.get("/v1/districts")) == {("00:00:10", 1)}
    assert versions(rig.get(f"/v1/windows/{START_S + 10}")) == {("00:00:10", 1)}
    rig.get("/readyz", expect=503)
    rig.stop("n2", "n3")
    rig.publish(W + 1, on=["n2", "n3"])
    for path in [*READS, f"/v1/windows/{START_S + 10}"]:
        rig.get(path, expect=503)


def test_not_published_is_confirmed_too(rig):
    for path in READS[:5]:
        assert rig.get(path, expect=404)["error"] == "not_published"
    assert rig.get("/v1/sensors/s9/history") == {"results": [], "next": None}
    rig.publish(W, on=["n2", "n3"])
    for path in READS[:5]:
        assert versions(rig.get(path)) == {("00:00:00", 1)}


def test_a_commit_is_served_although_its_hint_was_lost(rig):
    rig.publish(W)
    rig.get("/v1/sensors/s9")
    for store in rig.stores.values():
        rig.run(store.commit([rig.value(rig.cell, W, 2)]))
    assert versions(rig.get("/v1/sensors/s9")) == {("00:00:00", 2)}


def test_a_read_does_not_share_a_confirm_that_began_before_it(rig):
    rig.publish(W)
    judged, release = threading.Event(), asyncio.Event()

    async def hold_the_first(claims):
        if not judged.is_set():
            judged.set()
            await release.wait()

    rig.stop("n2", "n3")
    rig.get("/v1/sensors/s9")
    rig.protocols["n1"].before_answer = hold_the_first
    with ThreadPoolExecutor() as pool:
        early = pool.submit(rig.raw, "/v1/sensors/s9")
        assert judged.wait(30)
        rig.publish(W + 1)
        assert versions(rig.get("/v1/sensors/s9")) == {("00:00:10", 1)}
        rig.loop.call_soon_threadsafe(release.set)
        early.result()


@pytest.mark.parametrize("absent", ["n1", "n2", "n3"])
def test_a_repeated_read_takes_one_message_to_each_of_a_majority_for_all_cells(tmp_path, absent):
    with Rig(tmp_path / "site", city=small_city(10), sensors_max=12) as rig:
        rig.publish(W)
        answer, protocol = rig.get("/v1/districts"), rig.protocols["n1"]
        rig.paused = {absent}
        confirms = sum(each.calls for each in rig.protocols.values())
        checks = protocol.checks
        assert rig.get("/v1/districts") == answer
        assert sum(each.calls for each in rig.protocols.values()) == confirms
        assert protocol.checks - checks <= 3 < len(rig.site.plans[0].cells)


@pytest.mark.parametrize("seed", range(20))
def test_a_quorum_confirms_just_what_a_majority_holds(seed):
    chance = random.Random(seed)
    cells = {f"c{number}": tuple(chance.sample("abcde", 3)) for number in range(6)}
    catalog = SimpleNamespace(
        site=SimpleNamespace(
            cell=lambda cell: SimpleNamespace(replicas=cells[cell]), newest=SimpleNamespace(cells=[])
        )
    )

    def check(node, claims, then):
        verdicts = [(node, claim.cell) in holding for claim in claims]
        asyncio.get_running_loop().call_later(delays_s[node], then, verdicts)

    async def confirm_all():
        return await asyncio.gather(*(quorum.confirm(Claim(cell, 0, 1, 0)) for cell in cells))

    quorum = Quorum("a", catalog, SimpleNamespace(check=check, narrow=()))
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        for _ in range(20):
            delays_s = {node: chance.choice([0, 0.001, 0.1, 9]) for node in "abcde"}
            holding = {(node, cell) for cell in cells for node in cells[cell] if chance.random() < 0.7}
            votes = [sum((n, c) in holding and delays_s[n] < 1 for n in cells[c]) for c in cells]
            assert runner.run(confirm_all()) == [count >= 2 for count in votes]


def test_one_call_serves_all_who_were_waiting():
    async def scene():
        calls = []

        async def call(keys):
            calls.append(keys)
            began = len(calls)
            await asyncio.sleep(0.01)
            return [(key, began) for key in keys]

        rounds = Coalescer(call)
        first = [rounds.join(key % 2) for key in range(100)]
        first[0].cancel()
        while not calls:
            await asyncio.sleep(0)
        assert await rounds.join(0) == (0, 2)
        assert set(await asyncio.gather(*first[1:])) == {(0, 1), (1, 1)}
        assert calls == [[0, 1], [0]]

    asyncio.run(scene())


def test_history_is_served_although_no_wide_claim_is_ever_true(rig):
    rig.publish(range(W, W + 100))
    rig.stop("n2", "n3")
    protocol, holds = rig.protocols["n1"], rig.protocols["n1"].holds

    async def revise_then_judge(claim):
        covered = range(max(claim.first, W), min(claim.end, W + 100))
        if len(covered) > 5:
            rig.serials[rig.cell, covered[0]] += 1
            value = rig.value(rig.cell, covered[0], rig.serials[rig.cell, covered[0]])
            await rig.commit(rig.cell, [value], rig.names)
        return await holds(claim)

    protocol.holds = revise_then_judge
    rows = rig.get("/v1/sensors/s9/history?stat=avg")["results"]
    assert [row["version"] for row in rows] == [rig.serials[rig.cell, W + at] for at in range(100)]
    assert rows[0]["version"] > 2


def test_spans_are_served_although_one_is_revised_at_every_wide_claim(rig):
    rig.publish([*range(W, W + 100 * 360, 360), W + 37 * 360 + 1])
    rig.stop("n2", "n3")
    protocol, holds, busy = rig.protocols["n1"], rig.protocols["n1"].holds, W + 37 * 360

    async def judge(claim):
        return not (claim.first <= busy < claim.end - 1) and await holds(claim)

    protocol.holds = judge
    spans = rig.get(f"/v1/cells/{rig.cell}/spans")
    assert (len(spans), spans[str(busy // 360)]) == (100, 2)


def test_readers_that_hop_between_nodes_never_see_anything_go_back(rig):
    rig.publish(W)
    done = threading.Event()

    def hop(offset):
        seen = []
        for node in itertools.islice(itertools.cycle(rig.names), offset, None):
            seen += versions(rig.get(READS[offset], node))
            if done.is_set():
                return seen
        raise AssertionError

    with ThreadPoolExecutor() as pool:
        readers = [pool.submit(hop, offset) for offset in range(4)]
        try:
            for step in range(60):
                window, order = W + 1 + step // 3, rig.names[step % 3 :] + rig.names[: step % 3]
                value = rig.value(rig.cell, window, 1 + step % 3)
                for node in order:
                    rig.run(rig.commit(rig.cell, [value], [node]))
        finally:
            done.set()
        for reader in readers:
            seen = reader.result()
            assert seen == sorted(seen)
            assert len(set(seen)) > 1


def test_a_waiting_reader_gets_the_window_when_it_is_published(rig):
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(rig.get, f"/v1/windows/{START_S}?wait=30")
        time.sleep(0.2)
        assert not waiting.done()
        rig.publish(W)
        assert versions(waiting.result()) == {("00:00:00", 1)}
    assert rig.get(f"/v1/windows/{START_S + 10}?wait=0.1", expect=404)["error"] == "not_published"


def test_damage_is_reported_and_the_answer_borrowed(rig, monkeypatch):
    rig.publish([W, W + 1])
    value, folder = BlockReader.value, rig.site.data_dir("n1")

    def damaged(reader, *which):
        if folder in reader._files.index.path.parents:
            raise Damaged("a checksum failed")
        return value(reader, *which)

    monkeypatch.setattr(BlockReader, "value", damaged)
    assert versions(rig.get(f"/v1/windows/{START_S}")) == {("00:00:00", 1)}
    assert until(lambda: rig.protocols["n1"].damage) == [(rig.cell, W)]


def test_any_node_answers_for_cells_that_it_does_not_hold(tmp_path):
    with Rig(tmp_path / "site", nodes=5, city=small_city(10), secure=True, sensors_max=12) as rig:
        cells = rig.site.plans[0].cells
        far = next(cell for cell in cells if "d/0" in cell.districts)
        stranger = next(name for name in rig.names if name not in far.replicas)
        rig.publish([W, W + 1], cell=None)
        answers = {path: rig.get(path, far.replicas[0]) for path in READS}
        assert len(answers["/v1/districts"]["results"]) == 5 * 3 * 2
        assert rig.client(stranger).window().num_rows == 2 * (60 + 15)
        for paused in far.replicas:
            rig.paused = {paused}
            for path in READS[:4]:
                assert rig.get(path, stranger) == answers[path]
        rig.paused = set()
        assert {path: rig.get(path, stranger) for path in READS} == answers
        rig.publish(W + 2, cell=far.id)
        assert versions(rig.get("/v1/districts", stranger)) == {("00:00:10", 1), ("00:00:20", 1)}
        assert versions(rig.get("/v1/windows/latest", stranger)) == {("00:00:10", 1)}
        rig.get(f"/v1/windows/{START_S + 20}", stranger, expect=404)
        assert rig.get(f"/v1/windows/{START_S + 20}?cell={far.id}&scope=district", stranger)["results"]


@pytest.mark.parametrize("gap", [4, 400])
def test_the_latest_window_is_the_newest_that_every_cell_has(tmp_path, gap):
    with Rig(tmp_path / "site", city=small_city(4), sensors_max=12) as rig:
        ahead, behind = (cell.id for cell in rig.site.plans[0].cells)
        rig.publish(W)
        rig.publish(W + gap + 1, cell=ahead)
        rig.publish([W + 1, W + gap], cell=behind)
        assert versions(rig.get("/v1/windows/latest")) == {("00:00:00", 1)}
        rig.publish(W + 1, cell=ahead)
        assert versions(rig.get("/v1/windows/latest")) == {("00:00:10", 1)}


def test_cells_are_looked_up_by_window_across_a_change_of_plan(tmp_path):
    rig = Rig(tmp_path / "site")
    site, city = rig.site, small_city(8)
    write_configuration(
        site.path, Header(site.id, site.settings.timing, 2, W + 180, cut_cells(city, rig.names, 2, 24)), city
    )
    rig.site = Site.open(site.path)
    with rig:
        rig.publish(range(W, W + 180))
        assert len(rig.get("/v1/districts")["results"]) == 3 * 6
        assert rig.get("/v1/sensors/s40", expect=404)["error"] == "not_published"
        first, *others = rig.site.plans[1].cells
        rig.publish(W + 180, cell=first.id)
        newest = {row["id"]: row["window_start"][14:19] for row in rig.get("/v1/districts")["results"]}
        assert newest == dict.fromkeys(["d/0", "d/1", "d/2"], "29:50") | dict.fromkeys(
            first.districts, "30:00"
        )
        for cell in others:
            rig.publish(W + 180, cell=cell.id)
        rig.publish(range(W + 181, W + 360))
        assert len(rig.get("/v1/sensors/s9/history?stat=avg")["results"]) == 360
        assert len(rig.get("/v1/sensors/s40/history?stat=avg")["results"]) == 180
        (hour,) = rig.get("/v1/sensors/s9/history?stat=avg&step=hour")["results"]
        assert (hour["status"], hour["version"]) == ("exact", PERIOD + 360)
