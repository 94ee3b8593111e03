import selectors
import socket
from contextlib import ExitStack
from random import Random

import pytest

from vicinal.node.ingest import ranked_selector
from vicinal.node.ingest.ranked_selector import ROUND_S, RankedSelector


@pytest.mark.parametrize("seed", range(5))
def test_no_rank_starves_and_nothing_older_than_the_mark_is_unread(seed, monkeypatch):
    random, now_s, sent_s = Random(seed), 0.0, {}
    monkeypatch.setattr(ranked_selector, "monotonic", lambda: now_s)
    with ExitStack() as stack:
        selector = RankedSelector()
        stack.callback(selector.close)
        pairs = [[stack.enter_context(end) for end in socket.socketpair()] for _ in range(12)]
        for number, (_, ours) in enumerate(pairs):
            selector.register(number % 4, ours.fileno(), selectors.EVENT_READ, number)
        for _ in range(300):
            for number in {0, *random.sample(range(12), 2)} - sent_s.keys():  # Rank 0 is always ready.
                pairs[number][0].send(b"x")
                sent_s[number] = now_s
            now_s += ROUND_S / 10
            ready = selector.next_rank()
            assert selector.served_until_s <= min(sent_s.values()) > now_s - 1.5 * ROUND_S
            assert len({number % 4 for number in ready}) == 1
            for number in ready:
                pairs[number][1].recv(1)
                del sent_s[number]
        assert selector.served_until_s > now_s - 1.5 * ROUND_S
