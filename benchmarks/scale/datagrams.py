"""A node's CPU time for a datagram and its receipt: socket, cipher and framing, with nothing stored.

python benchmarks/scale/datagrams.py [GATEWAYS]
"""

import asyncio
import contextlib
import gc
import random
import socket
import statistics
import tempfile
import time
from pathlib import Path

import typer
import uvloop

from vicinal.core.reports import coap
from vicinal.gateway.uplink.oscore_client import OscoreClient
from vicinal.live.harness import prepare
from vicinal.node.ingest.datagrams import DatagramServer
from vicinal.node.ingest.keyring import NodeKeyring
from vicinal.site import paths
from vicinal.site.auth.bearer import sender_id, token_proof
from vicinal.site.auth.tokens import Access
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.site import Site

BATCH, RECEIPT, AT_ONCE, WINDOWS = bytes(243), bytes(286), 96, 7


def take_round(arrivals: list) -> None:
    for each in arrivals:
        each.reply(200, RECEIPT)


async def window_us(server: DatagramServer, caller: socket.socket, clients: list, code: int) -> float:
    random.shuffle(clients)
    spent_s = 0.0
    for first in range(0, len(clients), AT_ONCE):
        for client in (some := clients[first : first + AT_ONCE]):
            caller.send(client.request(BATCH))
        began_s = time.thread_time()
        await server.drained()
        await asyncio.sleep(0)
        spent_s += time.thread_time() - began_s
        assert all(client.hear(caller.recv(2000)).code == code for client in some)
    return 1e6 * spent_s / len(clients)


async def measure(site: Site) -> None:
    node, access, clients = site.settings.nodes[0], Access(site.path), []
    keyring = NodeKeyring(paths.node_key(site.path, node.name), access)
    for name in site.newest.sensors.gateway_ids:
        token = GatewayFile.read(site.path, name).token
        clients.append(OscoreClient(keyring.secret_for(name, token), sender_id(token_proof(token))))
    with (
        contextlib.closing(DatagramServer(keyring, take_round)) as server,
        socket.socket(type=socket.SOCK_DGRAM) as caller,
    ):
        server.listen(node.host, node.link_port)
        caller.connect((node.host, node.link_port))
        gc.disable()
        meeting = [
            await window_us(server, caller, clients, code) for code in (coap.UNAUTHORIZED, coap.CHANGED)
        ]
        steady = [await window_us(server, caller, clients, coap.CHANGED) for _ in range(WINDOWS)]
    print(f"After a start: {meeting[0]:.0f} + {meeting[1]:.0f} µs a gateway.")
    print(f"Then {statistics.median(steady):.1f} µs a report ({min(steady):.1f} to {max(steady):.1f}).")


def main(gateways: int = typer.Argument(17_000)) -> None:
    with tempfile.TemporaryDirectory() as folder:
        prepare(path := Path(folder, "site"), gateways, 1, sensors_per_gateway=3, history=0, light=True)
        with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
            runner.run(measure(Site.open(path)))


if __name__ == "__main__":
    typer.run(main)
