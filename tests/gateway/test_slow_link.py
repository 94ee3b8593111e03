"""A backlog gets through however slow the link is, and the gateway says so if it does not."""

import asyncio
import time
from contextlib import suppress

import msgspec
import pytest

from tests.gateway.centre import Centre
from tests.gateway.pole import START, Pole
from verification.simulation.loop import VirtualLoop
from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import FORMAT, Batch, Outcome, Receipt, Report
from vicinal.core.timing import Timing
from vicinal.gateway.uplink.http import Link, _Connection


class Wire:
    """It takes a request at once, as a modem may, and carries so many bytes a second each way."""

    def __init__(self, bytes_per_s, receipt):
        self.connection, self._bytes_per_s, self._body = (
            _Connection(),
            bytes_per_s,
            msgspec.msgpack.encode(receipt),
        )
        self.connection.connection_made(self)

    def write(self, request):
        answer, step = b"HTTP/1.1 200 \r\nContent-Length: %d\r\n\r\n%b" % (len(self._body), self._body), 4096
        for at in range(0, len(answer), step):
            after_s = (len(request) + at) / self._bytes_per_s
            asyncio.get_running_loop().call_later(
                after_s, self.connection.data_received, answer[at : at + step]
            )

    def is_closing(self):
        return False

    def get_extra_info(self, _):
        return None

    def abort(self):
        pass


@pytest.mark.parametrize("bytes_per_s", [600, 2000, 16_000, 62_500])
@pytest.mark.parametrize(("report_bytes", "receipt_bytes"), [(10**6, 0), (7000, 0), (0, 10**6)])
def test_the_largest_report_or_receipt_gets_through(tmp_path, bytes_per_s, report_bytes, receipt_bytes):
    link = Link(Centre(tmp_path, Timing()).file)
    report = Report(FORMAT, "g", 5, 0, b"", b"", b"", covariance=bytes(report_bytes))

    async def is_delivered():
        while monotonic_s() < 3 * 10**6 / bytes_per_s:
            link._idle[0] = [
                Wire(bytes_per_s, Receipt(0.0, [Outcome.STORED], "x" * receipt_bytes)).connection
            ]
            with suppress(Unavailable):
                return await link.post(0, Batch("g", time.time(), [msgspec.msgpack.encode(report)]))
        return False

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        assert runner.run(is_delivered())


@pytest.mark.parametrize("others_get_through", [False, True])
def test_a_report_that_keeps_failing_is_a_problem_unless_all_do(tmp_path, monkeypatch, others_get_through):
    pole = Pole(tmp_path, monkeypatch, Timing(10, 10))
    pole.prove()
    pole.post([("s000", START - 100, 20)])
    pole.run(5, online=False)
    outbox = pole.core.outbox

    def answer(outcome):
        entries = outbox.due(64, time.time(), set())
        outbox.settle(entries, Receipt(time.time(), [outcome] * len(entries), "it is loading"))
        if others_get_through:
            outbox.settle([], Receipt(time.time(), []))
        pole.true_s += 10
        return "not drained: it is loading" in " ".join(pole.core.dropped())

    assert [answer(Outcome.RETRY) for _ in range(20)] == [False] * 11 + [others_get_through] * 9
    assert not answer(Outcome.STORED)
