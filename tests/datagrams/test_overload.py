"""A large site's cold start at one node that is far too slow for it, on a virtual clock.

The node's queues, OSCORE and the gateways' budgets are real. Each packet costs the node time, even if it is
shed, and its event loop has much else to do. A gateway here stands for 50, and so costs as much.
"""

import asyncio
import hashlib
import random
from collections import Counter
from contextlib import suppress
from types import SimpleNamespace

import pytest

from verification.simulation.loop import VirtualLoop
from vicinal.core.reports import coap
from vicinal.gateway.uplink import send_budget
from vicinal.gateway.uplink.oscore_client import OscoreClient
from vicinal.gateway.uplink.send_budget import Need, SendBudget
from vicinal.node.ingest import datagrams
from vicinal.site.auth.bearer import sender_id
from vicinal.site.gateway_file import Secret

GATEWAYS, WINDOW_S, WINDOWS = 340, 10, 30
PACKET_S, CHALLENGE_S, REPORT_S, OTHER_TURN_S = 0.0025, 0.03, 0.004, 0.02
PROOFS = {
    sender_id(proof): proof for proof in (hashlib.sha256(b"%d" % n).hexdigest() for n in range(GATEWAYS))
}


class Site:
    def __init__(self, seed, monkeypatch):
        self.loop, self.draw, self.socket, self.silent = VirtualLoop(), random.Random(seed), [], False
        self.packets, self.prompt = Counter(), Counter()
        """By window."""
        monkeypatch.setattr(datagrams, "monotonic", self.loop.time)
        monkeypatch.setattr(datagrams, "REQUESTS_AT_ONCE", 4)
        monkeypatch.setattr(datagrams, "CHALLENGES_AT_ONCE", 1, raising=False)
        monkeypatch.setattr(send_budget, "time", SimpleNamespace(monotonic=self.loop.time))
        self.server = datagrams.DatagramServer(self, self.take_round)
        self.server._port = self

    def spend(self, seconds):
        self.loop._now_s += seconds

    def read(self):
        read, self.socket = self.socket, []
        self.spend(PACKET_S * len(read))
        return [] if self.silent else read

    def send(self, data, hear):
        self.spend(PACKET_S)
        hear(data)

    def send_some(self):
        pass

    def secrets(self, kid):
        self.spend(CHALLENGE_S)
        return PROOFS[kid], [Secret(kid, "1")]

    def serials(self):
        return ["1"]

    def revision(self):
        return 1

    def holder(self, proof):
        return proof, True

    def take_round(self, arrivals):
        for each in arrivals:
            self.spend(REPORT_S)
            each.reply(200, b"receipt")

    async def gateway(self, kid):
        client, budget, loop = OscoreClient(kid, kid), SendBudget(lambda: 5.0), self.loop

        async def ask():
            """Copies leave after 0.5 s, with doubling pauses, as far as the budget allows."""
            request, answers, began_s = client.request(b"report"), asyncio.Queue(), loop.time()
            for gap_s in 0.5, 0.5, 1, 2, 4:
                if loop.time() == began_s or budget.spend(Need.COPY):
                    self.packets[int(loop.time() // WINDOW_S)] += 1
                    self.socket.append((request, lambda data: answers.put_nowait(data)))
                with suppress(TimeoutError):
                    if answer := client.hear(await asyncio.wait_for(answers.get(), gap_s)):
                        return answer.code
            return None

        while (window := int(loop.time() // WINDOW_S) + 1) < WINDOWS:
            await asyncio.sleep(window * WINDOW_S + self.draw.random() / 10 - loop.time())
            budget.spend(Need.NEW_REPORT)
            while (code := await ask()) == coap.UNAUTHORIZED:
                pass
            if code:
                budget.earn(wait_s := loop.time() - window * WINDOW_S)
                self.prompt[window] += wait_s < 8

    def play(self, silent=()):
        async def run():
            gateways = asyncio.gather(*map(self.gateway, PROOFS))
            while not gateways.done():
                self.silent = self.loop.time() // WINDOW_S in silent
                self.spend(OTHER_TURN_S)
                self.server._read()
                await asyncio.sleep(0)
            gateways.result()

        self.loop.run_until_complete(run())
        self.loop.close()


@pytest.mark.parametrize("seed", range(2))
def test_a_cold_start_converges_and_so_does_a_stall_in_which_gateways_send_little(seed, monkeypatch):
    (site := Site(seed, monkeypatch)).play(silent=range(18, 24))
    assert site.prompt[1] < GATEWAYS / 2
    assert [site.prompt[window] for window in (16, 17, 27, 28)] == [GATEWAYS] * 4
    assert max(site.packets[window] for window in range(20, 24)) <= 1.05 * GATEWAYS
