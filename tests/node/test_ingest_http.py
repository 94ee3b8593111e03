import asyncio
from random import Random
from types import SimpleNamespace

import pytest

from vicinal.aio import monotonic_s
from vicinal.core.reports.report import Batch
from vicinal.node.ingest.http import Inlet
from vicinal.node.ingest.submission import Submission
from vicinal.site.auth.bearer import bearer_proof

POST = b"POST /v1/reports HTTP/1.1\r\nHost: n1\r\nAuthorization: Bearer x\r\n"


class Wire:
    def __init__(self):
        self.sent, self.closing, self.rank = b"", False, 0

    def write(self, data):
        self.sent += b"" if self.closing else data

    def close(self):
        self.closing = True

    abort = close

    def prove(self, rank):
        pass


def exchange(*chunks, revoked_after=99):
    """What the server sent, whether it hung up, and the requests that it passed on."""
    requests, replies, wire = [], [], Wire()

    def take(gateway, body, reply, _waited_s):
        requests.append((gateway, body))
        replies.append(reply)

    def identify(proof, new_connection):
        return ("g1", 0) if proof == bearer_proof("Bearer x") and len(requests) < revoked_after else None

    inlet = Inlet(SimpleNamespace(identify=identify, take=take), wire)
    for chunk in chunks:
        if not wire.closing:
            inlet.data_received(chunk)
        while replies:
            replies.pop()(200, b"\x81ok")
    return wire.sent, wire.closing, requests


@pytest.mark.parametrize(
    "request_bytes",
    [
        POST + b"Content-Length: 3\r\n\r\nabc",
        POST + b"Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n2\r\nbc\r\n0\r\n\r\n",
    ],
)
def test_requests_split_anywhere_share_a_connection(request_bytes):
    for cut in range(1, len(request_bytes)):
        sent, closed, requests = exchange(request_bytes[:cut], request_bytes[cut:], request_bytes)
        assert requests == [("g1", b"abc")] * 2
        assert (sent.count(b"HTTP/1.1 200"), closed) == (2, False)


@pytest.mark.parametrize(
    ("chunks", "status"),
    [
        ([b"GET / HTTP/1.1\r\n\r\n"], b"404"),
        ([POST.replace(b"Bearer x", b"Bearer y") + b"Content-Length: 3\r\n\r\n"], b"401"),
        ([b"\x00\x01 hello"], b"400"),
        ([POST + b"Content-Length: 99999999\r\n\r\n"], b"413"),
        ([POST + b"Transfer-Encoding: chunked\r\n\r\n200000\r\n", bytes(1 << 21)], b"413"),
        ([POST + b"X: ", b"a" * (1 << 21)], b"413"),
    ],
)
def test_anything_else_is_refused_at_once(chunks, status):
    sent, closed, requests = exchange(*chunks)
    assert (sent.split()[1], closed, requests) == (status, True, [])


def test_a_repeated_head_takes_any_length_and_its_token_is_checked_each_time():
    bodies = [b"abc", b"", b"\r\n\r\n" * 99, b"x"]
    posts = [POST + b"Content-Length: %d\r\n\r\n%b" % (len(body), body) for body in bodies]
    sent, closed, requests = exchange(*posts, posts[2][:-1], posts[2][-1:], posts[0], revoked_after=5)
    assert [body for _, body in requests] == [*bodies, bodies[2]]
    assert closed and sent.count(b"HTTP/1.1 200") == 5 and sent.count(b"HTTP/1.1 401") == 1


def test_a_client_that_pipelines_is_disconnected():
    whole = POST + b"Content-Length: 3\r\n\r\nabc"
    assert exchange(whole, whole * 2)[1]


def test_damaged_requests_get_one_answer_at_most():
    random, whole = Random(3), POST + b"Content-Length: 3\r\n\r\nabc"
    for _ in range(500):
        damaged = bytearray(whole)
        damaged[random.randrange(len(whole))] = random.randrange(256)
        assert exchange(bytes(damaged))[0].count(b"Content-Length") <= 1


def test_the_time_that_a_request_takes_to_come_is_no_error_of_the_gateways_clock(monkeypatch):
    waited_s = []
    ingest = SimpleNamespace(identify=lambda *_: ("g1", 0), take=lambda *taken: waited_s.append(taken[3]))
    inlet = Inlet(ingest, Wire())
    for now_s, chunk in ((0.0, POST + b"Content-Length: 4\r\n\r\nbo"), (100.0, b"dy")):
        monkeypatch.setattr("vicinal.node.ingest.http.monotonic", lambda now_s=now_s: now_s)
        inlet.data_received(chunk)

    async def timely():
        submission = Submission(Batch("g1", 0.0, []), print, [], True, monotonic_s() - waited_s[0])
        return [submission.is_timely(now_s) for now_s in (-5, 101, 140)]

    assert asyncio.run(timely()) == [False, True, False]
