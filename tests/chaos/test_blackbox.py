"""`verification.blackbox` passes a sound record, and names the promise that a spoiled one breaks."""

import json
from datetime import UTC, datetime

import pytest

from verification.blackbox.checks import Judge, Result, alerted, truth
from verification.blackbox.city import KINDS, City, close_s

CITY, WINDOW = City(gateways=3, districts=1), 170_000_000


def rows():
    results = [Result(WINDOW, "district", "d0", kind, "avg") for kind in KINDS]
    for gateway in range(CITY.gateways):
        sensors = enumerate(CITY.sensors(gateway))
        results += (Result(WINDOW, "sensor", sensor, KINDS[index % 3], "avg") for index, sensor in sensors)
    start, end = (datetime.fromtimestamp(close_s(each), UTC).isoformat() for each in (WINDOW - 1, WINDOW))
    for result in results:
        mean, sent = truth(CITY, result)
        value = {"status": "partial" if sent < 1 else "exact", "mean": mean, "observed": sent}
        bound = {"lo": mean - (sent < 1), "hi": mean + (sent < 1), "confidence": 0.95}
        yield result._asdict() | value | bound | {"window_start": start, "window_end": end, "version": 2}


def judged(changes=None, of="", wait_s=1):
    """One window, whose final read has these changes in the rows whose ids begin so."""

    def read(purpose, after_s, results):
        times = {"asked": close_s(WINDOW) + after_s, "time": close_s(WINDOW) + after_s}
        answer = {"status": 200, "body": json.dumps({"results": list(results)})}
        return {"type": "read", "purpose": purpose, "node": "n1", "path": "/v1/windows/"} | times | answer

    judge, first = Judge(CITY), read("deadline", wait_s, rows())
    judge.take({"type": "reports", "gateway": 1, "windows": [WINDOW], "outcomes": ["stored"]})
    judge.take(first)
    judge.take(first | {"type": "change"})
    judge.take(
        read("final", 99, (row | (changes or {}) if row["id"].startswith(of) else row for row in rows()))
    )
    judge.take({"type": "end", "first": WINDOW, "stop": WINDOW + 1})
    judge.finish()
    return judge


def test_a_sound_record_breaks_nothing_unless_it_is_late():
    assert not judged().broken
    late = judged(wait_s=15.1)
    assert (late.verdict(), set(late.broken)) == ("FAILED", {"Every window is readable within 15 s"})


def test_a_run_passes_only_once_it_has_checked_every_promise():
    judge = judged()
    assert "An alert comes within 15 s" in judge.unchecked()
    for promise in judge.unchecked():
        assert judge.verdict() == "INCOMPLETE"
        judge.expect(promise, True)
    assert judge.verdict() == "PASSED"


@pytest.mark.parametrize(
    ("events", "kept"),
    [
        ([(1, "opened", "a")], True),
        ([(16, "opened", "a")], False),
        ([(1, "opened", "a"), (12, "cleared", "a")], True),
        ([(12, "cleared", "a")], False),
        ([(1, "opened", "a"), (10, "cleared", "a")], False),
        ([(1, "opened", "a"), (5, "withdrawn", "a")], False),
        ([(1, "opened", "a"), (12, "withdrawn", "a")], False),
        ([(1, "opened", "a"), (5, "replaced", "a")], False),
        ([(1, "opened", "a"), (4, "opened", "b"), (5, "replaced", "a")], True),
    ],
)
def test_an_alert_must_be_open_when_due_unless_it_cleared_after_the_spell(events, kept):
    messages = [
        (at_s, {"event": event, "alert": {"id": name}, "time": datetime.fromtimestamp(at_s, UTC).isoformat()})
        for at_s, event, name in events
    ]
    assert alerted(messages, due_s=15, spell_end_s=10) == kept


@pytest.mark.parametrize("unavailable", [[], ["d0"]])
def test_a_partial_answer_must_name_what_it_leaves_out(unavailable):
    judge, body = Judge(CITY), json.dumps({"results": [], "unavailable": unavailable})
    asked = {"type": "read", "purpose": "poll", "node": "n1", "path": "/v1/windows/0?partial=true"}
    judge.take(asked | {"time": 0, "status": 200, "body": body})
    assert bool(judge.broken) != bool(unavailable)


@pytest.mark.parametrize(
    ("named", "version", "broken"),
    [
        ("unavailable", 1, set()),
        ("incomplete", 2, set()),
        ("incomplete", 1, {"No confirmed alert's version goes back"}),
        ("stale", 2, {"Only a named district's alert is unconfirmed"}),
    ],
)
def test_an_unconfirmed_alert_may_go_back_only_in_an_unavailable_district(named, version, broken):
    judge, alert = Judge(CITY), {"id": "a", "district": "d0", "version": 2}
    marked = {"open": [alert | {"version": version, "unconfirmed": True}], named: ["d0"]}
    asked = {"type": "read", "purpose": "poll", "node": "n1", "path": "/v1/alerts", "status": 200}
    for at_s, answer in enumerate([{"open": [alert]}, marked]):
        body = json.dumps({"past": [], "unavailable": []} | answer)
        judge.take(asked | {"asked": at_s, "time": at_s + 0.5, "body": body})
    assert set(judge.broken) == broken


def test_an_alert_with_no_mark_may_not_go_back_in_an_unavailable_district():
    judge = Judge(CITY)
    asked = {"type": "read", "purpose": "poll", "node": "n1", "path": "/v1/alerts", "status": 200}
    for at_s, version in enumerate([2, 1]):
        alert = {"id": "a", "district": "d0", "version": version}
        body = json.dumps({"open": [alert], "past": [], "unavailable": ["d0"]})
        judge.take(asked | {"asked": at_s, "time": at_s + 0.5, "body": body})
    assert set(judge.broken) == {"No confirmed alert's version goes back"}


@pytest.mark.parametrize(
    ("changes", "of", "promise"),
    [
        ({"version": 1}, "s1-00", "No version goes back"),
        ({"hi": 99}, "s2-00", "One version has one value"),
        ({"version": 3, "mean": 1, "lo": 1, "hi": 1}, "s1-00", "An exact result is the truth"),
        ({"version": 3, "status": "partial", "observed": 0}, "s1-00", "No acknowledged report is lost"),
        ({"version": 3, "status": "partial", "observed": 0}, "s0-00", "Every reading counts in the end"),
        ({"version": 3, "observed": 0.9}, "d0", "Nothing counts twice"),
        ({"observed": 1}, "s0-", "Late data replaces an estimate under a higher version"),
        ({"likely_lo": 0, "likely_hi": 1}, "s2-00", "One version has one likely range, within its bound"),
        ({"version": 3}, "d0", "The feed brings each result's last version"),
        (
            {"version": 3, "mean": 1, "lo": 0, "hi": 2},
            "s2",
            "Bounds hold the requested share, minus 2 points",
        ),
    ],
)
def test_each_spoiled_record_fails(changes, of, promise):
    assert promise in judged(changes, of).broken
