"""The scorer passes good results, and names the fault in each kind of bad ones."""

import random
from datetime import timedelta

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.replay.recordings import START_S, TIMING, make_source, replay_with_known_errors, replayed
from vicinal.core.errors import InputError
from vicinal.recording.periods import Outage
from vicinal.replay.scoreboard import Scoreboard
from vicinal.replay.scorer import Scorer
from vicinal.replay.scoring import spill
from vicinal.replay.scoring.result_file import read_results
from vicinal.replay.scoring.truth import ResultNumbering
from vicinal.replay.trial import BlockScorer

SOURCE = make_source()
GOOD = replayed(SOURCE)


def judge(rows, source=SOURCE, **options):
    scorer = Scorer(source, TIMING, **options)
    for at in range(0, len(rows), 500):
        scorer.collect(pa.Table.from_pylist(rows[at : at + 500]))
    return scorer.check_all()


def broken(rows, **options):
    return {each.promise for each in judge(rows, **options).broken}


def find(**wanted):
    return next(row for row in GOOD if all(row[name] == value for name, value in wanted.items()))


def but(row, **changes):
    return [each | changes if each is row else each for each in GOOD]


def without(row):
    return [each for each in GOOD if each is not row]


def valued(value):
    return dict.fromkeys(("lo", "mean", "hi"), value)


EXACT = find(scope="sensor", status="exact", version=1)
DISTRICT = find(scope="district", stat="sum", status="exact", version=1)
LATE = find(scope="sensor", status="exact", version=2)
LOST = find(id=SOURCE.city.sensor_ids[40], status="partial")
ESTIMATE = find(id=LATE["id"], window_start=LATE["window_start"], stat=LATE["stat"], version=1)
WITNESSED = find(scope="sensor", status="exact", version=1, window_start=LATE["window_start"])
FAULTS = {
    "a missing result": (without(EXACT), {"complete"}),
    "a missing window": ([r for r in GOOD if r["window_start"] != EXACT["window_start"]], {"complete"}),
    "no results": ([], {"complete"}),
    "a wrong exact sensor": (but(EXACT, **valued(EXACT["mean"] + 0.001)), {"exact_is_true"}),
    "a wrong exact district": (but(DISTRICT, **valued(DISTRICT["mean"] + 0.1)), {"exact_is_true"}),
    "two means in a version": ([*GOOD, LOST | {"mean": LOST["mean"] + 0.1}], {"one_value"}),
    "two bounds in a version": ([*GOOD, LOST | {"hi": LOST["hi"] + 0.1}], {"one_value"}),
    "late data under the old version": (but(LATE, version=1), {"one_value", "late_replaces"}),
    "late data ignored": (without(LATE), {"late_replaces"}),
    "an exact result revised for nothing": ([*GOOD, EXACT | {"version": 2}], {"revised_for_cause"}),
    "a district revised for nothing": ([*GOOD, DISTRICT | {"version": 2}], {"revised_for_cause"}),
    "an estimate taken back": (
        [*GOOD, LOST | valued(None) | {"version": 2, "status": "unknown"}],
        {"revised_for_cause"},
    ),
    "an estimate revised for nothing": ([*GOOD, LOST | {"version": 2}], {"revised_for_cause"}),
    "a flag that moves an estimate": (
        [*GOOD, LOST | {"version": 2, "suspect": True, "mean": LOST["mean"] + 0.01}],
        {"revised_for_cause"},
    ),
    "no fault, but an overturned flag": ([*GOOD, WITNESSED | {"version": 2, "suspect": True}], set()),
    "a new flag with no late data": ([*GOOD, EXACT | {"version": 2, "suspect": True}], {"revised_for_cause"}),
    "a district's too": ([*GOOD, DISTRICT | {"version": 2, "suspect": True}], {"revised_for_cause"}),
    "two idle revisions": ([*GOOD, EXACT | {"version": 3}], {"revised_for_cause"}),
    "two idle revisions of a district": ([*GOOD, DISTRICT | {"version": 3}], {"revised_for_cause"}),
    "three idle revisions beside late data": ([*GOOD, WITNESSED | {"version": 4}], {"revised_for_cause"}),
    "no fault, but a flag that came and went": ([*GOOD, WITNESSED | {"version": 3}], set()),
    "two flags in a version": ([*GOOD, EXACT | {"suspect": True}], {"one_value"}),
    "a reading counted twice in an exact result": (
        [*GOOD, EXACT | valued(EXACT["mean"] + 0.001) | {"version": 2}],
        {"revised_for_cause", "exact_is_true"},
    ),
    "an estimate after the truth": (
        [*GOOD, ESTIMATE | {"version": 3}],
        {"revised_for_cause", "observed_rises", "late_replaces"},
    ),
    "a lost reading": (but(EXACT, status="partial", observed=0.9), {"nothing_lost"}),
    "an invented reading": (but(LOST, observed=0.5), {"counted_once"}),
    "a stranger": ([*GOOD, EXACT | {"id": "nobody"}], {"in_recording"}),
    "another day": (
        [*GOOD, EXACT | {"window_start": EXACT["window_start"] + timedelta(1)}],
        {"in_recording"},
    ),
    "an upside-down bound": (but(LOST, lo=LOST["hi"], hi=LOST["lo"]), {"well_formed"}),
    "an endless bound": (but(LOST, hi=np.inf), {"well_formed"}),
    "an unknown with a mean": (but(LOST, status="unknown"), {"well_formed"}),
    "a failed estimate": (but(LOST, **valued(None), status="unknown", reason="failed"), {"none_failed"}),
    "no fault, but an unknown": (but(LOST, **valued(None), status="unknown", reason="learning"), set()),
    "a new status": (but(LOST, status="guess"), {"well_formed"}),
    "version zero": (but(EXACT, version=0), {"well_formed"}),
    "narrow bounds": ([r | valued(r["mean"]) for r in GOOD], {"coverage"}),
}


def test_good_results_pass_in_any_order_and_with_repeats(monkeypatch):
    report = judge(GOOD)
    assert (report.broken, report.windows, report.results) == ([], 10, len(GOOD))
    monkeypatch.setattr(spill, "STRETCH_RECORDS", 500)
    monkeypatch.setattr(spill, "MEMORY_BYTES_MAX", 1000)
    shuffled = judge(random.Random(0).sample(GOOD * 2, 2 * len(GOOD)))
    assert (shuffled.broken, shuffled.scores) == ([], report.scores)


@pytest.mark.parametrize("fault", FAULTS)
def test_a_fault_is_named(fault):
    rows, promises = FAULTS[fault]
    assert broken(rows) == promises


def test_a_sample_is_judged_on_what_it_holds():
    assert broken(GOOD[::7], partial=True) == set()
    assert broken([EXACT | valued(0.0)], partial=True) == {"exact_is_true"}
    assert broken([row for row in GOOD if row["stat"] == "avg"]) == set()


def test_one_version_may_be_read_at_several_confidences():
    report = judge(GOOD + replayed(SOURCE, 0.99))
    assert report.broken == []
    narrow, wide = (report.score("sensor", "noise", confidence=c) for c in (0.95, 0.99))
    assert narrow.estimates == wide.estimates
    assert narrow.width < wide.width


def test_results_whose_truth_has_gaps_are_counted_and_not_scored():
    gappy = make_source()
    gappy.outages = []
    gappy.truth[3, 15] = np.nan
    gappy.truth[4, 20:30] = -999
    report = judge(replayed(gappy), gappy)
    scores = [s for s in report.scores if (s.phase, s.subset, s.stat) == (None, "all", "avg")]
    assert report.broken == []
    assert (sum(s.estimates for s in scores), sum(s.no_truth for s in scores)) == (0, 4)
    assert "exact_is_true" in broken(GOOD, source=gappy)


def test_a_table_that_is_not_results_is_refused_with_the_cause():
    scorer = Scorer(SOURCE, TIMING)
    with pytest.raises(InputError, match="no column version"):
        scorer.collect(pa.Table.from_pylist([EXACT]).drop_columns("version"))
    with pytest.raises(InputError, match="mean must hold numbers"):
        scorer.collect(pa.Table.from_pylist([EXACT | {"mean": "warm"}]))
    with pytest.raises(InputError, match="--window"):
        scorer.collect(pa.Table.from_pylist([EXACT | {"window_start": START_S + 5}]))


def test_the_maths_on_a_case_worked_by_hand():
    source = make_source(10)
    warm = np.flatnonzero(source.city.kind == 0)
    source.truth[warm] = 20
    source.truth[warm[-1]] = 27
    numbering = ResultNumbering(source.city, TIMING)
    board = Scoreboard(numbering)
    sheet = board.sheet(numbering.truth(next(source.windows(TIMING))), np.zeros(len(numbering)))
    mean = np.array([20.5, 23, np.nan])
    board.add(sheet, 0.8, warm[:3], mean, mean - 1, mean + 1)
    score = board.scores()[0]
    assert (score.estimates, score.unknown, score.coverage, score.width, score.mae) == (2, 1, 0.5, 2, 1.75)
    assert score.interval_score == pytest.approx((2 + (2 + 10 * 2) + 7) / 3)
    assert score.rmse == pytest.approx(np.sqrt((0.25 + 9) / 2))


def test_hard_cases_and_phases_are_scored_apart():
    source = make_source(60)
    source.outages = [Outage("gateway", f"g00{g}", START_S + 30, START_S + 70, False) for g in range(4)]
    report = judge(replayed(source), source)

    def estimates(scope, **where):
        return sum(
            s.estimates
            for kind in ("temperature", "pm25", "noise")
            if (s := report.score(scope, kind, **where))
        )

    assert estimates("sensor") == estimates("sensor", subset="silent") == 3 * 36
    assert estimates("sensor", phase="early") == 36
    assert 3 * 9 <= estimates("sensor", subset="far") <= 3 * 27
    assert 0 < estimates("district", subset="far") < estimates("district", subset="mostly_dark")


@pytest.mark.parametrize("cell_sensors", [1000, 20])
def test_scoring_blocks_agrees_with_scoring_their_table(cell_sensors):
    replay = replay_with_known_errors(SOURCE, cell_sensors=cell_sensors)
    scorer = BlockScorer(SOURCE, replay.layouts, (0.8, 0.95))
    scorer.add_all(replay)
    from_blocks = scorer.report()
    for score in judge(GOOD).scores:
        if score.subset != "revised":
            where = {"confidence": 0.95, "phase": score.phase, "subset": score.subset}
            twin = from_blocks.score(score.scope, score.kind, score.stat, **where)
            assert (twin.estimates, twin.interval_score) == (
                score.estimates,
                pytest.approx(score.interval_score),
            )


@pytest.mark.parametrize(("reason", "wanted"), [("overloaded", set()), ("never_seen", {"revised_for_cause"})])
def test_only_a_result_that_there_was_no_time_for_may_get_its_estimate_later(tmp_path, reason, wanted):
    rows = [*but(LOST, status="unknown", **valued(None)), LOST | {"version": 2}]
    rows = [row | {"reason": reason if row["status"] == "unknown" else None} for row in rows]
    pq.write_table(pa.Table.from_pylist(rows), path := tmp_path / "results.parquet")
    assert broken([row for batch in read_results(path) for row in batch.to_pylist()]) == wanted


def test_a_second_value_that_the_recording_does_not_have_is_caught():
    doubted = EXACT | {"version": 2, "status": "partial", "observed": 0.9, "hi": EXACT["mean"] + 1}
    assert broken([EXACT, doubted], partial=True) == {"revised_for_cause", "observed_rises"}
