import tracemalloc
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace as edit
from scipy.special import ndtr

from tests.alerts.town import (
    HEAT,
    NORTH,
    START,
    UNKNOWN,
    WARY,
    Cell,
    Disk,
    broken,
    events,
    open_alerts,
    summary_of,
    town,
)
from vicinal.alerts import loader
from vicinal.alerts.evaluator import Evaluator
from vicinal.alerts.state import Correction, Level, Verdict, decode
from vicinal.core.errors import Damaged
from vicinal.core.settings.rules import DEFAULT_RULES, Rule
from vicinal.core.timing import Timing
from vicinal.publisher.publisher import Publisher
from vicinal.results.block import Cause
from vicinal.results.codec import encode_summary

SLOW = edit(HEAT, average_s=600)
DARK = ("dark", "north")


def warnings(state):
    return open_alerts(state, Level.WARNING)


def notices(state):
    return open_alerts(state, Level.NONE)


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
        (alert.id, ["opened", "cleared"])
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
    assert events(after) == ["opened", "data_lost", "data_back"]
    assert [link.record.rule for link in cell.records()] == ["dark"]


def test_data_is_lost_only_after_half_a_minute_of_silence():
    cell = Cell()
    cell.run(3, mean=36)
    assert events(open_alerts(cell.run(2, **UNKNOWN))[NORTH]) == ["opened"]
    assert events(open_alerts(cell.run(1, **UNKNOWN))[NORTH]) == ["opened", "data_lost"]


def test_a_warning_comes_at_once_and_becomes_the_alert():
    cell = Cell([WARY])
    assert not cell.run(5, mean=34, sd=1, observed=0.5).tracks
    warning = warnings(cell.run(1, mean=35, sd=1, observed=0.5))[NORTH]
    assert warnings(cell.run(2, mean=36)) == {NORTH: warning}
    alert = open_alerts(cell.run(1, mean=36))[NORTH]
    assert (alert.id, events(alert)) == (warning.id, ["warned", "opened"])


def test_a_value_that_hovers_at_the_threshold_gives_one_warning():
    cell = Cell([WARY])
    for _ in range(20):
        cell.run(1, mean=35.1)
        assert warnings(cell.run(5, mean=34.9))
    assert not warnings(cell.run(1, mean=34.9))
    assert [events(link.record) for link in cell.records()] == [["warned", "warning_ended"]]


def test_a_warning_that_comes_back_stays_for_the_rules_clear_time():
    cell = Cell([edit(WARY, clear_s=300)])
    for _ in range(10):
        cell.run(1, mean=35.1)
        cell.run(12, mean=34.9)
    assert len(cell.records()) == 1 and warnings(cell.run(17, mean=34.9))
    assert not warnings(cell.run(1, mean=34.9))


def test_an_alert_clears_only_at_99_percent():
    cell = Cell()
    cell.run(3, mean=36)
    state = cell.run(10, mean=32.7, sd=1, observed=0.5)
    assert cell.judged(state)["verdict"] == Verdict.UNDER and open_alerts(state)
    assert not open_alerts(cell.run(3, mean=32.3, sd=1, observed=0.5))


def test_doubt_on_the_safe_side_does_not_count_toward_the_clear_time():
    cell = Cell([edit(HEAT, clear_s=300)])
    cell.run(3, mean=36)
    assert open_alerts(cell.run(40, mean=34.5, sd=1, observed=0.5))
    assert open_alerts(cell.run(29, mean=30))
    assert not open_alerts(cell.run(1, mean=30))


def test_a_rule_can_fire_below_its_threshold_in_named_districts():
    cell = Cell([edit(WARY, threshold=-10, below=True, districts=("south",))])
    assert cell.judged(cell.run(1, mean=-9, sd=1, observed=0.5, only=None), district="south")[
        "probability"
    ] == pytest.approx(ndtr(-1), abs=1e-4)
    assert set(open_alerts(cell.run(3, mean=-10, only=None))) == {("heat", "south")}
    assert open_alerts(cell.run(10, mean=-7.7, sd=1, observed=0.5, only=None))
    assert not open_alerts(cell.run(6, mean=-9, only=None))


def test_a_rule_can_watch_any_kind():
    cell = Cell([Rule("ozone", "ozone", 180, 10, 0)], town(kinds=(0, 7)))
    [alert] = open_alerts(cell.run(1, mean=200)).values()
    assert (alert.terms.kind, alert.terms.unit) == ("ozone", "µg/m³")


def test_a_broken_sensor_raises_no_alert_but_a_notice_that_names_it():
    cell = Cell([WARY])
    [(key, notice)] = notices(state := cell.run(10, suspects=[broken(900, START)])).items()
    assert len(state.tracks) == 1 and key == ("suspect:temperature", "north")
    assert (notice.steps[0].known.suspects, notice.steps[0].known.as_read) == (("north-0-0",), 240)
    assert not notices(cell.run(6, suspects=[broken(900, START, Cause.MUTED)]))


def test_a_mute_takes_a_suspect_out_of_a_long_average_at_once_and_leaves_the_others_in():
    cell, first = Cell([SLOW]), broken(900, START)
    assert cell.judged(cell.run(60, suspects=[first, first]))["verdict"] == Verdict.UNDECIDED
    muted = broken(900, START, Cause.MUTED)
    assert cell.judged(cell.run(1, suspects=[muted, first]))["verdict"] == Verdict.UNDECIDED
    assert cell.judged(cell.run(1, suspects=[muted, muted]))["verdict"] == Verdict.UNDER


def test_suspects_that_read_low_keep_a_rule_for_cold_undecided():
    cell = Cell([edit(WARY, threshold=10.0, below=True)])
    assert cell.judged(cell.run(3, suspects=[broken(60, START)]))["verdict"] == Verdict.UNDER
    judged = cell.judged(state := cell.run(1, suspects=[broken(-40, START)]))
    assert (judged["verdict"], judged["lo"], judged["hi"]) == (Verdict.UNDECIDED, 5, 20) and notices(state)


def test_a_notice_does_not_go_on_denying_a_threshold_that_is_really_passed():
    cell = Cell([WARY, edit(WARY, name="worse", threshold=60.0)])
    [first] = notices(cell.run(3, suspects=[broken(900, START)])).values()
    [later] = notices(cell.run(9, mean=40, suspects=[broken(900, START)])).values()
    assert (first.terms.threshold, later.terms.threshold) == (35, 60)


@pytest.mark.parametrize(
    ("read", "since", "cause", "clears"),
    [
        (999.9, 5, Cause.PATCH, False),
        (999.9, 0, Cause.PATCH, False),
        (70, 0, Cause.PATCH, True),
        (999.9, 5, Cause.MUTED, True),
    ],
)
def test_suspects_that_lift_a_district_over_keep_its_alert_open_until_muted(read, since, cause, clears):
    cell = Cell()
    cell.run(5, mean=36)
    state = cell.run(30, suspects=[broken(read, START + since, cause)])
    assert (not open_alerts(state)) == clears


def test_an_unknown_district_is_judged_by_the_sensors_that_are_heard():
    cell = Cell([WARY])
    assert warnings(cell.run(1, mean=np.nan, heard=50, observed=0.25))
    state = cell.run(10, mean=np.nan, heard=50, observed=0.25)
    assert set(open_alerts(state)) == {DARK}
    assert NORTH in open_alerts(cell.run(3, mean=np.nan, heard=50, observed=0.75))


@pytest.mark.parametrize("gap", [4, 20, 26_000])
def test_an_alert_opens_on_time_after_any_gap(gap):
    cell = Cell(DEFAULT_RULES[2:3])
    cell.run(2)
    cell.window += gap
    cell.evaluator = cell.replica()
    assert warnings(cell.run(1, mean=400))
    assert open_alerts(cell.run(10 if gap < 30 else 5, mean=400))


def test_a_span_that_was_mostly_unseen_is_never_under_and_a_long_one_is_unknown():
    cell = Cell([edit(HEAT, average_s=300), edit(HEAT, name="day", average_s=86_400)])
    state = cell.run(20, mean=0)
    assert cell.judged(state)["verdict"] == Verdict.UNDECIDED and np.isnan(cell.judged(state, "day")["mean"])
    assert cell.judged(cell.run(3, mean=0))["verdict"] == Verdict.UNDER


@pytest.mark.parametrize("average_s", [10, 60, 300])
@pytest.mark.parametrize("reporting", [True, False])
@pytest.mark.parametrize("guess", [UNKNOWN, {"mean": 37, "sd": 15, "observed": 0}])
def test_a_fleet_whose_readings_all_come_late_alerts_and_clears(average_s, reporting, guess):
    cell, seen = Cell([edit(HEAT, average_s=average_s)]), []
    cell.run(2)
    for mean in [60] * 40 + [15] * 50:
        cell.revise(cell.window - 2, mean=mean)
        seen.append(set(open_alerts(cell.run(1, reporting=reporting, **guess))))
    assert seen[39] == {NORTH} and seen[-1] == set()
    assert [events(link.record) for link in cell.records() if link.record.id.startswith("heat")] == [
        ["opened", "cleared"]
    ]
    assert not any(DARK in each for each in seen)


def amid_a_backlog(hazard_windows):
    """Gateways are away for seven windows, and deliver the first three in the fourth. A hazard has the first.

    Returns the cell's blocks and verdicts until the rest come, and its corrections afterwards.
    """
    cell, air = Cell([edit(HEAT, average_s=30)]), [60] * hazard_windows + [20] * (7 - hazard_windows)
    first = cell.run(5).window + 1
    cell.run(3, **UNKNOWN)
    for at in range(3):
        cell.revise(first + at, mean=air[at])
    verdicts = [Verdict(cell.judged(cell.run(1, **UNKNOWN))["verdict"]).label for _ in range(4)]
    held = [encode_summary(each) for each in cell.summaries.values()]
    for at in range(3, 7):
        cell.revise(first + at, mean=air[at])
    cell.run(8, mean=air[-1])
    corrections = (link.record for link in cell.records() if isinstance(link.record, Correction))
    taken_back = [each for each in corrections if each.was == Verdict.OVER and each.now == Verdict.UNDER]
    return held, verdicts, {at - first for each in taken_back for at in range(each.first, each.last + 1)}


def test_a_hazard_that_ended_amid_a_backlog_gives_the_same_blocks_as_one_that_goes_on():
    assert amid_a_backlog(3)[0] == amid_a_backlog(7)[0]


def test_a_verdict_that_outlasts_its_hazard_amid_a_backlog_does_so_for_30_s_and_is_corrected():
    (_, verdicts, taken_back), (*_, of_a_lasting_one) = amid_a_backlog(3), amid_a_backlog(7)
    assert verdicts == ["over"] * 3 + ["undecided"]
    assert taken_back >= {4, 5} and not of_a_lasting_one


def test_an_estimate_of_a_hazard_does_not_wait_for_readings_that_come_late():
    cell = Cell([WARY])
    cell.run(5, **UNKNOWN)
    cell.revise(cell.window - 1, mean=20)
    assert not warnings(cell.run(1, mean=36, sd=9, observed=0))
    assert warnings(cell.run(1, mean=45, sd=9, observed=0))


@pytest.mark.parametrize(("levels", "warned", "opened"), [([150] * 30, 10, 21), ([900, *[12] * 29], 0, None)])
def test_slow_sensors_are_judged_by_their_readings_and_not_by_estimates_that_lag(levels, warned, opened):
    cell = Cell(DEFAULT_RULES[2:3], town(each=15))

    def run(level):
        share = (cell.window % 2 == 0) / 150
        summary = summary_of(cell.layout, cell.window, 12, 9, share, only="north", reporting=True)
        summary.heard.mean[summary.heard.sensors == 1] = level
        [rows] = np.nonzero(summary.heard.sensors == 1)
        slow = np.array([rows, *(np.full(len(rows), each) for each in (30, 1, level))])
        summary = replace(summary, heard=replace(summary.heard, slow=slow))
        return cell.commit(replace(summary, alerts=cell.evaluator.decide(summary)))

    assert not any(run(12).tracks for _ in range(60))
    states = [run(level) for level in levels]
    assert next(at for at, state in enumerate(states) if warnings(state)) <= warned
    assert next((at for at, state in enumerate(states) if open_alerts(state)), None) == opened


@pytest.mark.parametrize(("observed", "windows"), [(1.0, 6), (0.025, 90)])
def test_a_district_that_has_never_reported_is_given_the_time_that_the_others_need(observed, windows):
    cell = Cell()

    def run():
        south = summary_of(cell.layout, cell.window, observed=observed, reporting=True)
        summary = summary_of(cell.layout, cell.window, only="north", **UNKNOWN)
        for ours, theirs in (
            (summary.districts.count, south.districts.count),
            (summary.heard.sensors, south.heard.sensors),
        ):
            ours[ours > 0] = theirs[ours > 0]
        return cell.commit(replace(summary, alerts=cell.evaluator.decide(summary)))

    assert [bool(run().tracks) for _ in range(windows)] == [False] * (windows - 1) + [True]


def test_with_five_minute_windows_the_first_smoky_one_alerts():
    cell = Cell(DEFAULT_RULES[2:3], town(timing=Timing(300, 300)), window=6_000_000)
    assert not cell.run(1, **UNKNOWN).tracks and not cell.run(5).tracks
    assert open_alerts(cell.run(1, mean=100))


def test_a_kind_that_falls_silent_behind_live_gateways_is_dark():
    cell = Cell()
    cell.run(5)
    assert not cell.run(5, reporting=True, **UNKNOWN).tracks
    assert set(open_alerts(cell.run(1, reporting=True, **UNKNOWN))) == {DARK}


def test_made_up_readings_mark_their_alerts_and_a_real_hazard_gets_its_own():
    cell = Cell()
    drill = open_alerts(cell.run(3, mean=36, simulated=True))[NORTH]
    silent = cell.run(6, simulated=True, **UNKNOWN)
    assert [alert.simulated for alert in open_alerts(silent).values()] == [True, True]
    real = open_alerts(cell.run(3, mean=36))[NORTH]
    assert real.id != drill.id and not real.simulated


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


def test_a_failure_while_reading_the_history_loses_none_of_it():
    cell = Cell()
    alert = open_alerts(cell.run(5, mean=36))[NORTH]
    evaluator = Evaluator(cell.layout, cell.rules, disk := Disk(cell))
    with mock.patch.object(disk, "summaries", side_effect=OSError), pytest.raises(OSError):
        evaluator.review()
    state = decode(cell.build(cell.window, evaluator, mean=36).alerts)
    assert state.is_checkpoint and open_alerts(state) == {NORTH: alert}


def test_deciding_leaves_no_trace():
    cell = Cell()
    cell.run(2, mean=36)
    first = cell.build(cell.window, mean=30).alerts
    cell.build(cell.window, mean=36)
    assert cell.build(cell.window, mean=30).alerts == first


def test_a_new_replica_decides_the_same_from_summaries_in_any_order():
    cell, rng = Cell([edit(SLOW, warn=True)]), np.random.default_rng(0)
    for _ in range(20):
        cell.run(rng.integers(1, 30), **[{"mean": 45}, {"mean": 25}, UNKNOWN][rng.choice([0, 0, 1, 1, 2])])
        other = cell.replica(hidden=cell.summaries)
        for window in rng.permutation(sorted(cell.summaries)[-other.reach :]).tolist():
            other.note(cell.summaries[window])
        ours, theirs = (decode(cell.build(cell.window, each).alerts) for each in (cell.evaluator, other))
        assert edit(ours, unreviewed=()) == edit(theirs, unreviewed=())


def test_a_replica_with_little_history_keeps_the_alert_open():
    cell = Cell([SLOW])
    alert = open_alerts(cell.run(70, mean=40))[NORTH]
    cell.evaluator = cell.replica(hidden=range(START, cell.window - 1))
    cell.window += 5
    assert open_alerts(cell.run(20, mean=20))[NORTH].id == alert.id


def test_windows_filled_in_afterwards_disturb_nothing():
    cell = Cell()
    cell.run(1)
    cell.window += 20
    alert = open_alerts(cell.run(3, mean=36))[NORTH]
    for window in range(START + 1, START + 21):
        assert not cell.commit(cell.build(window, **UNKNOWN if window % 2 else {"mean": 10})).live
    assert open_alerts(cell.run(1, mean=36)) == {NORTH: alert}
    assert not cell.records()


def test_removing_a_rule_withdraws_its_alert_without_an_all_clear():
    cell = Cell()
    cell.run(3, mean=36)
    cell.evaluator = cell.replica(rules=[])
    cell.run(3, mean=36)
    assert [events(link.record) for link in cell.records()] == [["opened", "withdrawn"]]


@pytest.mark.parametrize("change", [{"threshold": 40}, {"average_s": 600}, {"below": True}, {"kind": "pm25"}])
def test_a_rule_that_asks_something_else_withdraws_its_alert_at_once_in_its_old_terms(change):
    cell = Cell()
    cell.run(60)
    alert = open_alerts(cell.run(3, mean=36))[NORTH]
    cell.evaluator = cell.replica(rules=[edit(HEAT, **change)])
    [link] = cell.run(1, mean=36).records
    assert (events(link.record), link.record.terms) == (["opened", "withdrawn"], alert.terms)
    assert link.record.steps[-1].known.mean is None


def test_a_stricter_rule_keeps_its_alert_until_it_is_under_both():
    cell = Cell()
    alert = open_alerts(cell.run(3, mean=36))[NORTH]
    cell.evaluator = cell.replica(rules=[edit(HEAT, threshold=30)])
    assert open_alerts(cell.run(10, mean=32)) == {NORTH: alert}
    cell.run(3)
    assert [events(link.record) for link in cell.records()] == [["opened", "cleared"]]


def test_memory_does_not_grow_with_history():
    cell = Cell(DEFAULT_RULES)
    summary, evaluator, sizes = cell.build(START), Evaluator(cell.layout), []
    tracemalloc.start()
    for windows in (range(1000), range(1000, 4000)):
        for window in windows:
            evaluator.note(replace(summary, window=START + window))
        sizes.append(tracemalloc.get_traced_memory()[0])
    tracemalloc.stop()
    assert sizes[1] < 1.1 * sizes[0]


def test_the_state_stays_small_with_every_alert_open():
    cell = Cell(DEFAULT_RULES, town(tuple(f"district-{i}" for i in range(40))))
    assert len(open_alerts(cell.run(70, mean=200, only=None))) == 160
    assert len(cell.summaries[cell.window - 1].alerts) < 4000


@pytest.mark.parametrize("data", [b"\x01junk", b"\x02", b"\x03"])
def test_a_state_that_cannot_be_read_says_so(data):
    with pytest.raises(Damaged):
        decode(data)


def test_a_rule_with_a_long_average_reads_its_history_in_steps_while_the_others_go_on(monkeypatch):
    monkeypatch.setattr(loader, "STEP_WINDOWS", 100)
    cell, read, summaries = Cell(), [], Disk.summaries
    alert = open_alerts(cell.run(400, mean=36))[NORTH]

    def counted(disk, first, end):
        read.extend(found := list(summaries(disk, first, end)))
        return found

    monkeypatch.setattr(Disk, "summaries", counted)
    cell.evaluator = cell.replica([HEAT, edit(HEAT, name="long", average_s=4000, duration_s=0)])
    assert len(read) == 100
    states = [cell.run(1, mean=36) for _ in range(6)]
    assert all(open_alerts(state)[NORTH] == alert and not state.records for state in states)
    verdicts = [cell.judged(state, "long")["verdict"] for state in states]
    assert Verdict.UNDER not in verdicts and verdicts[3:] == [Verdict.OVER] * 3


def test_a_publisher_reads_a_long_average_in_its_spare_time_and_waits_for_no_window(monkeypatch):
    monkeypatch.setattr(loader, "STEP_WINDOWS", 100)
    cell = Cell([edit(HEAT, name="long", average_s=4000, duration_s=0)])
    cell.run(400, mean=36)
    publisher = Publisher(cell.layout, [])
    publisher.alerts = cell.evaluator = cell.replica()
    assert sum(iter(publisher.learn_step, False)) >= 29
    assert cell.judged(cell.run(1, mean=36), "long")["verdict"] == Verdict.OVER


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="reading it all at once made windows late")
def test_a_rule_with_a_long_average_has_a_verdict_as_soon_as_a_node_has_started(monkeypatch):
    monkeypatch.setattr(loader, "STEP_WINDOWS", 100)
    cell = Cell([edit(HEAT, name="long", average_s=4000, duration_s=0)])
    cell.run(400, mean=36)
    cell.evaluator = cell.replica()
    assert cell.judged(cell.run(1, mean=36), "long")["verdict"] == Verdict.OVER


def test_a_past_window_goes_by_the_size_that_its_district_had():
    rule = edit(HEAT, average_s=100)
    before, after = Cell([rule], town(each=12)), Cell([rule], town(each=4))
    before.run(10, observed=0.5)
    after.window, after.evaluator = before.window, after.replica(predecessors=[before])
    assert after.judged(after.run(1, observed=0.5))["observed"] == pytest.approx(0.5)


@pytest.mark.parametrize(("suspects", "verdict"), [(1, Verdict.OVER), (4, Verdict.UNDECIDED)])
def test_a_district_is_not_over_if_most_of_its_sensors_are_suspect_and_read_under(suspects, verdict):
    cell = Cell()
    assert cell.judged(cell.run(4, mean=36, suspects=[broken(30, START)] * suspects))["verdict"] == verdict


def test_muting_one_sensor_leaves_room_for_what_another_read():
    cell = Cell([edit(HEAT, average_s=100)])
    cell.run(10, suspects=[broken(20, START), broken(200, START)])
    assert cell.judged(cell.run(1, suspects=[broken(20, START, Cause.MUTED)]))["verdict"] == Verdict.UNDECIDED
