"""The quick path only accepts: whatever it takes, the path for any batch treats in just the same way."""

import asyncio
import math
import re
import time
from collections import Counter
from functools import partial
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from tests.admin.editing import decide
from tests.alerts.asking import get
from tests.gateway.mutants import ODD, mutants
from tests.gateway.street import make_readings
from tests.node import lone
from tests.node.changing import city_of, rows_of
from tests.node.tier import Tier
from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import FORMAT, Batch, ChainProof, Outcome, Receipt, Revocation, decode_report
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.live.harness import LiveCity, prepare
from vicinal.node.cluster.witnesses import named_by
from vicinal.node.ingest.late_edits import LateEdits
from vicinal.node.ingest.routing_table import Routes
from vicinal.node.ingest.statuses import GatewayStatuses
from vicinal.node.ingest.submission import Arrival
from vicinal.node.messages.cluster import Release
from vicinal.replication.gateway_clocks import GatewayClocks
from vicinal.site.gateway_file import GatewayFile

pytestmark = pytest.mark.live
encode = msgspec.msgpack.encode
FIELDS = {
    "gateway": ["a stranger"],
    "backlog": [3],
    "notices": [["help"]],
    "dropped": [["a reading"]],
    "plan": [0, 2, 9],
    "format": [1, 3, FORMAT + 1],
    "withheld": [2],
    "schedule": [None, 0, 9],
    "revoked": [7],
    "steady": [None, False],
    "acknowledged": [None, (5, 60.0), (5, math.nan)],
    "jumped_s": [40],
    "newest": [2, 9],
    "newest_made_s": [1.0, math.nan],
    "proof": [ChainProof(1), ChainProof(2)],
    "token": ["its own"],
    "echo_held_s": [9.0, math.nan],
    "fell_back": [True],
}


class Bench:
    """A node of several cells, whose writes and whose hearing of clocks are noted and go no further."""

    def __init__(self, path, monkeypatch):
        tier = partial(Tier, gateways=24, timing=Timing(2, 1), sensors_max=400)
        monkeypatch.setattr(lone, "Tier", tier)
        self.lone, self._monkeypatch = lone.Lone(path, monkeypatch), monkeypatch
        site = self.lone.site
        self.files = [GatewayFile.load(site.path, name) for name in site.newest.city.gateway_ids]
        self.failing = set()

    async def begin(self):
        node = self.lone.node
        self.ingest = node._ingest
        await self.lone.until(lambda: node._clock.vouched_s(monotonic_s()) and node._member.is_current())
        await self.lone.until(lambda: self.lone.extent()[1])
        self._monkeypatch.setattr(node._forwarder, "store", self._store)
        for name in ("hear_heartbeat", "hear_acknowledged"):
            self._monkeypatch.setattr(node._forwarder, name, partial(self._note, name))
        self._monkeypatch.setattr(node._member.witnesses, "hear_gateway", self._witness)
        self._monkeypatch.setattr(
            self.ingest._access, "revocations", lambda digest: (Revocation((str(digest),)),)
        )

    def _witness(self, batch):
        if named_by(batch) > self.lone.site.newest.number:
            self._note("a lost change", batch.gateway)

    def _note(self, what, gateway, *_):
        self.effects[what, gateway] += 1

    def _store(self, cell, packs, late=False):
        for pack in packs:
            self.effects.update(
                (cell, name, each) for name, each in zip(pack.gateways, pack.reports(), strict=True)
            )
        write = asyncio.get_running_loop().create_future()
        write.set_exception(Unavailable("no majority")) if cell in self.failing else write.set_result(None)
        return write

    def batch(self, file, ago=1, **fields):
        readings = make_readings(file.roster, file.timing.readings)
        readings[::3, 0] = math.nan
        window = file.timing.window_at(time.time()) - ago
        report = Aggregator(file.roster, file.timing, file.kind_table).close(window, readings)
        usual = {"gateway": file.roster.gateway, "sent_s": time.time(), "reports": [report], "plan": 1}
        usual |= {"format": FORMAT, "schedule": self.ingest._routes.schedule_to_know(), "steady": True}
        return Batch(**usual | {"acknowledged": (window - 1, time.time())} | fields)

    async def by_path(self, quick, arrivals):
        """Those that the path took, and all that came of them."""
        ingest, answers, self.effects = self.ingest, {}, Counter()
        clocks = self.lone.node._clock._gateways = GatewayClocks()
        for each in arrivals:
            clocks.hear(each.gateway, time.time() - monotonic_s() + 1, monotonic_s(), False)
            each.reply = partial(lambda key, *answer: answers.setdefault(key, []).append(answer), id(each))
        statuses = ingest._statuses = ingest._plain._statuses = GatewayStatuses(ingest._routes)
        statuses.troubled |= {file.roster.gateway for file in self.files[::4]}
        if quick:
            left = set(map(id, ingest._plain.take(arrivals, monotonic_s())))
            arrivals = [each for each in arrivals if id(each) not in left]
        else:
            with self._monkeypatch.context() as patch:
                patch.setattr(ingest._plain, "take", lambda given, _: given)
                ingest.take_round(arrivals)
                ingest.flush()
        steady = {name: clocks._steady[at] for name, at in clocks._places.items()}
        await asyncio.sleep(0)
        assert ingest.is_idle()
        names = {each.gateway for each in arrivals}
        said = {s.gateway: replace(s, heard_s=0) for s in ingest.gateway_statuses() if s.gateway in names}
        receipts = [[(status, timeless(body)) for status, body in answers.pop(id(each))] for each in arrivals]
        assert not answers
        return arrivals, (
            receipts,
            self.effects,
            [steady[each.gateway] for each in arrivals],
            ingest.fallen_back(),
            said,
        )

    async def compared(self, arrivals):
        taken, quickly = await self.by_path(True, arrivals)
        assert quickly == (await self.by_path(False, taken))[1]
        return taken, quickly[0]

    def play(self, story):
        async def run():
            async with self.lone.running():
                await self.begin()
                await story()

        asyncio.run(asyncio.wait_for(run(), 120))


def timeless(body):
    receipt = msgspec.msgpack.decode(body, type=Receipt)
    return replace(receipt, now_s=0, gateways_s=0, held_s=receipt.held_s // 4, retry_after_s=0)


def arrival(file, batch, **fields):
    return Arrival(file.roster.gateway, batch if isinstance(batch, bytes) else encode(batch), print, **fields)


def spoiled(bench, file, random):
    fields = {
        name: random.choice(FIELDS[name]) for name in random.sample(list(FIELDS), random.choice([0, 0, 1, 2]))
    }
    batch = bench.batch(file, random.choice([1] * 9 + [-9, 2, 30, 10**6]), **fields)
    report = batch.reports[0]
    match random.randrange(16):
        case 0 | 1 | 2:
            batch = replace(batch, reports=list(mutants(report, random.random(), 1))[-1:])
        case 3:
            batch = replace(
                batch, reports=random.choice([[], [report] * 2, bench.batch(bench.files[0]).reports])
            )
        case 4:
            extra = bytes(random.choice([100, 200]))
            batch = replace(batch, reports=[encode([*msgspec.structs.astuple(decode_report(report)), extra])])
        case 5:
            batch = replace(
                batch, reports=[encode(replace(decode_report(report), format=random.choice([0, 1, 7])))]
            )
        case 6:
            batch = replace(batch, sent_s=batch.sent_s + random.choice([-60, -20, 9, math.inf, math.nan]))
        case 7:
            batch = encode(
                msgspec.to_builtins(batch, builtin_types=[bytes])
                | {random.choice(list(FIELDS)): random.choice(ODD)}
            )
        case 8:
            batch = replace(batch, newest=2, newest_made_s=random.choice([1.0, 1e10]))
        case 9:
            batch = replace(batch, guesses=[f"{batch.gateway} of {file.roster.gateway} is in kelvin"])
        case 10 | 11:
            proof = random.choice([None, ChainProof(2)])
            batch = replace(batch, plan=bench.lone.site.newest.number, proof=proof)
        case 12:
            batch = list(mutants(encode(batch), random.random(), 1))[-1]
    return arrival(
        file, batch, waited_s=random.choice([0.0, 0.0, 4.0]), echo_age_s=random.choice([0, 0, 5.0])
    )


@pytest.fixture
def bench(tmp_path, monkeypatch, caplog):
    yield Bench(tmp_path / "site", monkeypatch)
    assert not [record for record in caplog.get_records("call") if record.exc_info]


@pytest.mark.parametrize("edited", [False, True])
def test_what_it_takes_of_spoiled_batches_fares_the_same_on_the_other_path(bench, edited, monkeypatch):
    cells = bench.lone.site.newest.cells
    assert sum(len(cell.gateways) for cell in cells) > len(bench.files), "some gateways must have two cells"
    if edited:
        rows = rows_of(bench.lone.site.newest.city)
        decide(bench.lone.site, 1, city_of(rows | {"added": next(iter(rows.values()))}))
    monkeypatch.setattr(Routes, "has_given_up", lambda _, number, made_s: (number, made_s) == (2, 1.0))
    monkeypatch.setattr(LateEdits, "may_concern", lambda _, cell, *__: edited and cell == cells[0].id)

    async def story():
        random, outcomes = Random(1), Counter()
        for _ in range(80):
            bench.failing = {cell.id for cell in cells if random.random() < 0.1}
            _, receipts = await bench.compared([spoiled(bench, file, random) for file in bench.files])
            outcomes.update(each.outcomes[0] for [(_, each)] in receipts)
        assert 150 < outcomes[Outcome.STORED] < 1300 and outcomes[Outcome.RETRY] > 5
        assert bench.ingest.counters["reports_stored_plain"] == outcomes[Outcome.STORED]

    bench.play(story)


def test_it_takes_usual_batches_even_with_a_backlog_but_not_from_a_gateway_with_an_order_or_a_limit(bench):
    async def story():
        ingest, names = bench.ingest, [file.roster.gateway for file in bench.files]
        taken, _ = await bench.compared([arrival(file, bench.batch(file)) for file in bench.files])
        assert len(taken) == len(names)
        ingest.orders.order_release(Release(names[0]))
        ingest._quota.charge_live(names[1:3], 7, [1 << 30, 100])
        behind = {"backlog": 3, "notices": ["reports are waiting"], "proof": ChainProof(1)}
        taken, _ = await bench.compared([arrival(file, bench.batch(file, **behind)) for file in bench.files])
        assert [each.gateway for each in taken] == names[2:]

    bench.play(story)


def test_terms_that_come_while_a_report_is_written_are_in_its_receipt(bench, monkeypatch):
    async def story():
        answers, routes = {}, bench.ingest._routes
        arrivals = [arrival(file, bench.batch(file)) for file in bench.files]
        for each in arrivals:
            each.reply = partial(lambda name, _, body: answers.update({name: timeless(body)}), each.gateway)
        bench.effects = Counter()
        assert not bench.ingest._plain.take(arrivals, monotonic_s())
        newer = routes.schedule_to_know() + 1
        monkeypatch.setattr(routes, "schedule_to_know", lambda: newer)
        await asyncio.sleep(0)
        assert len(answers) == len(arrivals)
        assert all(each.schedule.terms[-1].roster.gateway == name for name, each in answers.items())

    bench.play(story)


def test_real_gateways_send_plain_batches(tmp_path):
    """A field that gateways began to send in every batch would otherwise only make nodes slow."""

    async def plain_reports(url):
        found = re.search(r"^vicinal_reports_stored_plain_total\S* (\S+)", await get(url + "/metrics"), re.M)
        return float(found[1])

    async def story():
        prepare(tmp_path, 4, 3, nodes=1, timing=Timing(2, 1), history=0, lead_in_s=4, open_reads=True)
        with LiveCity(tmp_path) as live:
            await asyncio.to_thread(live.start_all)
            while await plain_reports(live.site.reader_urls()[0]) < 8:
                await asyncio.sleep(0.5)

    asyncio.run(asyncio.wait_for(story(), 120))
