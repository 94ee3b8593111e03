"""Read services on real stores and sockets, over a stand-in for the protocol that a test can steer."""

import asyncio
import gc
import http.client
import json
import threading
import time
from collections import Counter
from functools import cache
from urllib.parse import urlsplit

import msgspec
import numpy as np

from tests.ports import free_ports
from tests.publisher.town import make_publisher, make_readings, reports
from vicinal.api.http.server import serve
from vicinal.client import Client
from vicinal.core.errors import Unavailable, VicinalError
from vicinal.core.sensors.city import City
from vicinal.core.settings.configuration import CellConfiguration
from vicinal.replication.store import FOREVER, Value
from vicinal.replication.trust import Windows
from vicinal.results import codec
from vicinal.schema.upstream import CellStatus, GatewayStatus, NodeStatus, ReceiverStatus
from vicinal.schema.vitals import LinkVitals, Vitals
from vicinal.site.auth.tls import client_context
from vicinal.site.auth.tokens import reader_token
from vicinal.site.provisioning.create import create_site
from vicinal.site.settings import write_settings
from vicinal.site.site import Site
from vicinal.storage.store import SqliteStore
from vicinal.web import page

PERIOD = 2**40
"""What the version of an hour or a day has on top of its windows' versions."""
START_S = 1_700_006_400
"""Midnight, UTC."""
W = START_S // 10
ODD_IDS = ["a/b", "{x}", "=1+1", "..", "100% é?#&", 'say "hi",\nthen go', "history", " "]
DARK, REMOTE = 1, 2
"""Gateways that tests silence. The first is estimated, and the second unknown."""


def small_city(gateways=6, each=6):
    size = gateways * each
    return City.from_columns(
        [*ODD_IDS, *(f"s{i}" for i in range(len(ODD_IDS), size))],
        [f"g{i // each}" for i in range(size)],
        [f"d/{i // (2 * each)}" for i in range(size)],
        np.arange(size) % 3,
        50 + np.arange(size) * 1e-3,
        5 + np.arange(size) % each * 1e-4,
    )


def until(condition, seconds=30):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.02)
    return result


async def cancel_other_tasks():
    while others := asyncio.all_tasks() - {asyncio.current_task()}:
        for task in others:
            task.cancel()
        await asyncio.wait(others)


def strict(text):
    def refuse(constant):
        raise AssertionError(f"{constant} is not JSON")

    return json.loads(text, parse_constant=refuse)


class Protocol:
    """One node's `Upstream`. A claim is true if this node's store and a reachable peer's both match it."""

    def __init__(self, rig, node):
        self.rig, self.node = rig, node
        self.hints = asyncio.Queue()
        self.calls = self.checks = 0
        self.damage = []
        self.before_answer = None
        self.handler = None
        self.narrow = ()

    async def confirm(self, claims):
        self.calls += 1
        while self.node in self.rig.paused:
            await asyncio.sleep(0.01)
        verdicts = [await self.holds(claim) for claim in claims]
        if self.before_answer:
            await self.before_answer(claims)
        return verdicts

    async def holds(self, claim):
        rig = self.rig
        replicas = rig.site.cell(claim.cell).replicas
        peers = [name for name in replicas if name != self.node and name not in rig.cut | rig.paused]
        peers = [name for name in peers if claim.first >= rig.trusted[name]]
        if self.node in rig.cut or not peers or claim.first < rig.trusted[self.node]:
            raise Unavailable("no majority")
        stores = [rig.stores[name, claim.cell] for name in (self.node, *peers)]
        own, *others = [store.digest(claim.first, claim.end) == claim.digest for store in stores]
        return own and any(others)

    def check(self, node, claims, then):
        self.checks += 1
        if node not in self.rig.paused:
            asyncio.ensure_future(self._check(node, claims)).add_done_callback(
                lambda task: task.cancelled() or then(task.result())
            )

    async def _check(self, node, claims):
        rig = self.rig
        if node != self.node and {node, self.node} & rig.cut:
            return []
        verdicts = [
            claim.first >= rig.trusted[node]
            and rig.stores[node, claim.cell].digest(claim.first, claim.end) == claim.digest
            for claim in claims
        ]
        if self.before_answer:
            await self.before_answer(claims)
        return verdicts

    async def trusted_from(self):
        rig = self.rig
        heard = set() if self.node in rig.cut else set(rig.names) - rig.cut - rig.paused - {self.node}
        return {
            cell.id: [rig.trusted[name] for name in (self.node, *heard.intersection(cell.replicas))]
            for cell in rig.site.cells_of(self.node)
        }

    async def decidable(self, cell):
        own, *peers = (await self.trusted_from()).get(cell, [FOREVER])
        return Windows().and_from(max(own, min(peers, default=FOREVER)))

    async def ask(self, node, cell, request, timeout_s, bulk):
        while node in self.rig.paused:
            await asyncio.sleep(0.01)
        if node not in self.rig.services or {node, self.node} & self.rig.cut:
            raise Unavailable(f"cannot reach {node}")
        try:
            return await self.rig.protocols[node].handler(cell, request)
        except VicinalError as error:
            raise Unavailable(str(error)) from None

    def answer_with(self, handler):
        self.handler = handler

    async def commits(self):
        while True:
            yield await self.hints.get()

    async def whole_status(self):
        return await self.status()

    async def status(self):
        coverage = {"source": "shadow", "scope": "district", "kind": "pm25", "confidence": 0.95}
        health = {"coverage": [coverage | {"coverage": 0.97, "samples": 40}], "skipped_reports": 0}
        cells = []
        for cell in self.rig.site.cells_of(self.node):
            extent = await self.rig.stores[self.node, cell.id].extent()
            able = self.node not in self.rig.cut
            cells.append(CellStatus(cell.id, able, able, 3, 4, extent and extent[1], 0.25, 0.2, 7, health))
        peers = {node.name: node.name not in self.rig.cut for node in self.rig.site.settings.nodes}
        del peers[self.node]
        gateways = [GatewayStatus("g0", START_S, 12, ["[bold]its clock is wrong"])]
        counters = {"reports_stored": 5, "link_connections": 2, "link_handshakes": 2, "link_evictions": 0}
        counters |= {"reports_stored_plain": 4}
        counters |= {"link_datagrams": 3, "link_datagrams_taken": 2, "link_datagrams_shed": 0}
        receivers = [ReceiverStatus("hook", "webhook", "example.org", START_S, None, 0)]
        vitals = Vitals(links=[LinkVitals(peer, bytes_per_s=1e6) for peer in peers])
        return NodeStatus(
            self.node,
            time.time(),
            0.0,
            peers,
            cells,
            gateways,
            [],
            counters,
            receivers=receivers,
            vitals=vitals,
        )

    async def obstacles_to_stopping(self):
        return []

    async def stoppages(self):
        return []

    async def submit(self, authorization, body):
        return 200, msgspec.msgpack.encode({"authorization": authorization, "size": len(body)})

    async def model(self, cell):
        return self.rig.models[cell]

    async def damaged(self, cell, window):
        self.damage.append((cell, window))


class Rig:
    def __init__(self, path, nodes=3, city=None, secure=False, **options):
        addresses = [f"127.0.0.1:{port}" for port in free_ports(nodes)]
        site = create_site(path, city or small_city(), addresses, **options)
        settings = msgspec.structs.replace(site.settings, reader_tls=secure, public_reads=not secure)
        write_settings(site.path, settings)
        self.site = Site.open(path)
        self.names = [node.name for node in settings.nodes]
        self.cut, self.paused = set(), set()
        self.trusted = dict.fromkeys(self.names, 0)
        """The first window that each node is trusted with."""
        self.stores, self.protocols, self.services, self.serials = {}, {}, {}, Counter()
        self.loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self.loop.run_forever, daemon=True)
        self._thread.start()
        self._clients, self.models = [], {}
        self.block = cache(self._block)

    def __enter__(self):
        self.start(*self.names)
        return self

    def __exit__(self, *_):
        for client in self._clients:
            client.close()
        self.stop(*self.services)
        for store in self.stores.values():
            self.run(store.close())
        self.run(cancel_other_tasks())
        self.loop.call_soon_threadsafe(self.loop.stop)
        self._thread.join()
        self.loop.close()
        # `serve` froze this process's objects, and earlier rigs' files would stay open with them.
        gc.unfreeze()
        gc.collect()

    @property
    def cell(self):
        return self.site.plans[0].cells[0].id

    def run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result(120)

    def open_stores(self):
        for name in self.names:
            for cell in self.site.cells_of(name):
                if (name, cell.id) not in self.stores:
                    self.stores[name, cell.id] = self.run(SqliteStore.open(self.site.data_dir(name), cell.id))

    def start(self, *names):
        async def start(name):
            folder = self.site.data_dir(name)
            self.protocols[name] = protocol = Protocol(self, name)
            self.services[name] = asyncio.create_task(
                serve(Site.open(self.site.path), name, folder, protocol, page.ROUTES)
            )

        self.open_stores()
        for name in names:
            self.run(start(name))
        until(lambda: all(self.protocols[name].handler for name in names))

    def stop(self, *names):
        async def stop(task):
            task.cancel()
            await asyncio.wait([task])
            assert task.cancelled(), task.exception()

        for name in names:
            self.run(stop(self.services.pop(name)))

    def _block(self, cell, silent, seed, name):
        layout = self.site.layout(cell, name)
        publisher = make_publisher(layout, unknown_gateways=[REMOTE])
        publisher.configuration = CellConfiguration(layout, places=self.site.of_cell(cell, name).places)
        heard = reports(layout, make_readings(layout, seed), silent, W)
        return codec.decode(*publisher.build(W, None, heard, []))

    def value(self, cell, window, serial, silent=(), seed=0, under=None):
        """A real block moved to this window, with every row's version set to the serial."""
        name = (self.site.configurations[under - 1] if under else self.site.due(window)).name
        block = self.block(cell, tuple(silent), seed, name)

        def stamped(rows):
            return type(rows)(**vars(rows) | {"version": np.full_like(rows.version, serial)})

        head = vars(block.summary) | {
            "window": window,
            "configuration": name,
            "districts": stamped(block.summary.districts),
        }
        parts = {"summary": type(block.summary)(**head), "sensors": stamped(block.sensors)}
        return Value(window, serial, b"", *codec.encode(type(block)(**vars(block) | parts)))

    def publish(self, windows, on=None, cell=None, silent=(), seed=0, under=None):
        """Commits the next serial of each window, on every replica of every cell unless told otherwise."""
        windows = [windows] if isinstance(windows, int) else list(windows)
        for each in self.site.plan_at(windows[0]).cells:
            if cell in (None, each.id):
                self.serials.update((each.id, window) for window in windows)
                values = [
                    self.value(each.id, w, self.serials[each.id, w], silent, seed, under) for w in windows
                ]
                self.run(self.commit(each.id, values, on or each.replicas))

    async def commit(self, cell, values, nodes):
        await asyncio.gather(*(self.stores[name, cell].commit(values) for name in nodes))
        for name in nodes:
            self.protocols[name].hints.put_nowait((cell, values[-1].window, values[-1].serial))

    def await_worker(self, node):
        """Until a node's first worker has started, its status may leave out the silent gateways."""
        until(lambda: self.get("/v1/status", node)["silent_gateways"] is not None, 120)

    def url(self, node):
        return self.site.reader_urls()[self.names.index(node)]

    def client(self, *nodes, timeout_s=10.0):
        urls = [self.url(node) for node in nodes or self.names]
        path = self.site.path
        self._clients.append(Client(urls, reader_token(path), client_context(path), timeout_s))
        return self._clients[-1]

    def open(self, path, node="n1", headers=None, method="GET", body=None):
        place = urlsplit(self.url(node))
        if place.scheme == "https":
            context = client_context(self.site.path)
            connection = http.client.HTTPSConnection(place.netloc, timeout=60, context=context)
        else:
            connection = http.client.HTTPConnection(place.netloc, timeout=60)
        if headers is None:
            headers = {"Authorization": f"Bearer {reader_token(self.site.path)}"}
        connection.request(method, path, body, headers | {"Connection": "close"})
        return connection.getresponse()

    def raw(self, *args, **kwargs):
        """Here a node's first worker starts only once a read needs it, so `/readyz` waits for that."""

        def answer():
            with self.open(*args, **kwargs) as response:
                body = response.read()
            return b"cannot read its history yet" not in body and (response.status, body)

        return until(answer, 120)

    def get(self, path, node="n1", expect=200):
        status, body = self.raw(path, node)
        assert status == expect, body
        return strict(body)


class Stream:
    """One connection to /v1/changes."""

    def __init__(self, rig, query="", node="n1", cursor=None):
        headers = {"Authorization": f"Bearer {reader_token(rig.site.path)}"}
        self.response = rig.open(
            f"/v1/changes?{query}", node, headers | ({"Last-Event-ID": cursor} if cursor else {})
        )
        assert self.response.status == 200, self.response.read()
        self.cursor = cursor
        assert self.event()[0] == "heartbeat"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.response.close()

    def event(self):
        fields = {}
        while (line := self.response.readline().decode()) != "\n":
            assert line, "the stream ended"
            name, _, value = line[:-1].partition(": ")
            fields[name] = value
        self.cursor = fields.get("id", self.cursor)
        return fields["event"], strict(fields["data"])

    def results(self):
        for _ in range(200):
            kind, data = self.event()
            if kind != "heartbeat":
                assert kind == "results", data
                return data
        raise AssertionError("no results came")
