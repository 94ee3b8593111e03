"""The history check excuses an alert only for a microphone that stands apart, and only by its share."""

from dataclasses import replace

import numpy as np
import pytest

from tests.chaos import histories
from tests.chaos.histories import CITY, FINAL_S, START_S, TIMING, faultless
from vicinal.core.quantities.kinds import Kind
from vicinal.core.sensors.traits import SensorRole, Traits
from vicinal.testing.chaos.checkers.deliveries import Bound
from vicinal.testing.chaos.checkers.microphones import Microphones, room_db
from vicinal.testing.chaos.checkers.verdict import Promise


def test_only_the_loudest_of_those_that_stand_apart_is_left_out_and_only_for_a_minute():
    microphones, calm = Microphones(CITY, TIMING), np.full((len(CITY), 10), 50.0)
    ours = np.flatnonzero((CITY.kind == Kind.NOISE) & (CITY.district == 0))
    loud = calm.copy()
    loud[ours[0]] = 61.5
    microphones.note(1, loud)
    assert microphones.share(0) == 0
    loud[ours[:2]] = 70
    both, one = (200 + len(ours) - 2) / len(ours), (100 + len(ours) - 2) / (len(ours) - 1)
    microphones.note(2, loud)
    assert microphones.share(0) == pytest.approx(1 - one / both)
    microphones.note(9, calm)
    assert microphones.share(0) == 0


def test_a_microphone_that_was_not_heard_neither_bears_out_another_nor_excuses_an_alert():
    microphones, truth = Microphones(CITY, TIMING), np.full((len(CITY), 10), 50.0)
    ours = np.flatnonzero((CITY.kind == Kind.NOISE) & (CITY.district == 0))
    gateways, firsts = np.unique(CITY.gateway[ours], return_index=True)
    truth[ours[firsts[:2]]] = 100
    microphones.note(1, truth)
    shares = [microphones.share(0, gateways[:count]) for count in range(3)]
    assert shares == pytest.approx([0.5, 1, 0], abs=0.05)


def test_a_loud_microphone_that_is_only_evidence_excuses_nothing():
    loud = np.flatnonzero((CITY.kind == Kind.NOISE) & (CITY.district == 0))[0]
    traits, truth = CITY.traits.copy(), np.full((len(CITY), 10), 50.0)
    traits[loud], truth[loud] = Traits(role=SensorRole.EVIDENCE).packed(), 100
    microphones = Microphones(replace(CITY, traits=traits), TIMING)
    microphones.note(1, truth)
    assert microphones.share(0) == 0


def test_the_room_is_the_fall_without_that_share():
    assert [Bound(62, 62, 62, room).holds(60) for room in (1, 3)] == [True, False]
    assert [round(room_db(*each), 1) for each in ((0, 0), (0.5, 1), (0.25, 0.5))] == [0, 3, 3]


def corrects_it_to_under(record):
    histories.never_corrects_a_spell(record)
    record.correct("under", START_S + 20, START_S + 50, FINAL_S)


def corrects_it_to_undecided(record):
    histories.never_corrects_a_spell(record)
    record.correct("undecided", START_S + 20, START_S + 50, FINAL_S)


@pytest.mark.parametrize(
    ("spoil", "promises"),
    [
        (histories.never_alerts, set()),
        (corrects_it_to_undecided, set()),
        (histories.never_warns, {Promise.TOLD}),
        (histories.sends_an_old_all_clear, {Promise.TOLD_TRULY}),
        (histories.never_clears, {Promise.TOLD_TRULY}),
        (corrects_it_to_under, {Promise.CORRECTED}),
    ],
)
def test_one_microphone_excuses_a_missing_alert_and_nothing_else(monkeypatch, spoil, promises):
    spoil(record := faultless())
    assert histories.broken(record)
    monkeypatch.setattr(Microphones, "share", lambda _, district, unheard: 0.99 * (district == 0))
    assert histories.broken(record) == promises


@pytest.mark.parametrize("loud", [8, 12, 13, 30])
def test_no_microphone_stands_apart_if_most_of_its_neighbours_are_as_loud(loud):
    xy_m = CITY.xy_m[CITY.kind == Kind.NOISE]
    level, microphones = np.full(len(xy_m), 50, np.float32), Microphones(CITY, TIMING)
    level[np.argsort(np.hypot(*(xy_m - xy_m[0]).T), kind="stable")[:loud]] = 95
    around = level[microphones._near]
    on_rim = (level > 50) & (np.median(around, axis=1) == 95) & (around.min(axis=1) == 50)
    assert set(microphones._apart(level)[on_rim]) == {False}
