"""A reading counts by the terms of the time that it covers, however late its gateway hears of them."""

import random
import time

import pytest

from tests.gateway.editing import DUST, SAMPLE, TIMING, WITHOUT_DUST, Edited, term
from tests.gateway.pole import ROSTER, START, Pole
from vicinal.core.reports.report import Outcome, Receipt
from vicinal.core.sensors.schedule import Schedule
from vicinal.core.sensors.traits import ReadingType, Traits
from vicinal.gateway.inputs import strangers
from vicinal.gateway.spool.spool import Entry

MEANS = [Traits(period_s, kind) for period_s in (10, 20, 60) for kind in list(ReadingType)[1:]]


@pytest.fixture
def edited(tmp_path, monkeypatch):
    def make(*terms, name="data"):
        monkeypatch.undo()
        pole = Edited(tmp_path / name, monkeypatch, TIMING)
        pole.prove()
        pole.hear(*terms)
        return pole

    return make


def stream(traits, from_s, until_s):
    """When each reading is sent, and its stamp."""
    step_s = traits.period_s or 5
    for end_s in range(-(-from_s // step_s) * step_s + step_s, until_s + 1, step_s):
        yield end_s, end_s - 0.5 if traits.reading_type != ReadingType.MEAN_START else end_s - step_s + 0.5


@pytest.mark.parametrize("seed", range(60))
def test_a_gateway_that_hears_of_an_edit_late_reports_what_one_that_knew_it_does(edited, seed):
    rng, edit_s = random.Random(seed), random.Random(seed).choice([60, 70, 80])
    old, new = (rng.choice([SAMPLE] * 3 + MEANS) for _ in range(2))
    terms = term(-3600, old, rng.choice([100, 1000])), term(edit_s, new, rng.choice([100, 1000]))
    sent = [(*each, rng.randrange(140)) for each in [*stream(old, 0, edit_s), *stream(new, edit_s, 240)]]
    if (old.reading_type, new.reading_type) == (ReadingType.MEAN_END, ReadingType.MEAN_START):
        sent = [each for each in sent if each[1] != edit_s + 0.5]  # The last old mean has that stamp too.
    results = []
    for is_late in (False, True):
        pole = edited(*terms[: 2 - is_late], name=str(is_late))
        for at_s, stamp_s, value in sent:
            pole.run(START + at_s + 1 - pole.true_s, online=not is_late or at_s < 30)
            pole.publish({"t": START + stamp_s, "v": value})
            if is_late and rng.random() < 0.4:
                pole.tidy()
            if is_late and rng.random() < 0.1:
                pole.start()
        if is_late and rng.random() < 0.3:
            pole.hear(*terms, saves=False)
            pole.start()
        pole.hear(*terms)
        results.append({at: (count, mean * (count == 2)) for at, (count, mean) in pole.results().items()})
    assert results[0] and results[1] == results[0]


@pytest.mark.parametrize("old", MEANS[2:4])
@pytest.mark.parametrize("new", [SAMPLE, *MEANS[:4]])
def test_readings_that_were_withheld_over_an_unheard_edit_go_by_it(edited, old, new):
    terms, results = (term(-3600, old), term(60, new, high=100)), []
    for is_late in (False, True):
        pole = edited(*terms[: 2 - is_late], name=str(is_late))
        pole.run(30)
        pole.cut_power()
        for at_s, stamp_s in stream(new, 100, 200):
            pole.run(START + at_s + 21 - pole.true_s, online=False)
            if at_s % 20 == 10 * (new == MEANS[0]):
                pole.publish({"t": START + stamp_s, "v": at_s - 80})
        pole.stop()
        pole.cut_power()
        pole.hear(*terms)
        pole.prove()
        pole.place_withheld()
        results.append(pole.results())
    assert len(results[0]) > 2 and results[1] == results[0]


def test_a_mean_across_a_change_of_its_period_is_kept_by_name_and_overlaps_no_other(edited):
    pole = edited(
        term(-3600, Traits(20, ReadingType.MEAN_START)), term(50, Traits(60, ReadingType.MEAN_START))
    )
    pole.run(45)
    pole.publish({"t": START, "v": 10}, {"t": START + 20, "v": 11})
    pole.run(80)
    pole.publish({"t": START, "v": 10}, {"t": START + 60, "v": 12})
    assert not pole.core.dropped()
    pole.publish({"t": START, "v": 30}, {"t": START + 40, "v": 69})
    assert pole.results() == {10: (2, 10), 30: (2, 11), 110: (2, 12)} and "across" in pole.core.dropped()[0]
    assert [row[-2:] for row in (pole.folder / "uncounted.csv").read_text().split()[1:]] == ["30", "69"]


@pytest.mark.parametrize(("kind", "stamp_s"), [(ReadingType.MEAN_START, 0), (ReadingType.MEAN_END, 60)])
def test_a_mean_across_a_change_to_samples_is_no_sample(edited, kind, stamp_s):
    pole = edited(term(-3600, Traits(60, kind)), term(30))
    pole.run(62)
    pole.publish({"t": START + 52, "v": 10}, {"t": START + 57, "v": 10}, {"t": START + stamp_s, "v": 150})
    assert pole.results() == {50: (2, 10)} and DUST in pole.core.dropped()[0]


@pytest.mark.parametrize("receipt", [{"schedule_number": 3}, {"schedule": Schedule(3, (term(0),))}])
def test_an_added_sensors_messages_outlast_a_crash_just_after_the_nodes_have_answered(edited, receipt):
    pole = edited(old := term(-3600, roster=WITHOUT_DUST))
    pole.run(21)
    pole.core.outbox.settle([Entry(0, b"")], Receipt(pole.true_s, [Outcome.STORED], **receipt))
    for _ in range(2):
        pole.publish({"v": 20})
        pole.run(5)
    pole.start()
    pole.hear(old, term(0))
    assert pole.results() == {20: (2, 20)}


@pytest.mark.parametrize("is_new", [False, True])
def test_readings_that_a_slow_clock_dated_by_their_arrival_get_their_true_time(edited, is_new):
    pole = edited(term(-7200, roster=WITHOUT_DUST if is_new else ROSTER), term(-600))
    pole.run(20)
    pole.error_s = -3600
    pole.run(8)
    pole.publish(*({"t": -1 - ago_s, "v": 20} for ago_s in range(0, 20, 5)))
    pole.run(12)
    pole.error_s = 0
    pole.prove()
    pole.place_withheld()
    assert pole.results() == {10: (2, 20), 20: (2, 20)}


def test_equal_messages_that_waited_together_are_no_copies(edited):
    pole = edited(term(-3600))
    pole.run(8)
    for value in (10, 10, 10, 50):
        pole.publish({"v": value}, waited=True)
    assert (pole.core.counters["readings"], pole.core.counters["repeats"]) == (4, 0)


def test_a_loss_outlasts_a_restart_for_the_rest_of_its_hour(edited):
    pole = edited(term(-3600))
    pole.publish({"v": 5000})
    pole.stop()
    assert DUST in pole.core.dropped()[0]
    pole.core.tally.losses.heard()
    for passed_s, is_told in [(0, True), (3000, True), (700, False)]:
        pole.core.dropped()
        pole.true_s += passed_s
        pole.start()
        assert bool(pole.core.dropped()) == is_told


def test_a_refused_reading_is_kept_once_though_the_log_is_filed_again(tmp_path, monkeypatch):
    pole = Pole(tmp_path, monkeypatch, TIMING)
    pole.post([(DUST, START, 10), (DUST, START, 20)])
    pole.start()
    assert len((tmp_path / "uncounted.csv").read_text().split()) == 2


STARTS, ENDS = MEANS[:2] if MEANS[0].reading_type is ReadingType.MEAN_START else MEANS[1::-1]


def uncounted(pole):
    path = pole.folder / "uncounted.csv"
    return (
        sorted(int(row.rpartition(",")[2]) for row in path.read_text().split()[1:]) if path.exists() else []
    )


@pytest.mark.parametrize("is_heard", [False, True])
@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize(
    ("arrivals", "exact", "withheld"),
    [
        ([(61, 11), (71, 22)], {50: 11, 60: 22}, []),
        ([(61, 11)], {50: 11}, []),
        ([(71, 22)], {}, [22]),
        ([(90, 11), (91, 22)], {}, [11, 22]),
        ([(61, 11), (63, 12)], {}, []),
    ],
    ids=["on time", "only the old", "only the new", "both late", "a real conflict"],
)
def test_a_stamp_that_ends_one_mean_and_starts_the_next_has_one_meaning_or_is_withheld_by_name(
    edited, arrivals, exact, withheld, restart, is_heard
):
    terms = term(-3600, ENDS), term(60, STARTS)
    pole = edited(*terms[: 1 + is_heard])
    pole.core.folder.rise(4)
    for at_s, value in arrivals:
        pole.run(START + at_s - pole.true_s, online=False)
        pole.publish({"t": START + 60, "v": value})
    pole.run(5, online=False)
    if restart:
        pole.tidy()
        pole.stop()
    pole.hear(*terms)
    assert {at: mean for at, (count, mean) in pole.results().items() if count == 2} == exact
    assert uncounted(pole) == withheld


def test_below_level_4_two_means_with_one_stamp_are_both_withheld_by_name(edited):
    pole = edited(old := term(-3600, ENDS))
    for at_s, value in (61, 11), (71, 22):
        pole.run(START + at_s - pole.true_s, online=False)
        pole.publish({"t": START + 60, "v": value})
    pole.run(120, online=False)
    pole.hear(old, term(60, STARTS))
    assert not any(count for count, _ in pole.results().values()) and uncounted(pole) == [11, 22]


def test_no_mended_report_is_offered_until_a_crash_cannot_bring_back_the_old(edited):
    pole = edited(old := term(-3600, STARTS))
    pole.run(75, online=False)
    pole.publish({"t": START + 40, "v": 100}, {"t": START + 60, "v": 120})
    pole.run(5, online=False)
    pole.hear(old, term(20, ENDS), saves=False)
    assert pole.core.outbox.named_schedule == 2
    pole.start()
    pole.hear(old, term(20, ENDS))
    assert pole.core.outbox.named_schedule == 3
    assert pole.results() == {30: (2, 100), 50: (2, 120)}
    pole.start()
    assert pole.results() == {30: (2, 100), 50: (2, 120)}


def test_a_reading_that_new_terms_let_in_is_confirmed_only_once_they_are_saved(edited):
    pole = edited(old := term(-3600, roster=WITHOUT_DUST))
    pole.run(12)
    pole.hear(old, term(0), saves=False)
    pole.publish({"t": START + 1, "v": 20}, {"t": START + 6, "v": 20})
    pole.start()
    pole.hear(old, term(0))
    assert pole.results() == {0: (2, 20)}


def test_means_are_mended_though_a_full_disk_has_taken_the_recent_readings(edited):
    pole = edited(old := term(-3600, STARTS))
    pole.run(52, online=False)
    pole.post([(name, START + at_s, 20) for name in set(ROSTER.sensors) - {DUST} for at_s in (41, 46)])
    pole.publish({"t": START + 40, "v": 100})
    pole.run(60, online=False)
    pole.tidy()
    while pole.core.spool.recent.drop_oldest():
        pass
    pole.hear(old, term(20, ENDS))
    assert pole.results() == {30: (2, 100)}


def test_the_newest_held_messages_outlast_a_restart_and_the_others_are_named(edited, monkeypatch):
    pole = edited(old := term(-3600, roster=WITHOUT_DUST))
    monkeypatch.setattr(strangers, "BYTES_MAX", 2000)
    pole.run(12, online=False)
    for number in range(100):
        pole.publish({"n": f"other{number}", "v": 1})
    pole.publish({"t": START + 1, "v": 20}, {"t": START + 6, "v": 20})
    pole.start()
    while pole.receiver.take_held(time.time()):
        pass
    pole.hear(old, term(0))
    assert pole.results() == {0: (2, 20)} and strangers.OVERFLOWED in " ".join(pole.core.dropped())
    assert next(pole.folder.glob("strangers-*")).stat().st_size < 5000
