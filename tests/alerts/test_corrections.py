"""What late data changes is announced as the rule, run on the final results, would have it."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace as edit

from tests.alerts.town import HEAT, NORTH, START, UNKNOWN, WARY, Cell, Disk, open_alerts, town
from vicinal.alerts.judging.corrections import corrected_verdicts
from vicinal.alerts.judging.verdicts import Judge
from vicinal.alerts.state import Correction, Level, Verdict, decode

VAGUE = {"mean": 30, "sd": 20, "observed": 0.5}


def corrections(cell):
    records = (link.record for link in cell.records() if link.record.district == "north")
    return [record for record in records if isinstance(record, Correction)]


def spells(cell, now=Verdict.OVER):
    return [(each.first - START, each.last - START) for each in corrections(cell) if each.now == now]


def test_late_data_issues_one_correction_and_the_record_keeps_what_was_known():
    cell = Cell()
    cell.run(20, mean=30, sd=1, observed=0.5)
    before = {window: decode(summary.alerts) for window, summary in cell.summaries.items()}
    for window in range(START, START + 20):
        state = cell.revise(window, mean=37 + (window == START + 8) if 5 <= window - START < 15 else 31)
        assert state == before[window]
        if window % 7 == 0:
            cell.run(1)
    assert not open_alerts(cell.run(10))
    cell.evaluator = cell.replica()
    cell.run(10)
    [correction] = corrections(cell)
    assert (correction.was, correction.now, correction.told) == (Verdict.UNDER, Verdict.OVER, Level.NONE)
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
    cell.run(100, **VAGUE)
    for window in range(START, START + 100):
        cell.revise(window, mean=36)
        cell.run(1)
    assert len(corrections(cell)) == 1
    cell.run(5)
    assert {w for first, last in spells(cell) for w in range(first, last + 1)} == set(range(100))


def test_a_review_that_is_out_of_time_goes_on_after_later_windows():
    cell = Cell()
    cell.run(20, **VAGUE)
    cell.evaluator.review = partial(cell.evaluator.review, -1.0)
    for window in range(START, START + 20):
        cell.revise(window, mean=36)
    cell.run(10)
    assert not spells(cell)
    cell.run(100)
    assert spells(cell) == [(0, 19)]


@pytest.mark.parametrize("restart", [False, True])
def test_a_window_long_past_is_corrected_with_those_whose_averages_hold_it(restart):
    cell = Cell([edit(HEAT, average_s=40)])
    cell.run(50)
    cell.run(1, mean=20, sd=1, observed=0.5)
    cell.run(800)
    cell.revise(START + 50, mean=100)
    cell.run(1)
    cell.evaluator = cell.replica() if restart else cell.evaluator
    cell.run(12)
    assert spells(cell) == [(50, 53)]


def test_a_restart_before_an_old_revision_is_noticed_loses_no_correction():
    cell = Cell()
    cell.run(1, **VAGUE)
    cell.run(800)
    cell.evaluator = cell.cut_off()
    cell.revise(START, mean=100)
    cell.evaluator = cell.replica()
    cell.run(12)
    assert spells(cell) == [(0, 0)]


def test_a_restart_loses_no_correction_of_history_that_came_before_a_new_sites_first_look():
    cell = Cell(window=START + 2000)
    for window in (cell.window, START):  # The builder is behind, and gets to its reviews only after both.
        cell.summaries[window], cell.serials[window] = (
            cell.build(window, mean=100 if window == START else 20),
            1,
        )
        cell.evaluator.note(cell.summaries[window])
    cell.evaluator.review()
    cell.evaluator, cell.window = cell.replica(), cell.window + 1
    cell.run(20)
    assert spells(cell) == [(0, 0)]


@pytest.mark.parametrize("before", [1, 3])
def test_an_old_revision_that_comes_just_before_a_recut_is_corrected_by_the_heir(before):
    old = Cell()
    old.run(1, **VAGUE)
    old.run(800)
    new = Cell(window=old.window + before)
    new.evaluator = new.replica(predecessors=[old], first_window=new.window)
    old.revise(START, mean=100)
    old.run(before)
    new.run(12)
    assert spells(old) + spells(new) == [(0, 0)]


@pytest.mark.parametrize("since", [5, 300])
@pytest.mark.parametrize("rules", [[edit(HEAT, threshold=30)], [edit(HEAT, name="hot", average_s=60)], []])
def test_a_spell_is_corrected_by_the_rule_that_it_was_judged_by(rules, since):
    cell = Cell()
    cell.run(5)
    cell.run(10, **VAGUE)
    cell.evaluator = cell.replica(rules=rules)
    cell.run(since)
    for window in range(START + 5, START + 15):
        cell.revise(window, mean=50)
    cell.run(30)
    [correction] = [each for each in corrections(cell) if each.rule == "heat"]
    assert (correction.now, correction.terms.threshold) == (Verdict.OVER, 35)
    assert (correction.first, correction.last) == (START + 5, START + 14)


@pytest.mark.parametrize("since", [5, 150])
def test_a_rule_with_a_long_average_holds_up_no_other_rules_correction(since):
    cell = Cell([HEAT, edit(HEAT, name="long", average_s=15_000)])
    cell.run(1500)
    cell.run(1, **VAGUE)
    cell.run(since)
    cell.revise(START + 1500, mean=50)
    cell.run(6)
    assert spells(cell) == [(1500, 1500)]


def test_an_edited_rule_does_not_correct_the_old_ones_verdicts():
    cell = Cell()
    cell.run(1, mean=30, sd=1, observed=0.5)
    cell.evaluator = cell.replica(rules=[edit(HEAT, threshold=25)])
    cell.revise(START, mean=30)
    cell.run(10)
    assert not corrections(cell)


def test_minutes_under_an_open_alert_are_not_announced_as_missed():
    cell = Cell()
    cell.run(3, mean=36)
    cell.run(20, **UNKNOWN)
    for window in range(START + 3, START + 23):
        cell.revise(window, mean=36 if window < START + 15 else 30)
    cell.run(10, mean=36)
    [only] = corrections(cell)
    assert (only.was, only.now, only.told, only.first) == (
        Verdict.OVER,
        Verdict.UNDER,
        Level.ALERT,
        START + 15,
    )


def test_a_spell_in_windows_that_were_filled_in_afterwards_is_announced():
    cell = Cell()
    cell.run(5)
    cell.window += 20
    cell.run(1)
    for window in reversed(range(START + 5, START + 25)):
        cell.commit(cell.build(window, mean=40 if 10 <= window - START < 20 else 20))
    assert not open_alerts(cell.run(10))
    assert (spells(cell), len(corrections(cell))) == ([(10, 19)], 1)


def test_a_correction_waits_for_the_record_of_an_alert_but_not_for_ever():
    cell = Cell()
    cell.run(3, mean=36)
    cell.run(3, **VAGUE)
    cell.run(4)
    del cell.summaries[cell.records()[0].window]
    cell.revise(START + 4, mean=20)
    cell.run(50)
    assert not corrections(cell)
    assert not cell.run(20).unreviewed and len(corrections(cell)) == 1


def test_a_corrected_spell_that_goes_on_is_told_up_to_its_alert():
    cell = Cell([edit(HEAT, duration_s=100)])
    cell.run(5)
    cell.run(20, **VAGUE)
    for window in range(START + 5, START + 25):
        cell.revise(window, mean=36)
    opened = open_alerts(cell.run(40, mean=36))[NORTH].opening.window - START
    assert spells(cell)[-1] == (5, opened - 1) and len(spells(cell)) == 2


def test_late_data_that_keeps_trickling_in_holds_up_no_earlier_spell():
    cell = Cell([HEAT, edit(HEAT, name="slow", average_s=300)])
    cell.run(40)
    for at in range(40, 52):
        cell.run(1, **VAGUE)
        cell.revise(START + at, mean=36 if at < 44 else 20)
    assert spells(cell) == [(40, 43)]


@pytest.mark.parametrize("begins", [40, 41, 42])
def test_a_correction_comes_half_a_minute_after_its_spells_data_whatever_still_trickles_in(begins):
    cell = Cell()
    cell.run(begins)
    for at in range(begins, begins + 12):
        cell.run(1, **VAGUE)
        cell.revise(START + at, mean=36 if at < begins + 4 else 20)
    [link] = [link for link in cell.records() if link.record.now == Verdict.OVER]
    assert link.window == link.record.last + 5  # The window after it shows its end, and has 30 s to settle.


def test_a_correction_is_sent_if_it_supersedes_one_that_was():
    cell = Cell()
    cell.run(1, **VAGUE)
    sure, vague = {"sd": 1, "observed": 0.6}, VAGUE | {"observed": 0.7}
    for values in ({"mean": 20} | sure, vague, {"mean": 40} | sure, vague, {"mean": 20}):
        cell.revise(START, **values)
        cell.run(10)
    assert [each.is_news for each in corrections(cell)] == [False, False, True, True, True]


def test_a_spell_that_is_to_be_looked_at_again_holds_up_no_other_correction():
    cell = Cell([edit(HEAT, duration_s=600), edit(HEAT, name="worse", threshold=50)])
    cell.run(5)
    for at in range(5, 25):
        cell.run(1, **VAGUE)
        cell.revise(START + at, mean=36)
    cell.run(6, mean=36)
    for at in range(31, 40):
        cell.run(1, **VAGUE)
        cell.revise(START + at, mean=60)
    cell.run(5, mean=36)
    assert [each.last - START for each in corrections(cell) if each.rule == "worse"][-1] == 39


def stormy_run(rng, span, count):
    """Windows come exact, vague, wrong, unknown or not at all, and are mended in any order, amid restarts."""
    cell = Cell([edit(WARY, average_s=10 * span)])
    truth = np.repeat(rng.choice([24.0, 31.0, 38.37, 47.113], count), rng.integers(2, 15, count))[:count]
    truth[:15] = 20
    ways, owed = np.repeat(rng.integers(5, size=count), rng.integers(1, 25, count))[:count], []
    ways[:15] = 0

    def mend(share):
        for _ in range(rng.binomial(len(owed), share)):
            at = owed.pop(rng.integers(len(owed)))
            if START + at not in cell.summaries:
                cell.commit(cell.build(START + at, mean=truth[at]))
            elif rng.random() < 0.3:
                cell.revise(START + at, mean=rng.uniform(20, 50), sd=1, observed=0.7)
                owed.append(at)
            else:
                cell.revise(START + at, mean=truth[at])

    def go_on(**values):
        cell.evaluator = cell.replica() if rng.random() < 0.03 else cell.evaluator
        cell.run(1, **values)

    for at, way in enumerate(ways):
        wrong = {"mean": 70 - truth[at], "sd": 0.5, "observed": 0.5}
        if way == 4:
            cell.window += 1
        else:
            go_on(**[{"mean": truth[at]}, VAGUE, UNKNOWN, wrong][way])
            mend(rng.choice([0, 0, 0, 0.3]))
        owed += [at] * bool(way)
    cell.run(1)
    while owed:
        mend(rng.choice([0, 0.5]))
        go_on()
    for _ in range(40):
        go_on()
    return cell, truth


@pytest.mark.parametrize("seed", range(30))
def test_once_data_has_settled_what_was_told_is_the_rule_run_on_the_final_results(seed):
    span, count = (1, 3, 12)[seed % 3], 120
    cell, truth = stormy_run(np.random.default_rng(seed), span, count)
    final = np.convolve(truth, np.ones(span) / span)[:count] >= 35
    told, alerted, open_now = np.zeros(count, bool), np.zeros(count, bool), False
    for at in range(count):
        state = decode(cell.summaries[START + at].alerts)
        first = cell.judged(state)["verdict"]
        alerted[at] = open_now = NORTH in open_alerts(state) if state.live else open_now
        told[at] = (state.live and first == Verdict.OVER) or (
            open_now and not (state.live and first == Verdict.UNDER)
        )
        if at >= 15 and at % 5 == seed % 5:
            judge = Judge(cell.layout, state.rules, state.index)
            for summary, layout in Disk(cell).summaries(state.window + 1 - judge.reach, state.window + 1):
                judge.note(summary.window, judge.sampler.sample(summary, layout))
            now = corrected_verdicts(judge, state).get(NORTH, [first])[0]
            assert now == (Verdict.OVER if final[at] else Verdict.UNDER)
    for each in corrections(cell):
        told[each.first - START : each.last + 1 - START] = each.now == Verdict.OVER
    assert not (told & ~final).any()
    assert not (final & ~told & ~alerted).any()
    assert len({each.id for each in corrections(cell)}) == len(corrections(cell))


@pytest.mark.parametrize("order", [1, -1])
def test_separate_spells_in_one_outage_are_told_apart_and_whole(order):
    cell = Cell([edit(HEAT, average_s=30)])
    cell.run(10)
    cell.run(108, **UNKNOWN)
    for at in list(range(10, 118))[::order]:
        cell.revise(START + at, mean=60 if 20 <= at < 60 or 80 <= at < 90 else 20)
        if at % 30 == 0:
            cell.run(1)
    cell.run(10)
    assert spells(cell) == [(21, 60), (81, 90)]
    under = {w for first, last in spells(cell, Verdict.UNDER) for w in range(first, last + 1)}
    assert under.isdisjoint([*range(21, 61), *range(81, 91)])


@pytest.mark.parametrize("later", [3, 400])
def test_a_hazard_in_late_data_is_told_though_an_edit_has_since_renamed_its_district(later):
    before = Cell()
    before.run(4)
    late = before.run(1, **VAGUE).window
    after = Cell(layout=town(("harbour", "south")), window=before.run(4).window + 1)
    after.evaluator = after.replica(
        predecessors=[before], since=dict.fromkeys(("north", "south", "harbour"), 0)
    )
    after.run(later)
    before.revise(late, mean=40)
    after.run(20)
    assert [(each.district, each.first, each.now.label) for each in corrections(after)] == [
        ("north", late, "over")
    ]
