"""The rules on nonces, replays, delay, revocation and amplification, with no sockets."""

import random
import zlib

import pytest

from tests.datagrams.ends import KID, SECRET, Pair
from vicinal.core.reports import coap
from vicinal.core.reports.coap import CHANGED, UNAUTHORIZED, USE_HTTPS
from vicinal.gateway.uplink import oscore_client
from vicinal.gateway.uplink.oscore_client import Answer
from vicinal.node.ingest import oscore_server
from vicinal.node.ingest.oscore_server import CHALLENGE_S
from vicinal.node.ingest.submission import DELAY_S_MAX, Arrival
from vicinal.site.auth import ccm, oscore

REFUSAL = Answer(UNAUTHORIZED, b"", protected=False)


def is_fresh(request, held_s):
    return Arrival("g", b"", print, 0.0, request.echo_age_s).is_fresh(held_s)


def test_a_copy_is_not_decrypted_and_gets_the_same_bytes_at_its_new_address(monkeypatch):
    pair = Pair()
    monkeypatch.delattr(oscore_server, "opened")
    assert pair.hear(pair.last, "there") is None
    assert pair.sent[-1] == (pair.sent[-2][0], "there")


def test_a_request_from_before_a_restart_is_not_taken():
    pair = Pair()
    pair.restart_node()
    assert [pair.hear(pair.last) for _ in range(3)] == [None] * 3


def test_a_challenge_runs_out():
    pair = Pair()
    pair.restart_node()
    assert pair.post(b"report").code == UNAUTHORIZED
    pair.now_s += CHALLENGE_S
    assert [pair.post(b"report").code for _ in range(2)] == [UNAUTHORIZED, CHANGED]


@pytest.mark.parametrize(
    ("held_s", "delay_s", "believed"), [(10, 0.1, True), (10, 2, False), (240, 0.1, True), (400, 0.1, False)]
)
def test_a_delayed_request_is_taken_but_its_time_is_not_believed(held_s, delay_s, believed):
    pair = Pair()
    pair.now_s += held_s + delay_s
    pair.hear(oscore_client.OscoreClient(SECRET, KID).request(b"another answer renews the Echo"))
    assert is_fresh(pair.hear(pair.gateway.request(b"report")), held_s) is believed


def test_only_a_new_context_or_a_long_silence_counts_as_a_return():
    pair, returned = Pair(), []
    for gap_s in 10, 60, 10:
        pair.now_s += gap_s
        returned.append(pair.hear(pair.gateway.request(b"report")).returned)
    pair.restart_gateway()
    pair.post(b"report")
    assert [*returned, pair.hear(pair.gateway.request(b"report")).returned] == [False, True, False, True]


@pytest.mark.parametrize("by_overlap", [False, True])
def test_a_token_that_ends_is_refused_in_its_old_context_and_in_a_new_one(by_overlap):
    pair = Pair()
    if by_overlap:  # The credentials change when the overlap begins, and not when it ends.
        pair.keyring.lasting, pair.keyring.revision = False, lambda: 7
        assert pair.post(b"report").code == CHANGED
    pair.keyring.gateway = None
    assert [pair.post(b"report") for _ in range(2)] == [REFUSAL] * 2


def test_an_old_key_is_served_with_a_request_to_renew_until_it_is_revoked():
    pair = Pair()
    pair.keyring.in_force = "2", "1"
    assert pair.post(b"report") == Answer(CHANGED, b"receipt", renew=True)
    pair.keyring.in_force = ("2",)
    assert [pair.post(b"report") for _ in range(2)] == [REFUSAL] * 2


def test_a_forged_refusal_changes_nothing():
    pair = Pair()
    request = pair.gateway.request(b"report")
    assert pair.gateway.hear(b"\x64\x81" + request[2:8]) == REFUSAL
    assert pair.post(b"report") == Answer(CHANGED, b"receipt")


@pytest.mark.parametrize("body_bytes", [0, 71, 243, 587, coap.BODY_BYTES_MAX])
def test_no_answer_is_over_three_times_its_request_or_too_long_for_the_path(body_bytes):
    pair = Pair()
    pair.keyring.in_force = "2", "1"
    for receipt_bytes in *range(1100), 2048, coap.BLOCKS_BYTES_MAX, coap.BLOCKS_BYTES_MAX + 1:
        receipt, got, block = random.randbytes(receipt_bytes), b"", None
        while block != b"":
            code, body, _, block, _ = pair.post(bytes(body_bytes), receipt, block or b"")
            assert max(len(pair.sent[-1][0]), len(pair.last)) <= min(3 * len(pair.last), coap.BYTES_MAX)
            got += body
        assert (code, got) in ((CHANGED, receipt), (USE_HTTPS, b""))
        assert code == CHANGED or receipt_bytes > (coap.BLOCKS_BYTES_MAX if body_bytes else 100)


def test_a_compressed_body_comes_back_whole_or_not_at_all():
    small = coap.compressed(body := b"receipt" * 300)
    assert len(small) < 100 and (coap.expanded(small), coap.expanded(body)) == (body, body)
    bomb = small[:1] + zlib.compress(bytes(2 * coap.PLAIN_BYTES_MAX))
    assert [coap.expanded(each) for each in (small[:-1], small[:1] + b"noise", bomb)] == [b""] * 3


def test_a_later_block_is_of_the_last_answer_or_is_refused():
    pair = Pair()
    block = pair.post(bytes(300), b"a" * 2000).next_block
    assert pair.post(b"", block=block).code == USE_HTTPS  # Its request is too short to pay for it.
    block = pair.post(bytes(300), b"a" * 2000).next_block
    pair.post(bytes(300), b"short")
    assert pair.post(bytes(300), block=block).code == USE_HTTPS


def test_a_copy_that_came_before_the_answer_left_gets_none():
    pair = Pair()
    pair.node.answer(pair.hear(request := pair.gateway.request(b"report")), CHANGED, b"receipt", 1.0)
    sent = len(pair.sent)
    pair.hear(request)
    assert len(pair.sent) == sent


def spoiled(data, draw):
    data = bytearray(data)
    for _ in range(draw.choice((1, 1, 2, 5))):
        at = draw.randrange(min(len(data), draw.choice((12, 60, 2000))) + 1)
        data[at : at + draw.choice((0, 1, 1, 3, 99))] = draw.randbytes(draw.choice((0, 1, 1, 2, 30)))
    return bytes(data)


@pytest.mark.parametrize("seed", range(3))
def test_a_spoiled_datagram_is_taken_as_it_was_sent_or_not_at_all(seed):
    pair, draw, ends = Pair(), random.Random(seed), set()
    for _ in range(8000):
        if draw.random() < 0.05:
            draw.choice((pair.restart_gateway, pair.restart_node))()
        pair.sent.clear()
        taken = pair.hear(request := spoiled(whole := pair.gateway.request(b"report"), draw))
        assert taken is None or (taken.gateway, taken.body) == ("g", b"report")
        assert all(len(answer) <= 3 * len(request) for answer, _ in pair.sent)
        if taken := taken or pair.hear(whole):
            pair.node.answer(taken, CHANGED, b"receipt", 0.0)
        for answer, _ in pair.sent:
            ends |= {pair.gateway.hear(spoiled(answer, draw)), pair.gateway.hear(answer)}
    assert ends == {None, REFUSAL, Answer(UNAUTHORIZED, b""), Answer(CHANGED, b"receipt")}


def test_the_usual_envelope_is_read_as_any_other_is():
    pair, draw, usual = Pair(), random.Random(0), 0
    for _ in range(20_000):
        pair.gateway._number = draw.randrange(1 << draw.choice((8, 16, 20)))
        whole = pair.gateway.request(bytes(draw.choice((0, 200, 1090))))
        for data in whole, spoiled(whole, draw), whole[: draw.randrange(60)]:
            if envelope := oscore_server._read_usual_envelope(data):
                assert envelope == oscore_server._read_envelope(data)
                usual += 1
    assert usual > 15_000


def test_a_holder_of_the_secret_cannot_break_the_node_with_what_it_seals(monkeypatch):
    pair, draw, seal = Pair(), random.Random(0), oscore.Context.seal_request
    monkeypatch.setattr(
        oscore.Context, "seal_request", lambda c, piv, plain: seal(c, piv, spoiled(plain, draw))
    )
    answers = [pair.post(b"report") for _ in range(5000)]
    assert {each and each.code for each in answers} - {USE_HTTPS} == {None, CHANGED, coap.BAD_OPTION}


@pytest.mark.parametrize("seed", range(4))
def test_no_nonce_is_used_twice_and_no_request_is_taken_twice(seed, monkeypatch):
    """Both ends lose their memory at random, and the network loses, repeats and reorders."""
    draw, used, real = random.Random(seed), set(), ccm.library()

    class Watched:
        def __init__(self, key, tag_bytes):
            self.key, self.cipher = key, real.cipher(key, tag_bytes)
            self.decrypt = self.cipher.decrypt

        def encrypt(self, nonce, *rest):
            assert (self.key, nonce) not in used
            used.add((self.key, nonce))
            return self.cipher.encrypt(nonce, *rest)

    def some(items):
        return items[-1] if draw.random() < 0.7 else draw.choice(items[-draw.choice([4, 40, 10_000]) :])

    monkeypatch.setattr(ccm, "library", lambda: real._replace(cipher=Watched))
    monkeypatch.setattr(oscore_client, "REQUESTS_MAX", 12)
    pair, requests, taken, bodies, echo_s, receipts, fresh = Pair(), [], [], set(), 0.0, 0, 0
    for _ in range(20_000):
        pair.now_s = now_s = pair.now_s + 0.1
        if (chance := draw.random()) < 0.004:
            draw.choice((pair.restart_gateway, pair.restart_node))()
        elif chance < 0.15 or not requests:
            requests.append(pair.gateway.request(b"%d %f %f" % (len(requests), now_s, now_s - echo_s)))
        elif chance < 0.5:
            if request := pair.hear(some(requests)):
                _, sent_s, held_s = map(float, request.body.split())
                assert request.body not in bodies
                assert now_s - sent_s < DELAY_S_MAX + 1e-3 or not is_fresh(request, held_s)
                fresh += is_fresh(request, held_s)
                bodies.add(request.body)
                taken.append(request)
        elif chance < 0.75 and taken:
            pair.node.answer(request := some(taken), CHANGED, request.body + b" %f" % now_s, now_s)
        elif answer := pair.gateway.hear(some(pair.sent)[0]):
            assert answer.code == UNAUTHORIZED or int(answer.body.split()[0]) == len(requests) - 1
            echo_s, receipts = now_s, receipts + (answer.code == CHANGED)
    assert receipts > 100 and 100 < fresh < len(taken)
