"""Both ends of OSCORE, joined by hand."""

import asyncio
import contextlib
import hashlib
from functools import partial

import msgspec

from tests.gateway.centre import until
from vicinal.core.reports.coap import CHANGED, UNAUTHORIZED
from vicinal.core.reports.report import Batch
from vicinal.gateway.uplink.oscore_client import Answer, OscoreClient
from vicinal.node.ingest.datagrams import DatagramServer
from vicinal.node.ingest.keyring import NodeKeyring
from vicinal.node.ingest.oscore_server import OscoreServer
from vicinal.site import paths
from vicinal.site.auth.bearer import sender_id
from vicinal.site.auth.oscore import master_secret
from vicinal.site.auth.tokens import Access
from vicinal.site.gateway_file import Secret

PROOF = hashlib.sha256(b"a token").hexdigest()
KID, SECRET = sender_id(PROOF), master_secret(b"a node's key", PROOF)


class OneToken:
    gateway, lasting, in_force = "g", True, ("1",)

    def secrets(self, kid):
        return (PROOF, [Secret(SECRET, "1")]) if kid == KID and self.gateway else ("", [])

    def serials(self):
        return list(self.in_force)

    def revision(self):
        return hash(self.gateway)

    def holder(self, proof):
        return self.gateway if proof == PROOF else None, self.lasting


class Pair:
    """It begins with a context established."""

    def __init__(self):
        self.sent, self.keyring, self.now_s = [], OneToken(), 0.0
        self.restart_gateway()
        self.restart_node()
        assert self.post(b"first") == Answer(UNAUTHORIZED, b"")
        assert self.post(b"first") == Answer(CHANGED, b"receipt")

    def restart_gateway(self):
        self.gateway = OscoreClient(SECRET, KID)

    def restart_node(self):
        self.node = OscoreServer(self.keyring, lambda *sending: self.sent.append(sending))

    def hear(self, data, source="here"):
        self.node.follow_keys()
        return self.node.hear(data, source, self.now_s)

    def post(self, body, receipt=b"receipt", block=b""):
        self.last = self.gateway.request(body, block)
        if request := self.hear(self.last):
            self.node.answer(request, CHANGED, receipt, self.now_s)
        return self.gateway.hear(self.sent[-1][0])


async def post(client, caller, body):
    caller.setblocking(False)
    caller.send(client.request(body))
    return client.hear(await asyncio.wait_for(asyncio.get_running_loop().sock_recv(caller, 2000), 20))


class Ports:
    """The replicas' UDP ports."""

    def __init__(self, centre, stack):
        self.centre, self.drops, self._tasks = centre, lambda data: False, set()
        self.servers = []
        for replica, link in zip(centre.replicas, centre.file.links, strict=True):
            keyring = NodeKeyring(paths.node_key(centre.site.path, link.name), Access(centre.site.path))
            replica.secret_for = keyring.secret_for
            server = stack.enter_context(
                contextlib.closing(DatagramServer(keyring, partial(self._take, replica)))
            )
            server.listen(link.host, link.port)
            self.servers.append(server)
            server._oscore.hear = partial(self._unless_dropped, server._oscore.hear)

    def _unless_dropped(self, hear, data, *rest):
        return None if self.drops(data) else hear(data, *rest)

    def _take(self, replica, arrivals):
        async def answer(arrival):
            arrival.reply(200, await replica.answer(msgspec.msgpack.decode(arrival.body, type=Batch)))

        self._tasks.update(asyncio.create_task(answer(each)) for each in arrivals)

    def batches(self):
        return sorted(
            (each for replica in self.centre.replicas for each in replica.batches), key=lambda b: b[0]
        )

    async def next_report(self, by_datagram, fell_back=False):
        def has_come():
            live = (batch for _, batch in self.batches()[before:] if len(batch.reports) == 1)
            return any((bool(each.echo_held_s), each.fell_back) == (by_datagram, fell_back) for each in live)

        before = len(self.batches())
        await until(has_come, 60)

    def connections(self):
        return [len(replica.connections) for replica in self.centre.replicas]
