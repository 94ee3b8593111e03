"""Batches share their steps, so one gateway's nonsense must not cost another its receipt."""

import asyncio
import dataclasses
import shutil
import time
from contextlib import closing
from functools import partial
from random import Random

import msgspec
import pytest

from tests.admin.editing import decide
from tests.gateway.mutants import ODD, mutants
from tests.gateway.street import make_readings
from tests.node.changing import city_of, rows_of
from tests.node.lone import Lone
from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import Batch, Outcome, Receipt, decode_report
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.node import upkeep
from vicinal.node.ingest.forwarder import Forwarder
from vicinal.node.ingest.routing_table import Routes
from vicinal.node.ingest.submission import Submission
from vicinal.replication.reconfiguration.protocol import Reconfiguration
from vicinal.replication.replica import Replica
from vicinal.replication.store import Value
from vicinal.results import codec
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning import enrolment
from vicinal.site.settings import write_settings
from vicinal.site.site import Site
from vicinal.storage.reader import BlockReader
from vicinal.storage.store import SqliteStore

pytestmark = pytest.mark.live
encode = msgspec.msgpack.encode


def report_of(file, window):
    readings = make_readings(file.roster, file.timing.readings)
    return Aggregator(file.roster, file.timing, file.kind_table).close(window, readings)


def spoiled_batches(file, report, seed):
    random = Random(seed)
    for body in mutants(report, seed, 60):
        fields = msgspec.structs.asdict(Batch(file.roster.gateway, time.time(), [body], plan=1))
        if random.random() < 0.5:
            fields[random.choice(list(fields))] = random.choice([*ODD, 2**64 - 1, -(2**63), b"\xff" * 70])
        yield encode(fields)


def test_good_reports_are_stored_among_spoiled_batches(tmp_path, monkeypatch, caplog):
    lone = Lone(tmp_path / "site", monkeypatch)
    good, bad = (GatewayFile.load(lone.site.path, name) for name in lone.site.plans[0].cells[0].gateways[:2])

    async def story():
        async with lone.running():
            await lone.publishes()
            for seed in range(20):
                window = good.timing.window_at(time.time()) - 1
                bodies = [(bad, body) for body in spoiled_batches(bad, report_of(bad, window), seed)]
                batch = Batch(good.roster.gateway, time.time(), [report_of(good, window)])
                bodies.insert(30, (good, encode(batch)))
                submit = lone.node._ingest.submit
                answers = await asyncio.gather(*(submit(f"Bearer {f.token}", body) for f, body in bodies))
                assert msgspec.msgpack.decode(answers[30][1], type=Receipt).outcomes == [Outcome.STORED]
                assert {400, 422} <= {status for status, _ in answers} <= {200, 400, 403, 422, 503}

    asyncio.run(asyncio.wait_for(story(), 120))
    assert not [record for record in caplog.records if record.exc_info]


def outcomes_of(lone, file, reports, **fields):
    """Posts the reports, once the node publishes, until none is to be retried."""

    async def story():
        async with lone.running():
            await lone.publishes()
            while True:
                batch = Batch(file.roster.gateway, time.time(), reports, **fields)
                _, answer = await lone.node._ingest.submit(f"Bearer {file.token}", encode(batch))
                if Outcome.RETRY not in (outcomes := msgspec.msgpack.decode(answer, type=Receipt).outcomes):
                    return outcomes

    return asyncio.run(asyncio.wait_for(story(), 120))


def test_a_padded_report_is_refused(tmp_path, monkeypatch):
    lone = Lone(tmp_path / "site", monkeypatch)
    file = GatewayFile.load(lone.site.path, lone.site.plans[0].cells[0].gateways[0])
    report = report_of(file, file.timing.window_at(time.time()) - 1)
    padded = encode([*msgspec.structs.astuple(decode_report(report)), bytes(100_000)])
    assert outcomes_of(lone, file, [padded, report]) == [Outcome.REFUSED, Outcome.STORED]


def test_each_receipt_says_how_long_its_own_request_was_held(tmp_path, monkeypatch):
    lone = Lone(tmp_path / "site", monkeypatch)
    waits_s = dict(zip(lone.site.plans[0].cells[0].gateways, (0.0, 4.0, 9.0), strict=False))
    held_s = {}

    def note(gateway, _, answer):
        held_s[gateway] = msgspec.msgpack.decode(answer, type=Receipt).held_s

    async def story():
        async with lone.running():
            await lone.publishes()
            began_s = time.monotonic()
            for gateway, waited_s in waits_s.items():
                body = encode(Batch(gateway, time.time() - waited_s, []))
                lone.node._ingest.take(gateway, body, partial(note, gateway), waited_s)
            lone.node._ingest.flush()
            assert held_s == pytest.approx(waits_s, abs=time.monotonic() - began_s + 0.1)

    asyncio.run(asyncio.wait_for(story(), 120))


def test_a_report_is_refused_for_its_age_only_by_a_node_that_lacks_no_configuration(tmp_path, monkeypatch):
    lone = Lone(tmp_path / "site", monkeypatch)
    file = GatewayFile.load(lone.site.path, lone.site.plans[0].cells[0].gateways[0])
    old = report_of(file, file.timing.window_at(time.time() - 3 * 86_400))

    async def outcome(plan):
        batch = Batch(file.roster.gateway, time.time(), [old], plan=plan)
        _, answer = await lone.node._ingest.submit(f"Bearer {file.token}", encode(batch))
        return msgspec.msgpack.decode(answer, type=Receipt).outcomes[0]

    async def story():
        async with lone.running():
            await lone.publishes()
            assert [await outcome(plan) for plan in (1, 2)] == [Outcome.REFUSED, Outcome.RETRY]
            monkeypatch.setattr(Reconfiguration, "is_current", lambda _: False)
            assert await outcome(1) == Outcome.RETRY

    asyncio.run(asyncio.wait_for(story(), 120))


def test_a_gateway_of_a_change_that_was_given_up_is_told_so_and_stops_no_node(tmp_path, monkeypatch):
    lone = Lone(tmp_path / "site", monkeypatch)
    file = GatewayFile.load(lone.site.path, lone.site.plans[0].cells[0].gateways[0])
    monkeypatch.setattr(Routes, "has_given_up", lambda _, number, made_s: (number, made_s) == (3, 1.0))

    async def story():
        async with lone.running():
            await lone.publishes()
            reports = [report_of(file, file.timing.window_at(time.time()) - 1)]
            batch = Batch(
                file.roster.gateway, time.time(), reports, plan=3, schedule=3, newest=3, newest_made_s=1.0
            )
            _, answer = await lone.node._ingest.submit(f"Bearer {file.token}", encode(batch))
            assert not lone.node._ingest._member.witnesses._start_read.lacking()
            return msgspec.msgpack.decode(answer, type=Receipt)

    receipt = asyncio.run(asyncio.wait_for(story(), 120))
    assert (receipt.forked, receipt.outcomes, receipt.schedule.number) == (True, [Outcome.RETRY], 1)


def test_a_receipt_says_unwritten_only_if_no_write_began(tmp_path, monkeypatch):
    lone = Lone(tmp_path / "site", monkeypatch)
    file = GatewayFile.load(lone.site.path, lone.site.plans[0].cells[0].gateways[0])

    def refuse(*_):
        raise Unavailable("no majority")

    async def fail():
        refuse()

    async def unwritten(take):
        monkeypatch.setattr(Replica, "take", take)
        batch = Batch(
            file.roster.gateway, time.time(), [report_of(file, file.timing.window_at(time.time()) - 1)]
        )
        _, answer = await lone.node._ingest.submit(f"Bearer {file.token}", encode(batch))
        receipt = msgspec.msgpack.decode(answer, type=Receipt)
        assert receipt.outcomes == [Outcome.RETRY]
        return receipt.unwritten

    async def story():
        async with lone.running():
            await lone.publishes()
            assert await unwritten(refuse)
            assert not await unwritten(lambda *_: asyncio.create_task(fail()))

    asyncio.run(asyncio.wait_for(story(), 120))


def test_a_window_that_retention_deleted_is_never_published_again(tmp_path, monkeypatch):
    """The settings are lengthened, the node is restarted, and a gateway offers a report of that window."""
    lone = Lone(tmp_path / "site", monkeypatch)
    monkeypatch.setattr(upkeep, "SCRUB_PAUSE_S", 0.2)
    file = GatewayFile.load(lone.site.path, lone.site.plans[0].cells[0].gateways[0])
    deleted, newest = (int(time.time()) - 60 - days * 86_400 for days in (5, 0))

    async def delete():
        store = await SqliteStore.open(lone.data, lone.cell)
        await store.commit([Value(window, 1, b"", b"", b"") for window in (deleted, newest)])
        await store.close()
        async with lone.running():
            await lone.until(lambda: lone.extent()[0] > deleted)

    async def offer():
        async with lone.running():
            while True:
                batch = Batch(file.roster.gateway, time.time(), [report_of(file, deleted)])
                status, answer = await lone.node._ingest.submit(f"Bearer {file.token}", encode(batch))
                if status != 503:
                    return msgspec.msgpack.decode(answer, type=Receipt)

    asyncio.run(delete())
    write_settings(
        lone.site.path, msgspec.structs.replace(lone.site.settings, lateness_days=30, retention_days=60)
    )
    decide(lone.site, int(time.time()))
    receipt = asyncio.run(asyncio.wait_for(offer(), 120))
    assert (receipt.outcomes, receipt.detail) == (
        [Outcome.REFUSED],
        "retention has deleted the report's window",
    )
    assert lone.extent()[0] > deleted


def test_a_drained_backlog_is_noted_once(tmp_path, monkeypatch):
    """So it outdates the backlog that a node which the gateway has left still lists."""
    lone = Lone(tmp_path / "site", monkeypatch)
    file = GatewayFile.load(lone.site.path, lone.site.plans[0].cells[0].gateways[0])

    async def noted(backlog):
        batch = Batch(file.roster.gateway, time.time(), [], backlog=backlog)
        await lone.node._ingest.submit(f"Bearer {file.token}", encode(batch))
        return lone.node._ingest.gateway_statuses()

    async def story():
        async with lone.running():
            await lone.publishes()
            return [await noted(backlog) for backlog in (0, 7, 0, 0)]

    sound, [behind], [drained], [later] = asyncio.run(asyncio.wait_for(story(), 120))
    assert (sound, behind.backlog, drained.backlog, later) == ([], 7, 0, drained)


def test_a_report_with_an_unplaced_sensor_is_acknowledged_only_by_a_node_that_lacks_nothing(
    tmp_path, monkeypatch
):
    lone, route_of = Lone(tmp_path / "site", monkeypatch), Routes.of
    file = GatewayFile.load(lone.site.path, lone.site.plans[0].cells[0].gateways[0])
    monkeypatch.setattr(Routes, "of", lambda *given: dataclasses.replace(route_of(*given), whole=False))

    async def outcome(plan):
        report = report_of(file, file.timing.window_at(time.time()) - 1)
        batch = Batch(file.roster.gateway, time.time(), [report], plan=plan)
        _, answer = await lone.node._ingest.submit(f"Bearer {file.token}", encode(batch))
        return msgspec.msgpack.decode(answer, type=Receipt).outcomes[0]

    async def story():
        async with lone.running():
            await lone.publishes()
            while await outcome(1) != Outcome.STORED:
                await asyncio.sleep(0.1)
            assert await outcome(2) == Outcome.RETRY

    asyncio.run(asyncio.wait_for(story(), 120))


def test_readings_that_a_late_edit_came_too_late_for_are_not_acknowledged(tmp_path, monkeypatch):
    lone = Lone(tmp_path / "site", monkeypatch)
    old = GatewayFile.load(lone.site.path, gateway := lone.site.plans[0].cells[0].gateways[0])
    rows = rows_of(lone.site.newest.city)

    async def publish_twice():
        """After a slow start, the first window that it publishes has none before it."""
        async with lone.running():
            await lone.publishes()
            await lone.publishes()

    asyncio.run(publish_twice())
    published = lone.extent()[1] - 1
    decide(lone.site, published, city_of(rows | {"added": rows[old.roster.sensors[0]]}))
    enrolment.update_gateways(lone.site)
    new = GatewayFile.load(lone.site.path, gateway)

    async def post(file, window):
        while True:
            batch = Batch(gateway, time.time(), [report_of(file, window)])
            _, answer = await lone.node._ingest.submit(f"Bearer {file.token}", encode(batch))
            if (receipt := msgspec.msgpack.decode(answer, type=Receipt)).outcomes != [Outcome.RETRY]:
                return receipt

    def others_count(window):
        with closing(BlockReader(lone.data, lone.cell)) as reader:
            value = reader.value(window)
        city, counts = (
            lone.site.layout(lone.cell, None).city,
            codec.decode(value.summary, value.detail).sensors.count,
        )
        return counts[: len(city)][city.gateway == city.gateway_index[gateway]].all()

    async def story():
        async with lone.running():
            await lone.publishes()
            assert (await post(new, lone.extent()[1] - 1)).outcomes == [Outcome.STORED]
            assert not others_count(published)
            assert not any("added" in each for each in lone.node._status().problems)
            receipt = await post(new, published)
            assert receipt.outcomes == [Outcome.REFUSED] and "added sensor 'added'" in receipt.detail
            await lone.until(lambda: any("such as 'added'" in each for each in lone.node._status().problems))
            await lone.until(lambda: others_count(published))
            assert (await post(old, published)).outcomes == [Outcome.STORED]

    asyncio.run(asyncio.wait_for(story(), 120))


@pytest.mark.parametrize("plan", [1, 2])
def test_a_node_with_peers_looks_for_a_lost_report_only_once_it_has_the_gateways_plan(
    tmp_path, monkeypatch, plan
):
    """Until then it would look in the ended cell, where no replica has that window."""
    lone, sought = Lone(tmp_path / "site", monkeypatch), []
    file = GatewayFile.load(lone.site.path, lone.site.plans[0].cells[0].gateways[0])
    monkeypatch.setattr(Forwarder, "hear_acknowledged", lambda *given: sought.append(given))

    async def story():
        async with lone.running():
            await lone.publishes()
            monkeypatch.setattr(Site, "is_alone", lambda *_: False)
            batch = Batch(file.roster.gateway, time.time(), [], plan=plan, acknowledged=(5, 60.0))
            await lone.node._ingest.submit(f"Bearer {file.token}", encode(batch))

    asyncio.run(asyncio.wait_for(story(), 120))
    assert bool(sought) == (plan == 1)


@pytest.mark.parametrize("emptied", [False, True])
def test_a_gateway_shows_that_the_only_disk_has_lost_its_acknowledged_report(tmp_path, monkeypatch, emptied):
    lone = Lone(tmp_path / "site", monkeypatch)
    file = GatewayFile.load(lone.site.path, lone.site.plans[0].cells[0].gateways[0])
    window = file.timing.window_at(time.time()) - 1
    assert outcomes_of(lone, file, [report_of(file, window)]) == [Outcome.STORED]
    batch = Batch(file.roster.gateway, 0, [], acknowledged=(window, time.time()))
    if emptied:
        shutil.rmtree(lone.data / "cells")

    async def story():
        async with lone.running():
            await lone.publishes()
            body = encode(msgspec.structs.replace(batch, sent_s=time.time()))
            assert (await lone.node._ingest.submit(f"Bearer {file.token}", body))[0] == 200
            await lone.node._losses.note_loss(lone.cell, lone.node._cells[lone.cell].replica.losses)
            if emptied:
                await lone.until(lambda: "data may be lost" in str(lone.node._status().problems))
            assert lone.repaired() == emptied

    asyncio.run(asyncio.wait_for(story(), 120))


def test_a_batch_that_waited_out_the_nodes_pause_is_not_blamed_on_the_gateways_clock(tmp_path, monkeypatch):
    lone = Lone(tmp_path / "site", monkeypatch)

    def blamed(gateway, sent_s, now_s):
        ingest = lone.node._ingest
        ingest._statuses.note(
            [Submission(Batch(gateway, sent_s, [], plan=1), print, [], True, monotonic_s())], now_s
        )
        return any("off by" in str(each.notices) for each in ingest.gateway_statuses())

    async def story():
        async with lone.running():
            now_s, gateway = time.time(), lone.site.plans[0].cells[0].gateways[0]
            assert not blamed(gateway, now_s - 100, now_s - 100)
            assert not blamed(gateway, now_s - 90, now_s) and not blamed(gateway, now_s - 80, now_s + 0.5)
            assert blamed(gateway, now_s - 80, now_s + 10)

    asyncio.run(story())


@pytest.mark.parametrize(("steady", "status"), [(True, 503), (None, 503), (False, 200)])
def test_a_node_that_stands_aside_still_judges_a_clock_that_has_no_proof(
    tmp_path, monkeypatch, steady, status
):
    """Every replica can stand aside at once, each for another cell, and no report is sent without a proof."""
    lone = Lone(tmp_path / "site", monkeypatch)
    file = GatewayFile.load(lone.site.path, lone.site.plans[0].cells[0].gateways[0])
    monkeypatch.setattr(Forwarder, "stands_aside", lambda _: True)

    async def story():
        async with lone.running():
            await lone.publishes()
            batch = Batch(file.roster.gateway, time.time(), [], steady=steady)
            return await lone.node._ingest.submit(f"Bearer {file.token}", encode(batch))

    assert asyncio.run(asyncio.wait_for(story(), 120))[0] == status
