"""`verification.blackbox` passes a sound record, and names the promise that a spoiled one breaks."""

import json
from datetime import UTC, datetime

import pytest

from verification.blackbox.checks import Judge, Result, truth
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


def broken(changes=None, of="", wait_s=1):
    """What breaks if the final read has these changes in the rows whose ids begin so."""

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
    return set(judge.broken)


def test_a_sound_record_passes_unless_it_is_late():
    assert broken() == set()
    assert broken(wait_s=15.1) == {"Every window is readable within 15 s"}


@pytest.mark.parametrize(
    ("changes", "of", "promise"),
    [
        ({"version": 1}, "s1-00", "No version goes back"),
        ({"hi": 99}, "s2-00", "One version has one value"),
        ({"version": 3, "mean": 1, "lo": 1, "hi": 1}, "s1-00", "An exact result is the truth"),
        ({"version": 3, "status": "partial", "observed": 0}, "s1-00", "No acknowledged report is lost"),
        ({"version": 3, "status": "partial", "observed": 0}, "s0-00", "Every reading counts in the end"),
        ({"version": 3, "observed": 0.9}, "d0", "Nothing counts twice"),
        ({"version": 3}, "d0", "The feed brings each result's last version"),
        (
            {"version": 3, "mean": 1, "lo": 0, "hi": 2},
            "s2",
            "Bounds hold the requested share, minus 2 points",
        ),
    ],
)
def test_each_spoiled_record_fails(changes, of, promise):
    assert promise in broken(changes, of)
