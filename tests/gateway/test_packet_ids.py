"""A client finds what its broker leaves out, and does not blame one that numbers messages in another way."""

import random
from itertools import count

import pytest

from vicinal.gateway.inputs.packet_ids import IDS, PacketIds, Verdict


@pytest.mark.parametrize("seed", range(20))
def test_each_message_is_taken_once_and_in_order_and_each_loss_is_named(seed):
    """The broker drops packets and loses messages, and may miss acknowledgements. Ids wrap around."""
    chance, ids, first = random.Random(seed), PacketIds(), IDS - 1500
    lost = {at for at in range(10, 3000, 2) if chance.random() < 0.002}
    kept, taken, named = [at for at in range(3000) if at not in lost], [], []
    unacknowledged, is_again = kept.copy(), False
    while unacknowledged:
        for place, at in enumerate(unacknowledged.copy()):
            if place > 100 and chance.random() < 0.005 and at != kept[-1]:
                continue
            verdict = ids.take((first + at) % IDS + 1, is_again, b"steady")
            taken += [at] * (verdict in (Verdict.NEXT, Verdict.AFTER_LOSS))
            named += [at - 1] * (verdict is Verdict.AFTER_LOSS)
            if verdict is not Verdict.AFTER_GAP:
                unacknowledged.remove(at)
        if ids.has_gap:
            unacknowledged[:0], is_again = taken[len(taken) - chance.choice([0, 0, 30]) :], True
            ids.resume()
    assert taken == kept and named == sorted(lost)


def lowest_free(chance):
    in_flight = []
    for _ in count():
        del in_flight[: chance.choice([0, 0, 0, 2, len(in_flight)])]
        in_flight.append(min({*range(51, 52 + len(in_flight))} - {*in_flight}))
        yield in_flight[-1]


@pytest.mark.parametrize("numbering", [lowest_free, lambda chance: iter(lambda: chance.randint(1, IDS), 0)])
@pytest.mark.parametrize("seed", range(5))
def test_a_broker_that_does_not_number_in_order_is_not_judged_by_its_ids(numbering, seed):
    ids, numbers = PacketIds(), numbering(random.Random(seed))
    assert {ids.take(next(numbers), False, b"") for _ in range(2000)} == {Verdict.NEXT}


def test_a_loss_of_nearly_all_ids_does_not_end_the_watch():
    ids = PacketIds()
    for number in range(1, 2000):
        ids.take(number, False, b"")
    assert ids.take(1500, False, b"new") is Verdict.AFTER_GAP
    ids.resume()
    assert ids.take(1500, True, b"new") is Verdict.AFTER_LOSS
