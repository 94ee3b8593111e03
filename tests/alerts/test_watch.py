import tracemalloc
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace as edit
from scipy.special import ndtr

from tests.alerts.town import HEAT, START, UNKNOWN, Cell, open_alerts, town
from vicinal.alerts.evaluator import Watch
from vicinal.alerts.rules import DEFAULT_RULES, Rule
from vicinal.alerts.state import Alert, Correction, Event, Verdict, decode
from vicinal.core.errors import Damaged
from vicinal.core.timing import Timing

NORTH = ("heat", "north")
SLOW = edit(HEAT, average_s=600)


def events(alert):
    return [step.event for step in alert.steps]


def corrections(cell):
    return [link.record for link in cell.records() if isinstance(link.record, Correction)]


@pytest.mark.parametrize(
    ("mean", "sd", "verdict"),
    [
        (37.0, 1, Verdict.OVER),
        (36.9, 1, Verdict.UNDECIDED),
        (35.0, 1, Verdict.UNDECIDED),
        (33.1, 1, Verdict.UNDECIDED),
        (33.0, 1, Verdict.UNDER),
    ],
)
def test_a_verdict_is_sure_only_when_the_bound_is_on_one_side(mean, sd, verdict):
    cell = Cell()
    judged = cell.judged(cell.run(1, mean=mean, sd=sd, observed=0.5))
    assert judged["verdict"] == verdict
    assert judged["probability"] == pytest.approx(ndtr(mean - 35), abs=1e-4)


def test_an_exact_value_at_the_threshold_is_over():
    cell = Cell([edit(HEAT, threshold=35.1)])
    assert cell.judged(cell.run(1, mean=float(np.float32(35.1))))[["verdict", "probability"]].item() == (2, 1)
    assert cell.judged(cell.run(1, mean=35.099))[["verdict", "probability"]].item() == (0, 0)


def test_an_alert_opens_after_its_duration_and_clears_after_its_own():
    cell = Cell()
    assert not open_alerts(cell.run(2, mean=36))
    assert not open_alerts(cell.run(1, mean=30))
    assert not open_alerts(cell.run(2, mean=36))
    alert = open_alerts(cell.run(1, mean=36))[NORTH]
    assert open_alerts(cell.run(2, mean=30)) == {NORTH: alert}
    assert not open_alerts(cell.run(1, mean=30))
    assert [(link.record.id, events(link.record)) for link in cell.records()] == [
        (alert.id, [Event.OPENED, Event.CLEARED])
    ]
    assert open_alerts(cell.run(3, mean=36))[NORTH].id != alert.id


def test_doubt_keeps_a_pending_count_and_restarts_a_clearing_one():
    cell, doubt = Cell(), {"mean": 35, "sd": 1, "observed": 0.5}
    cell.run(2, mean=36)
    assert not open_alerts(cell.run(5, **doubt))
    assert open_alerts(cell.run(1, mean=36))
    cell.run(2, mean=30)
    cell.run(1, **doubt)
    assert open_alerts(cell.run(2, mean=30))


@pytest.mark.parametrize("dark", [UNKNOWN, {"mean": 20, "sd": 1, "observed": 0}])
def test_a_district_that_goes_dark_keeps_its_alert_and_raises_a_notice(dark):
    cell = Cell()
    alert = open_alerts(cell.run(3, mean=36))[NORTH]
    during = open_alerts(cell.run(500, **dark))
    assert set(during) == {NORTH, ("dark", "north")}
    assert (during[NORTH].id, during[NORTH].lacking_data) == (alert.id, True)
    [after] = open_alerts(cell.run(10, mean=36)).values()
    assert (after.id, after.lacking_data) == (alert.id, False)
    assert events(after) == [Event.OPENED, Event.DATA_LOST, Event.DATA_BACK]
    assert [link.record.rule for link in cell.records()] == ["dark"]


def test_suspect_readings_are_left_out():
    cell = Cell()
    assert not cell.run(10, mean=60, clean=20).tracks
    assert set(open_alerts(cell.run(10, mean=60, clean=np.nan))) == {("dark", "north")}


def test_a_noise_rule_averages_energy():
    cell = Cell([Rule("loud", "noise", 65, average_s=100, duration_s=0)])
    cell.run(9, mean=50)
    assert cell.judged(cell.run(1, mean=80), "loud")["mean"] == pytest.approx(70.04, abs=0.01)


def test_the_rolling_average_is_that_of_its_windows():
    cell, means = (
        Cell([SLOW, edit(HEAT, name="quick", average_s=25)]),
        np.random.default_rng(0).random(700) * 50,
    )
    for end, mean in enumerate(means, 1):
        state = cell.run(1, mean=mean)
        if end >= 60:
            assert cell.judged(state)["mean"] == pytest.approx(means[end - 60 : end].mean())
            assert cell.judged(state, "quick")["mean"] == pytest.approx(means[end - 3 : end].mean())


def test_windows_longer_than_a_rule_count_as_one():
    cell = Cell(DEFAULT_RULES, town(timing=Timing(3600, 3600)), window=400_000)
    assert set(open_alerts(cell.run(1, mean=36))) == {NORTH}
    assert not open_alerts(cell.run(1, mean=30))


@pytest.mark.parametrize(("rules", "kinds"), [([], (0, 1, 2)), (DEFAULT_RULES, (2,))])
def test_a_district_that_no_rule_watches_can_still_go_dark(rules, kinds):
    cell = Cell(rules, town(kinds=kinds))
    assert set(open_alerts(cell.run(6, **UNKNOWN))) == {("dark", "north")}
    assert not cell.revise(START).changes


def test_deciding_leaves_no_trace():
    cell = Cell()
    cell.run(2, mean=36)
    first = cell.build(cell.window, mean=30).alerts
    cell.build(cell.window, mean=36)
    assert cell.build(cell.window, mean=30).alerts == first


def test_a_new_replica_decides_the_same_from_summaries_in_any_order():
    cell, rng = Cell([SLOW]), np.random.default_rng(0)
    for _ in range(40):
        cell.run(rng.integers(1, 30), **[{"mean": 45}, {"mean": 25}, UNKNOWN][rng.choice([0, 0, 1, 1, 2])])
        other = cell.replica(rng.permutation(sorted(cell.summaries)[-cell.watch.history_windows :]).tolist())
        assert cell.build(cell.window, other).alerts == cell.build(cell.window).alerts


def test_a_replica_with_little_history_keeps_the_alert_open():
    cell = Cell([SLOW])
    alert = open_alerts(cell.run(70, mean=40))[NORTH]
    cell.watch = cell.replica([cell.window - 1])
    cell.window += 5
    assert open_alerts(cell.run(20, mean=20))[NORTH].id == alert.id


def test_replicas_that_each_open_an_alert_give_it_one_id():
    cell = Cell([edit(HEAT, duration_s=0)])
    for _ in range(2):
        cell.run(5)
        behind = cell.replica()
        first = open_alerts(cell.run(1, mean=36))[NORTH]
        second = open_alerts(cell.commit(cell.build(cell.window, behind, mean=36)))[NORTH]
        assert first.id == second.id
        assert open_alerts(cell.run(1, mean=36))[NORTH] == first


def test_a_stale_or_empty_publisher_neither_drops_an_alert_nor_revives_one():
    cell = Cell()
    cell.run(2)
    before = cell.replica()
    alert = open_alerts(cell.run(3, mean=36))[NORTH]
    during = cell.replica()
    for stale in (before, cell.replica([])):
        cell.commit(cell.build(cell.window, stale, mean=36))
        assert open_alerts(cell.run(1, mean=36)) == {NORTH: alert}
    cell.run(3)
    cell.commit(cell.build(cell.window, during))
    assert not open_alerts(cell.run(1))
    assert len(cell.records()) == 1


def test_windows_filled_in_afterwards_disturb_nothing():
    cell = Cell()
    cell.run(1)
    cell.window += 20
    alert = open_alerts(cell.run(3, mean=36))[NORTH]
    for window in range(START + 1, START + 21):
        assert not cell.commit(cell.build(window, **UNKNOWN if window % 2 else {"mean": 10})).live
    assert open_alerts(cell.run(1, mean=36)) == {NORTH: alert}
    assert not cell.records()


def test_an_alert_and_its_average_carry_into_a_new_layout():
    old = Cell([SLOW])
    alert = open_alerts(old.run(70, mean=40))[NORTH]
    for districts, expected in ((("east", "north"), {NORTH: alert}), (("south",), {})):
        new = Cell([SLOW], town(districts, each=6), old.window)
        for summary in old.summaries.values():
            new.watch.note(summary, old.layout)
        state = new.run(1, mean=40)
        assert open_alerts(state) == expected
        assert new.judged(state, district=districts[-1])["mean"] == (40 if expected else 20)
        assert not state.records


def test_removing_a_rule_withdraws_its_alert_without_an_all_clear():
    cell = Cell()
    cell.run(3, mean=36)
    cell.watch = cell.replica(rules=[])
    cell.run(3, mean=36)
    assert [events(link.record) for link in cell.records()] == [[Event.OPENED, Event.WITHDRAWN]]


def test_late_data_issues_one_correction_and_the_record_keeps_what_was_known():
    cell = Cell()
    cell.run(20, mean=30, sd=1, observed=0.5)
    before = {window: decode(summary.alerts) for window, summary in cell.summaries.items()}
    for window in range(START, START + 20):
        state = cell.revise(window, mean=37 + (window == START + 8) if 5 <= window - START < 15 else 31)
        assert edit(state, changes=()) == before[window]
        if window % 7 == 0:
            cell.run(1)
    assert not open_alerts(cell.run(10))
    cell.watch = cell.replica(sorted(cell.summaries))
    cell.run(10)
    [correction] = corrections(cell)
    assert (correction.was, correction.now) == (Verdict.UNDER, Verdict.OVER)
    assert (correction.first, correction.last, correction.known.mean) == (START + 5, START + 14, 38)


def test_a_correction_can_itself_be_corrected_but_is_not_repeated():
    cell = Cell()
    cell.run(1, mean=30, sd=1, observed=0.2)
    for values in (
        {"mean": 38, "sd": 1, "observed": 0.5},
        {"mean": 38, "sd": 1, "observed": 0.6},
        {"mean": 34},
    ):
        cell.revise(START, **values)
        cell.run(10)
    assert [correction.now for correction in corrections(cell)] == [Verdict.OVER, Verdict.UNDER]


def test_a_long_backlog_is_announced_while_it_drains():
    cell = Cell()
    cell.run(100, mean=35, sd=1, observed=0.5)
    for window in range(START, START + 100):
        cell.revise(window, mean=36)
        cell.run(1)
    assert len(corrections(cell)) == 1
    cell.run(5)
    first, second = corrections(cell)
    assert (first.first, first.last + 1, second.last) == (START, second.first, START + 99)


def test_a_window_long_past_is_corrected_once_its_span_is_recalled():
    cell = Cell([SLOW])
    cell.run(59, mean=36)
    cell.run(1, mean=36, sd=100, observed=0.5)
    cell.run(1000)
    assert not cell.revise(START + 59, mean=36).changes
    for window in cell.watch.wanted(START + 59):
        cell.watch.note(cell.summaries[window])
    assert not cell.watch.wanted(START + 59)
    [change] = cell.revise(START + 59, mean=36).changes
    assert (change.was, change.now) == (Verdict.UNDECIDED, Verdict.OVER)
    assert cell.judged(cell.run(1))["mean"] == 20


def test_an_edited_rule_does_not_correct_the_old_ones_verdicts():
    cell = Cell()
    cell.run(1, mean=30, sd=1, observed=0.5)
    cell.watch = cell.replica(rules=[edit(HEAT, threshold=25)])
    assert not cell.revise(START, mean=30).changes


@pytest.mark.parametrize("seed", range(8))
def test_through_any_failover_each_alert_opens_once_and_clears_only_on_evidence(seed):
    cell, rng, truth = Cell(), np.random.default_rng(seed), {}
    cell.run(1)
    replicas, missed = [cell.replica() for _ in range(3)], [[], [], []]
    for _ in range(60):
        values = [{"mean": 40}, {"mean": 25}, UNKNOWN][rng.integers(3)]
        for _ in range(rng.integers(1, 8)):
            truth[cell.window] = values["mean"]
            summary = cell.build(cell.window, replicas[rng.integers(3)], **values)
            cell.commit(summary)
            for replica, waiting in zip(replicas, missed, strict=True):
                waiting.append(summary)
                while len(waiting) > 2 or (waiting and rng.random() < 0.8):
                    replica.note(waiting.pop(rng.integers(len(waiting)) if len(waiting) < 3 else 0))
    cell.run(20)
    closed = [
        link for link in cell.records() if isinstance(link.record, Alert) and link.record.rule == "heat"
    ]
    assert closed
    assert all(truth.get(link.window, 20) < 35 for link in closed)
    spans = {}
    for link in closed:
        spans.setdefault(link.record.id, (link.record.steps[0].known.window, link.window))
    ordered = sorted(spans.values())
    assert all(one[1] < other[0] for one, other in pairwise(ordered))
    opened = {
        a.id for s in cell.summaries.values() for a in open_alerts(decode(s.alerts)).values() if a.terms
    }
    assert opened == set(spans)


def test_memory_does_not_grow_with_history():
    cell = Cell(DEFAULT_RULES)
    summary, watch, sizes = cell.build(START), Watch(cell.layout), []
    tracemalloc.start()
    for windows in (range(1000), range(1000, 4000)):
        for window in windows:
            watch.note(replace(summary, window=START + window))
        sizes.append(tracemalloc.get_traced_memory()[0])
    tracemalloc.stop()
    assert sizes[1] < 1.1 * sizes[0]


def test_the_state_stays_small_with_every_alert_open():
    cell = Cell(DEFAULT_RULES, town(tuple(f"district-{i}" for i in range(40))))
    assert len(open_alerts(cell.run(70, mean=200, only=None))) == 160
    assert len(cell.summaries[cell.window - 1].alerts) < 4000


@pytest.mark.parametrize("data", [b"\x01junk", b"\x02"])
def test_a_state_that_cannot_be_read_says_so(data):
    with pytest.raises(Damaged):
        decode(data)
