"""`verification.ledger` passes a sound record, and names the promise that a spoiled one breaks."""

import pytest

from verification.ledger.judge import Judge, Promise, Row
from verification.ledger.town import HUBS, WINDOW_S, Sensor, slots_of, value

WINDOW = 1_800_000_000
SENSORS = {"g00-0": Sensor("g00", "d0", "pm25", 47.2, 15.6)}
READINGS = [("g00-0", slot, value("g00-0", "pm25", slot)) for slot in slots_of(WINDOW)]
VALUES = [reading[2] for reading in READINGS]


def exact(version, values=VALUES):
    mean = sum(values) / len(values)
    return Row("g00-0", "pm25", WINDOW, version, "exact", mean, mean, mean, 1.0)


def partial(version, observed=2 / 3):
    return exact(version)._replace(status="partial", lo=0.0, hi=99.0, observed=observed)


def broken(first=None, last=None, wait_s=1, between=(), fed=None):
    """One window. Its last reading comes late, after the first result and before the audit."""

    def at(after_s, kind, **fields):
        return {"type": kind, "time": WINDOW + WINDOW_S + after_s, **fields}

    def read(after_s, purpose, row, **notes):
        rows = [row, row._replace(id="d0")] if row else []
        answer = {"status": 200, "rows": rows, "gaps": [], "error": "", "window": WINDOW, **notes}
        asked = WINDOW + WINDOW_S + after_s - 0.1
        return at(after_s, "read", node="n1", path="/", purpose=purpose, asked=asked, **answer)

    def delivery(after_s, readings):
        yield at(after_s, "sent", readings=readings, dated=True)
        yield at(after_s, "answered", readings=readings, gateway="g00", status=202, mqtt=False)

    first, last = first or partial(1), last or exact(2)
    asked = {"id": "g00-0", "start": WINDOW, "stop": WINDOW + WINDOW_S}
    record = [
        at(-20, "begin", sensors=SENSORS),
        *delivery(-1, READINGS[:2]),
        *(read(wait_s, "deadline", first) | {"node": node} for node in ("n1", "n2", "n3")),
        *delivery(20, READINGS[2:]),
        at(21, "change", node="n1", rows=[fed or last]),
        *(read(22 + index, "history", row, **asked) for index, row in enumerate(between)),
        at(90, "audit", title="last", first=WINDOW, stop=WINDOW + 60, promised_by=WINDOW + 80),
        read(91, "audit", last),
        at(92, "audited", datagrams=1),
    ]
    return set(Judge(record).run().broken)


def test_a_sound_record_breaks_nothing():
    assert not broken(between=[exact(2)])


@pytest.mark.parametrize(
    ("spoiled", "promise"),
    [
        ({"wait_s": 15.1}, Promise.DEADLINE),
        ({"last": partial(1)}, Promise.KEPT),
        ({"last": partial(2, observed=1.0)}, Promise.REPLACED),
        ({"last": exact(2, [*VALUES, VALUES[0]])}, Promise.EXACT),
        ({"last": exact(2, VALUES[:2])}, Promise.EXACT),
        ({"first": exact(1)}, Promise.ONCE),
        ({"last": exact(1)}, Promise.ONE_VALUE),
        ({"between": [partial(1)]}, Promise.RISING),
        ({"between": [None]}, Promise.WHOLE),
        ({"last": partial(2, observed=1 / 3)}, Promise.GROWING),
        ({"fed": partial(1), "between": [exact(2)]}, Promise.FEED),
        ({"first": partial(1)._replace(mean=98.5, lo=98.0)}, Promise.BOUNDS),
        ({"first": partial(1)._replace(lo=98.0)}, Promise.FORM),
    ],
)
def test_a_spoiled_record_breaks_its_promise(spoiled, promise):
    assert promise in broken(**spoiled)


def test_an_empty_record_does_not_pass():
    assert Judge([{"type": "begin", "time": WINDOW, "sensors": SENSORS}]).run().verdict() == "INCOMPLETE"


@pytest.mark.parametrize(
    ("counts_in", "promises"),
    [((0,), set()), ((1,), set()), ((0, 1), {Promise.ONCE}), ((), {Promise.KEPT})],
)
@pytest.mark.parametrize("status", ["exact", "partial"])
def test_an_undated_post_that_was_long_on_its_way_counts_in_just_one_window(counts_in, promises, status):
    def at(after_s, kind, **fields):
        return {"type": kind, "time": WINDOW + after_s, **fields}

    def delivery(slot, read, took_s):
        readings = [("hu-0", WINDOW + slot, read)]
        yield at(slot + 1, "sent", readings=readings, dated=False)
        yield at(slot + 1 + took_s, "answered", readings=readings, gateway=HUBS, status=202, mqtt=False)

    def audited(place):
        values = [reads[slot] for slot in slots_of(place * WINDOW_S)] + [22.0] * (place in counts_in)
        row = exact(1, values)._replace(id="hu-0", window=WINDOW + place * WINDOW_S)
        if status == "partial" and place in counts_in:
            row = row._replace(status=status, lo=0.0, hi=99.0, observed=2 / 3)
        answer = {"status": 200, "rows": [row], "error": "", "window": row.window}
        return at(91, "read", node="n1", path="/", purpose="audit", asked=WINDOW + 90, **answer)

    reads = {slot: value("hu-0", "pm25", slot) for slot in range(0, 2 * WINDOW_S, 2)}
    record = [
        at(-20, "begin", sensors={"hu-0": Sensor(HUBS, "d0", "pm25", 47.2, 15.6)}),
        *(entry for slot, read in reads.items() for entry in delivery(slot, read, 0.1)),
        *delivery(1, 22.0, WINDOW_S),
        at(90, "audit", title="last", first=WINDOW, stop=WINDOW + 60, promised_by=WINDOW + 80),
        *map(audited, (0, 1)),
        at(92, "audited", datagrams=1),
    ]
    assert set(Judge(record).run().broken) == promises
