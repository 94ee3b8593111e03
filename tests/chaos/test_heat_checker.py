"""The checker of heat plans, on handwritten histories of a run in which every window was on time."""

import json
import math
from types import SimpleNamespace

import pytest

from vicinal.core.timing import Timing
from vicinal.testing.chaos.checkers.deliveries import Bound
from vicinal.testing.chaos.checkers.heat import HeatPlan
from vicinal.testing.chaos.checkers.messages import Episode, Knowledge, Step, Told
from vicinal.testing.chaos.checkers.verdict import Findings
from vicinal.testing.chaos.history import Rule

TIMING, WARM, MEASURED = Timing(), range(354), range(354, 380)
"""The first hour of 1970 ends during the run."""
RULES = [
    Rule("day", 30, kind="heat_index", time_zone="UTC", daily="highest", advice="Drink."),
    Rule("days", 30, kind="heat_index", time_zone="UTC", daily="highest", days=3),
    Rule("night", 30, kind="humidex", time_zone="UTC", hours="22:00-01:00"),
]


def episode(opened_s, end_s=math.inf, ending="withdrawn", late_s=1):
    steps = {"opened": Step(opened_s, opened_s + late_s)} | (
        {ending: Step(end_s, end_s)} if end_s < 1e9 else {}
    )
    return Episode("it", steps, end_s, end_s + 1)


def complaints(latest=(), advice="Drink.", **episodes):
    times = SimpleNamespace(
        timing=TIMING,
        measured=MEASURED,
        close_s=TIMING.close_s,
        was_live=MEASURED.__contains__,
        alert_due_s=lambda window: TIMING.close_s(window) + 15,
    )
    plan = HeatPlan(RULES, {"d": dict.fromkeys(range(380), 35.0)}, times, findings := Findings())
    verdict = {"time": "1970-01-01T01:01:00Z", "verdict": "over", "mean": 35.0, "lo": 35.0} | dict(latest)
    alert = {"id": "it", "rule": "day", "district": "d", "advice": advice, "latest": verdict}
    plan.check_answers([json.dumps({"open": [alert]}).encode()])
    told = {"day": [episode(3600)], "night": [episode(10, 3610)]} | episodes
    webhook = Knowledge(Told, {(name, "d"): Told(each) for name, each in told.items()})
    plan.check_messages(webhook, {"d": dict.fromkeys(MEASURED, Bound(40, 40, 40))}, WARM)
    return " ".join(text for texts in findings.examples.values() for text in texts)


def test_a_sound_history_passes():
    assert not complaints()


@pytest.mark.parametrize(
    ("wrong", "complaint"),
    [
        ({"advice": "Drink&#46;"}, "has the advice"),
        ({"latest": {"verdict": "undecided", "mean": None}}, "verdict='undecided'"),
        ({"latest": {"mean": 36.0, "lo": 36.0}}, "mean=36.0"),
        ({"day": [episode(3590)]}, "before any hour called for it"),
        ({"day": [episode(3600, late_s=16)]}, "had not opened by 3615"),
        ({"day": [episode(3600, 3700, "cleared"), episode(3720)]}, "false all-clear"),
        ({"day": [episode(3600), episode(3720)]}, "left with 2 alerts"),
        ({"day": [episode(3600, 3700)]}, "left with 0 alerts"),
        ({"days": [episode(3600)]}, "before any hour called for it"),
        ({"night": []}, "never came"),
        ({"night": [episode(10)]}, "outlasted its hours"),
        ({"night": [episode(10, 3610), episode(3620, 3630)]}, "raised outside its hours"),
    ],
)
def test_each_fault_is_found(wrong, complaint):
    assert complaint in complaints(**wrong)
