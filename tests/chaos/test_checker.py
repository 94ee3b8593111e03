"""Each way of breaking a promise must be caught under its own name, and nothing else with it."""

import dataclasses
import json
import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.chaos.histories import (
    CITY,
    FINAL_S,
    FIRST,
    NODES,
    START_S,
    TIMING,
    Answer,
    alerts,
    broken,
    faultless,
    loud_spell,
    never_alerts,
    never_clears,
    never_corrects_a_spell,
    never_warns,
    row,
    rows,
    sends_an_old_all_clear,
    stamp,
)
from vicinal.core.errors import InputError
from vicinal.core.reports.report import Outcome
from vicinal.recording.periods import Outage
from vicinal.results.rollup import VERSION_BASE
from vicinal.testing.chaos.checkers.alerts import alerts_tell_one_story
from vicinal.testing.chaos.checkers.messages import webhook_knowledge
from vicinal.testing.chaos.checkers.pages import no_alert_vanishes
from vicinal.testing.chaos.checkers.results import Backfill
from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.chaos.history import Fault, Received, Rule, Watch, load_faults
from vicinal.testing.readers.log import Ask

WINDOW = FIRST + 5
CLOSE_S = START_S + 60


def shift(result, by):
    result.update({name: result[name] + by for name in ("mean", "lo", "hi")})


def hour(observed_windows, version):
    start_s = START_S - START_S % 3600
    return [
        row(
            "sensor",
            CITY.sensor_ids[0],
            CITY.kind[0],
            start_s,
            start_s + 3600,
            20,
            observed_windows / 360,
            version,
        )
    ]


def outage(record, end_s):
    """No majority from just before WINDOW closes. Nothing is acknowledged or served meanwhile."""
    record.faults.append(Fault("split", CLOSE_S - 1, end_s, NODES, alone=NODES, majority=False))
    record.silence(CLOSE_S - 1, end_s)
    record.sent = [replace(s, settled_s=end_s) if CLOSE_S <= s.settled_s < end_s else s for s in record.sent]


def loses_an_acknowledged_report(record):
    record.answers = [a for a in record.answers if a.asked_s < CLOSE_S + 2 or a.asked_s > CLOSE_S + 9]
    for answer in record.find(Ask.FINAL, WINDOW):
        answer.body["results"] = rows(WINDOW, False, sensors=True)


def never_takes_a_report(record):
    record.sent[9] = replace(record.sent[9], outcome=Outcome.RETRY)


def keeps_a_gateway_waiting(record):
    record.sent[0] = replace(record.sent[0], settled_s=record.sent[0].settled_s + 62)


def refuses_a_good_report(record):
    record.sent[9] = replace(record.sent[9], outcome=Outcome.REFUSED)


def serves_an_old_version(record):
    record.add(Ask.WINDOW, "n3", CLOSE_S + 5.02, rows(WINDOW, False), WINDOW)


def serves_an_old_hour(record):
    record.add(Ask.SPAN, "n1", CLOSE_S + 1, hour(5, 6))
    record.add(Ask.SPAN, "n2", CLOSE_S + 2, hour(4, 5))


def gives_a_version_two_estimates(record):
    results = record.find(Ask.WATCH, WINDOW)[1].body["results"]
    shift(next(result for result in results if result["status"] == "partial"), 1e-9)


def gives_a_version_two_bounds(record):
    results = record.find(Ask.WATCH, WINDOW)[1].body["results"]
    next(result for result in results if result["status"] == "partial")["hi"] += 0.1


def estimates_what_was_exact(record):
    results = [result | {"version": 3} for result in rows(WINDOW, False) if result["status"] == "partial"]
    record.add(Ask.WINDOW, "n1", FINAL_S + 9, results, WINDOW)


def raises_a_version_for_a_repeat(record):
    record.add(Ask.WINDOW, "n1", FINAL_S + 9, [each | {"version": 3} for each in rows(WINDOW, True)], WINDOW)


def raises_a_version_three_times_for_nothing(record):
    result = rows(WINDOW, True, sensors=True)[0]
    record.add(Ask.WINDOW, "n1", FINAL_S + 9, [result | {"version": result["version"] + 3}], WINDOW)


def moves_a_mean_with_a_flag(record):
    result = rows(WINDOW, True)[0]
    shift(moved := result | {"version": result["version"] + 1, "suspect": True}, 1e-6)
    record.add(Ask.WINDOW, "n1", FINAL_S + 9, [moved], WINDOW)


def flags_a_sensor(record, late=False):
    """After the last reads. The first versions show whether its window ever had `late` readings."""
    results = rows(WINDOW, True, sensors=True)
    for answer in () if late else record.answers:
        if any(each["window_start"] == results[0]["window_start"] for each in answer.body.get("results", ())):
            exact = rows(WINDOW, True, sensors=answer.ask is Ask.FINAL)
            answer.body["results"] = [each | {"version": 1} for each in exact]
    first = [each | {"version": 1} for each in rows(WINDOW, not late)]
    record.add(Ask.FIRST, "n1", FINAL_S + 5, first, WINDOW)
    record.add(Ask.WINDOW, "n1", FINAL_S + 9, [results[0] | {"version": 2, "suspect": True}], WINDOW)


def test_late_readings_may_change_a_flag():
    flags_a_sensor(record := faultless(), late=True)
    assert broken(record) == set()


def is_exact_but_wrong(record):
    for answer in record.find(Ask.FINAL, WINDOW):
        shift(answer.body["results"][0], 0.001)


def has_a_wrong_sum(record):
    result = rows(WINDOW, True)[0] | {"stat": "sum"}
    record.add(Ask.WINDOW, "n1", CLOSE_S + 7, [result], WINDOW)


def counts_what_was_never_sent(record):
    record.sent = [
        each for each in record.sent if (each.window, each.gateway) != (WINDOW, CITY.gateway_ids[0])
    ]


def counts_a_window_twice_in_an_hour(record):
    record.add(Ask.SPAN, "n1", FINAL_S, hour(13, 13))


def leaves_a_window_out_of_an_hour(record):
    record.add(Ask.FINAL_SPAN, "n1", FINAL_S, hour(11, 12))


def serves_an_older_newest(record):
    record.add(Ask.NEWEST, "n3", CLOSE_S + 0.52, rows(WINDOW - 1, True))


def denies_a_published_window(record):
    record.add(Ask.WINDOW, "n3", CLOSE_S + 0.52, [], WINDOW, status=404)


def misses_a_deadline(record):
    record.silence(CLOSE_S, CLOSE_S + 9)
    record.add(Ask.WATCH, "n2", CLOSE_S + 15.1, rows(WINDOW, True), WINDOW)
    record.answers = [a for a in record.answers if (a.ask, a.asked_s) != (Ask.FEED, CLOSE_S + 9)]
    record.add(Ask.FEED, "n2", CLOSE_S + 16, rows(WINDOW, True))


def misses_it_on_a_healthy_node(record):
    record.silence(CLOSE_S, CLOSE_S + 9, ["n3"])


def refuses_beside_a_lost_zone(record):
    record.faults.append(Fault("zone", CLOSE_S - 6, CLOSE_S + 9, ("n1",), others_serve=True))
    record.answers.append(Answer(Ask.NEWEST, "n3", CLOSE_S, {}, status=503))


def reads_on_narrow_links(record, count):
    record.faults.append(Fault("backlog-on-narrow-links", CLOSE_S + 1, CLOSE_S + 4, serves_all=True))
    record.answers = [each for each in record.answers if each.ask is not Ask.NEWEST or each.asked_s < CLOSE_S]
    for _ in range(count):
        record.add(Ask.NEWEST, "n1", CLOSE_S + 1.5, rows(WINDOW, False))


@pytest.mark.parametrize(("count", "verdict"), [(0, "inconclusive"), (2, "inconclusive"), (3, "pass")])
def test_narrow_links_pass_only_with_a_read_of_the_newest_for_each_second(count, verdict):
    reads_on_narrow_links(record := faultless(), count)
    assert record.verdict().verdict == verdict


def refuses_on_narrow_links(record):
    reads_on_narrow_links(record, 300)
    record.answers.append(Answer(Ask.HISTORY, "n3", CLOSE_S + 1.5, {}, status=503))


def names_a_cause_late(record):
    record.faults.append(Fault("packet-loss", CLOSE_S, CLOSE_S + 9, cause="link_lossy", named_after_s=31))


def never_names_a_cause(record):
    record.faults.append(Fault("packet-loss", CLOSE_S, CLOSE_S + 9, cause="link_lossy"))


def calls_a_sound_node_down(record):
    named = {"cause": "link_lossy", "named_after_s": 5}
    record.faults.append(Fault("packet-loss", CLOSE_S, CLOSE_S + 9, called_down=("n2",), **named))


def restores_all(record, raised_from_s, raised_until_s=FINAL_S + 99):
    """Reads between those times show the first windows with a floor."""
    record.faults.append(Fault("restore-all", CLOSE_S, CLOSE_S + 1, recovered_s=CLOSE_S + 2))
    for answer in record.answers:
        if raised_from_s <= answer.asked_s < raised_until_s and answer.ask is not Ask.FEED:
            for each in answer.body.get("results", ()):
                each["version"] += 1_000_000 * (each["window_start"] < stamp(START_S + 20))


def forgets_a_floor(record):
    restores_all(record, FINAL_S, FINAL_S + 9)
    first = record.find(Ask.FINAL, FIRST)[0]
    lowered = [each | {"version": each["version"] % 1_000_000} for each in first.body["results"]]
    record.add(Ask.WINDOW, "n2", FINAL_S + 10, lowered, FIRST)


def test_a_floor_passes_only_after_a_restore_of_all_nodes():
    restores_all(record := faultless(), FINAL_S)
    for asked_s, floors in (CLOSE_S - 1, 0), (FINAL_S, 2_000_000):
        rows = [each | {"version": VERSION_BASE + 2 + floors} for each in hour(2, 2)]
        record.add(Ask.SPAN, "n1", asked_s, rows)
    assert not (verdict := record.verdict()).broken and verdict.evidence["raised rows"]
    record.faults.pop()
    assert record.verdict().broken


@pytest.mark.parametrize(
    ("story", "passes"),
    [
        ("R 1", True),
        ("R 1 R 3", True),
        ("R 1 R 4 R 11", True),
        ("R R 3", True),
        ("R 2", False),
        ("R 3", False),
        ("R 1 2", False),
        ("R 0 1", False),
        ("R 1 R 2", False),
        ("R 1 R 3 4", False),
        ("R R 1 3", False),
        ("r 1", True),
        ("r 0 1", True),
        ("R r 1 3", True),
        ("R r 0 1 3", False),
    ],
)
def test_a_restore_earns_one_raise_of_a_version_and_only_by_its_floor(story, passes):
    """After the last reads come restores (`R`, or `r` if unfinished), and reads with so many millions."""
    record = faultless()
    for at_s, step in zip(range(FINAL_S + 20, FINAL_S + 99, 2), story.split(), strict=False):
        if step in "Rr":
            recovered_s = at_s + 1 if step == "R" else FINAL_S + 99
            record.faults.append(Fault("restore-all", at_s, at_s + 0.5, recovered_s=recovered_s))
        else:
            raised = [each | {"version": each["version"] + int(step) * 10**6} for each in rows(WINDOW, True)]
            record.add(Ask.WINDOW, "n1", at_s, raised, WINDOW)
    assert broken(record) == (set() if passes else {Promise.REVISED_FOR_CAUSE})


@pytest.mark.parametrize(("millions", "passes"), [((2, 2), True), ((2, 3), False), ((361, 361), False)])
def test_an_hour_is_raised_by_no_more_than_its_windows_and_once(millions, passes):
    restores_all(record := faultless(), FINAL_S)
    for at_s, each in enumerate(millions, FINAL_S):
        record.add(Ask.SPAN, "n1", at_s, hour(2, VERSION_BASE + 2 + each * 10**6))
    assert broken(record) == (set() if passes else {Promise.REVISED_FOR_CAUSE})


def answers_alone(record):
    record.faults.append(Fault("isolate", CLOSE_S - 1, CLOSE_S + 3, ("n3",), alone=("n3",)))


def hangs_alone(record):
    record.faults.append(Fault("isolate", CLOSE_S - 1, CLOSE_S + 9, ("n3",), alone=("n3",)))
    record.silence(CLOSE_S - 1, CLOSE_S + 9, ["n3"])
    for answer in record.answers:
        answer.status = 0 if answer.status == 503 else answer.status


def acknowledges_alone(record):
    sent = list(record.sent)
    outage(record, CLOSE_S + 8)
    record.sent = sent


def leaves_a_gap(record):
    record.answers.remove(record.find(Ask.FINAL, WINDOW)[2])


def resumes_late(record):
    outage(record, CLOSE_S + 8)
    record.silence(CLOSE_S + 8, CLOSE_S + 39)


def never_catches_up(record):
    record.faults[0] = replace(record.faults[0], stuck="n1 has not caught up")


def misreads_evicted_history(record):
    record.faults[0] = replace(record.faults[0], misread="n1 gave 200 and another answer")


def keeps_a_revision_from_the_feed(record):
    record.answers.remove(record.find(Ask.FEED, WINDOW)[1])


def feeds_versions_backwards(record):
    record.add(Ask.FEED, "n2", CLOSE_S + 0.6, rows(WINDOW, False), took_s=8)


def drops_a_sensor(record):
    for answer in record.find(Ask.FINAL, WINDOW):
        record.add(Ask.FINAL, answer.node, FINAL_S + 5, answer.body["results"][1:], WINDOW)


def fails_inside(record):
    record.add(Ask.NEWEST, "n1", CLOSE_S, [], status=500)


def reopens_an_alert(record):
    record.answers.append(Answer(Ask.ALERTS, "n3", START_S + 42, alerts(START_S + 40, open_ids=["a"])))


def renames_an_alert(record):
    record.answers.append(Answer(Ask.ALERTS, "n3", START_S + 21, alerts(START_S + 20, open_ids=["b"])))


def forgets_an_alert(record):
    record.answers.append(Answer(Ask.ALERTS, "n3", START_S + 22, alerts(START_S + 20)))


def leaves_an_open_alert_off_a_page(record):
    record.answers.append(Answer(Ask.ALERTS, "n3", START_S + 22, alerts(START_S + 20, next_s=START_S + 10)))


def leaves_a_closed_alert_off_its_page(record):
    record.answers.append(Answer(Ask.ALERTS, "n3", START_S + 42, alerts(START_S + 40, next_s=START_S + 30)))


def forgets_an_alert_while_another_district_is_unavailable(record):
    record.answers.append(Answer(Ask.ALERTS, "n3", START_S + 42, alerts(START_S + 40, unavailable=["e"])))


def drops_an_alert_that_never_closed(record):
    for asked_s, names in ((FINAL_S + 4, ["b"]), (FINAL_S + 5, [])):
        page = alerts(FINAL_S, open_ids=names, next_s=START_S + 90)
        page["open"] = [alert | {"opened": stamp(START_S + 50)} for alert in page["open"]]
        record.answers.append(Answer(Ask.ALERTS, "n3", asked_s, page))


def older_page(record, to_s, page):
    record.answers.append(Answer(Ask.OLDER_ALERTS, "n3", FINAL_S + 4, page, path=f"/v1/alerts?to={to_s}"))


def loses_an_alert_from_an_older_page(record):
    older_page(record, START_S + 40, alerts(FINAL_S))


def moves_a_closing_on_an_older_page(record):
    page = alerts(FINAL_S, closed_ids=["a"])
    page["past"][0]["closed"] = stamp(START_S + 20)
    older_page(record, START_S + 40, page)


def never_lists_the_oldest_alerts(record):
    record.answers[-1].body["next"] = stamp(START_S + 30)


def alerts_late(record):
    loud_spell(record, opened=15.1)


def is_late_with_an_alert_too_near_to_call(record):
    record.tell("opened", CLOSE_S, 16)


def leaves_a_second_spell_untold(record):
    record.measure_noise([70, 70, 50, 70, 70])
    for event, at_s in (("warned", 10), ("opened", 20), ("cleared", 30)):
        record.tell(event, START_S + at_s)


def alerts_in_quiet(record):
    record.measure_noise([50] * 8)
    record.tell("opened", CLOSE_S)


def estimates_a_prompt_gateway(record):
    """The gateway whose reports are acknowledged late did post them on time."""
    record.sent = [replace(each, posted_s=TIMING.close_s(each.window) + 0.1) for each in record.sent]


def publishes_the_future(record):
    record.add(Ask.NEWEST, "n1", CLOSE_S + 7, rows(WINDOW, True) + rows(WINDOW + 360 * 24 * 365, True))


def is_slow_after_a_stall(record):
    record.faults.append(
        Fault("stall", CLOSE_S - 25, CLOSE_S - 5, NODES, majority=False, may_acknowledge=True)
    )
    record.faults[-1] = replace(record.faults[-1], resume_s=0)
    record.answers = [a for a in record.answers if a.ask is Ask.FEED or not 0 < a.asked_s - CLOSE_S < 10]
    for answer in record.find(Ask.FEED, WINDOW):
        answer.asked_s += 16


def forgets_a_first_version(record):
    record.add(Ask.FIRST, "n1", FINAL_S, rows(WINDOW, True), WINDOW)


def never_settles_an_opening(record):
    page = alerts(FINAL_S, open_ids=["b"], closed_ids=["a"])
    page["open"][0] |= {"provisional": True, "opened": stamp(START_S + 50)}
    record.answers.append(Answer(Ask.ALERTS, "n3", FINAL_S + 4, page))


def uses_an_id_again(record):
    record.tell("cleared", CLOSE_S)
    record.tell("warned", CLOSE_S + 10)


def opens_an_alert_twice(record):
    loud_spell(record)
    record.tell("opened", START_S + 50, key="second")


def warns_twice(record):
    loud_spell(record)
    record.tell("warned", START_S + 40, key="second")


def ends_an_alert_twice(record):
    loud_spell(record)
    record.tell("withdrawn", START_S + 80)


def repeats_an_opening_under_another_key(record):
    loud_spell(record)
    record.tell("opened", START_S + 40, 2, key="second")


def shows_versions(record, *changes):
    """Of an open alert, in successive reads."""
    for place, change in enumerate(changes):
        page = alerts(START_S + 20, open_ids=["a"])
        page["open"][0] |= change
        record.answers.append(Answer(Ask.ALERTS, "n3", START_S + 20.5 + place, page))


def moves_an_opening_under_one_version(record):
    shows_versions(record, {"version": 5, "provisional": True, "opened": stamp(START_S + 10)}, {"version": 5})


def lowers_an_alerts_version(record):
    shows_versions(record, {"version": 6}, {"version": 5})


def tells_two_openings_under_one_version(record):
    record.tell("opened", CLOSE_S, version=5, opened=stamp(CLOSE_S))
    record.tell("data_lost", CLOSE_S + 10, version=5, opened=stamp(CLOSE_S - 10))


def lists_twins(record, **more):
    for node, asked_s in zip(NODES, (FINAL_S + 4, FINAL_S + 5, FINAL_S + 6), strict=True):
        page = alerts(FINAL_S, open_ids=["b"], closed_ids=["a", "twin"])
        page["open"][0] |= {"opened": stamp(START_S + 50)}
        page["past"][1] |= {"version": 5, **more}
        record.answers.append(Answer(Ask.ALERTS, node, asked_s, page))


def restates_an_opening_with_no_restore(record):
    loud_spell(record)
    record.tell("opened", START_S + 40, 2, key="restored", restated=True)


def restates_an_opening(record, *after_s):
    loud_spell(record)
    record.faults.append(Fault("restore-all", START_S + 41.5, START_S + 41.6, NODES, majority=False))
    for each_s in after_s:
        record.tell("opened", START_S + 40, each_s, key=f"restored.{each_s}", restated=True)
    record.received.sort(key=lambda each: each.time_s)


def tells_of_a_restore(record, *open_ids):
    restates_an_opening(record)
    message = {"key": "r", "event": "restored", "time": stamp(START_S + 42), "open": open_ids}
    message["district"] = CITY.district_ids[0]
    record.received.append(Received(START_S + 43, json.dumps(message)))
    record.received.sort(key=lambda each: each.time_s)


def ends_an_alert_by_a_restore_that_never_was(record):
    never_clears(record)
    message = {"key": "r", "event": "restored", "time": stamp(START_S + 30), "open": []}
    record.received.append(Received(START_S + 31, json.dumps(message | {"district": CITY.district_ids[0]})))


def test_two_ended_alerts_share_no_opening_even_on_different_pages():
    read, findings = SimpleNamespace(asked_s=1, done_s=1), Findings()
    pages = [alerts(START_S + 40, closed_ids=[name], next_s=START_S + 30) for name in "ab"]
    for page in pages:
        page["past"][0]["version"] = 5
    alerts_tell_one_story([(read, json.dumps(page).encode()) for page in pages], findings)
    assert set(findings.counts) == {Promise.ALERTS}


def story_breaks(*pages):
    findings = Findings()
    reads = (SimpleNamespace(asked_s=at, done_s=at) for at in range(len(pages)))
    alerts_tell_one_story(zip(reads, (json.dumps(page).encode() for page in pages), strict=True), findings)
    return set(findings.counts)


def test_an_open_alert_shares_no_opening_with_one_that_ended_on_another_page():
    ended, other = (
        alerts(START_S + 40, next_s=START_S + 30, **ids) for ids in ({"closed_ids": "a"}, {"open_ids": "b"})
    )
    ended["past"][0]["version"] = other["open"][0]["version"] = 5
    assert story_breaks(ended, other) == {Promise.ALERTS}


def test_an_alert_that_an_incomplete_answer_lacks_must_come_back():
    whole = alerts(START_S + 40, open_ids=["a"])
    lacking = alerts(START_S + 40) | {"incomplete": [whole["open"][0]["district"]]}
    assert story_breaks(whole, lacking) == {Promise.ALERTS} and not story_breaks(whole, lacking, whole)


@pytest.mark.parametrize(
    ("ask", "incomplete", "sound"),
    [(Ask.ALERTS, [], True), (Ask.ALERTS, ["d"], False), (Ask.ALERTS_AGAIN, [], False)],
)
def test_the_final_listing_of_alerts_is_whole_at_the_first_try(ask, incomplete, sound):
    read, findings = SimpleNamespace(node="n1", ask=ask, asked_s=9, done_s=9, path="/v1/alerts"), Findings()
    page = alerts(START_S + 40) | {"incomplete": incomplete}
    no_alert_vanishes([(read, json.dumps(page).encode())], ["n1"], 5, findings)
    assert bool(findings.examples) != sound


@pytest.mark.parametrize(("restore_s", "sound"), [(START_S + 29, True), (START_S, False)])
def test_a_restore_excuses_the_end_of_no_alert_that_was_told_after_it(restore_s, sound):
    ends_an_alert_by_a_restore_that_never_was(record := faultless())
    webhook_knowledge(record.received, findings := Findings(), [restore_s])
    assert bool(findings.examples) != sound


def test_an_ending_does_not_stand_in_for_an_opening_that_was_never_told():
    never_corrects_a_spell(record := faultless())
    record.tell("cleared", START_S + 60, version=6, opened=stamp(START_S + 10))
    assert Promise.PROVISIONAL in broken(record)


def test_after_a_restore_an_opening_may_be_restated_once_and_a_due_alert_is_not_left_out():
    for story, expected in (
        (lambda record: restates_an_opening(record, 2), set()),
        (lambda record: restates_an_opening(record, 2, 3), {Promise.ALERTS}),
        (lambda record: tells_of_a_restore(record, "a"), set()),
        (tells_of_a_restore, {Promise.TOLD}),
    ):
        story(record := faultless())
        assert broken(record) == expected


@pytest.mark.parametrize(
    ("twin", "asked_s", "sound"),
    [
        ({}, 1, True),
        ({}, 9, False),
        ({"district": "other"}, 1, False),
        ({"replaced_by": "twin"}, 1, False),
        ({"replaced_by": "gone"}, 1, False),
    ],
)
def test_an_open_twin_names_an_open_alert_of_its_district_and_is_closed_in_the_end(twin, asked_s, sound):
    page, findings = alerts(START_S + 20, open_ids=["a", "twin"]), Findings()
    page["open"][1] |= {"version": 5, "replaced_by": "a", **twin}
    read = SimpleNamespace(node="n1", ask=Ask.ALERTS, asked_s=asked_s, done_s=asked_s, path="/v1/alerts")
    answers = [(read, json.dumps(page).encode())]
    alerts_tell_one_story(answers, findings)
    no_alert_vanishes(answers, [], 5, findings)
    assert bool(findings.examples) != sound


@pytest.mark.parametrize(
    ("state", "to_s", "owed"), [("replaced", 40, False), ("replaced", 60, True), ("cleared", 40, True)]
)
def test_a_twin_is_owed_by_the_page_in_which_its_ending_was_issued(state, to_s, owed):
    pages, findings = [alerts(START_S + 70, closed_ids=["a"]), alerts(START_S + 70)], Findings()
    pages[0]["past"][0] |= {"state": state, "issued": stamp(START_S + 50)}
    paths = "/v1/alerts", f"/v1/alerts?to={START_S + to_s}"
    reads = (SimpleNamespace(node="n1", asked_s=at, done_s=at, path=path) for at, path in enumerate(paths))
    no_alert_vanishes(zip(reads, (json.dumps(page).encode() for page in pages), strict=True), [], 5, findings)
    assert bool(findings.examples) == owed


def test_a_higher_version_may_revise_an_opening_or_merge_a_twin():
    record = faultless()
    shows_versions(record, {"version": 5, "provisional": True, "opened": stamp(START_S + 10)}, {"version": 6})
    lists_twins(record, replaced_by="a")
    dates_an_opening_back_after_telling_it(record, version=6)
    assert broken(record) == set()


def moves_a_settled_opening_that_was_once_provisional(record):
    early, late = alerts(START_S + 20, open_ids=["a"]), alerts(START_S + 20, open_ids=["a"])
    early["open"][0] |= {"provisional": True}
    late["open"][0] |= {"opened": stamp(START_S + 10)}
    record.answers.append(Answer(Ask.ALERTS, "n3", START_S + 20.5, early))
    record.answers.append(Answer(Ask.ALERTS, "n3", START_S + 22, late))


def gives_a_provisional_alerts_id_to_another_district(record):
    page = alerts(START_S + 20, open_ids=["a"])
    page["open"][0] |= {"provisional": True, "district": "e"}
    record.answers.append(Answer(Ask.ALERTS, "n3", START_S + 20.5, page))


def dates_an_opening_back_after_telling_it(record, **more):
    record.measure_noise([50, 70, 70, 70, 50])
    record.revise_noise([50, 70, 70, 70, 50])
    miss_the_third_window(record)
    record.tell("warned", START_S + 20)
    record.tell("opened", START_S + 40)
    record.tell("cleared", START_S + 50, opened=stamp(START_S + 30), **more)


def miss_the_third_window(record):
    record.faults.append(Fault("split", START_S + 29.9, START_S + 30.2, NODES, majority=False))


def dates_a_warning_later_after_a_gap(record):
    record.measure_noise([50, 50, 50, 70, 70])
    miss_the_third_window(record)
    record.tell("opened", START_S + 50)


def presumes_a_missed_window_to_be_over(record):
    record.measure_noise([50, 50, 50, 70, 50])
    miss_the_third_window(record)
    record.tell("opened", START_S + 40)


def claims_to_be_degraded_when_healthy(record):
    record.add(Ask.HISTORY, "n1", CLOSE_S + 7, [], degraded=True)


def leaves_alertmanager_with_a_warning(record):
    loud_spell(record)
    record.post("warning", START_S + 30, START_S + 31)


def resolves_a_true_alert_in_alertmanager(record):
    loud_spell(record)
    record.post("warning", START_S + 30, START_S + 31, START_S + 40)
    record.post("moderate", START_S + 40, START_S + 41)
    record.post("moderate", START_S + 40, START_S + 52, START_S + 30)


def spell_in_an_outage(record):
    """The nodes are back 48 s after the first of its two windows closed, and serve them at once."""
    record.measure_noise([50] * 5 + [70, 70, 50, 50, 50])
    firsts = [record.find(Ask.WATCH, window)[0] for window in (WINDOW, WINDOW + 1)]
    outage(record, CLOSE_S + 48)
    record.answers += [dataclasses.replace(answer, ask=Ask.FIRST, asked_s=CLOSE_S + 48) for answer in firsts]


def corrects_part_of_a_spell(record):
    never_corrects_a_spell(record)
    record.correct("over", START_S + 20, START_S + 40, FINAL_S)


def merges_a_calm_into_a_correction(record):
    never_corrects_a_spell(record)
    record.correct("over", START_S + 20, START_S + 60, FINAL_S)


def gives_bounds_that_miss(record):
    for window in (WINDOW, WINDOW + 1):
        for answer in record.find(Ask.WATCH, window) + record.find(Ask.FEED, window)[:1]:
            for result in (result for result in answer.body["results"] if result["status"] == "partial"):
                shift(result, 2)


def hears_less_of_an_hour(record):
    record.add(Ask.SPAN, "n1", CLOSE_S + 1, hour(5, 5))
    record.add(Ask.SPAN, "n2", CLOSE_S + 2, hour(4, 6))


def opens_before_its_hold(record):
    record.measure_noise([50, 50, 70, 50])
    record.tell("opened", START_S + 30)


def keeps_broken_sensors_from_the_operator(record):
    record.rules.append(Rule("lie", 100, 0))


def believes_broken_sensors(record):
    keeps_broken_sensors_from_the_operator(record)
    record.tell("notice", START_S + 10, name="notice", rule="suspect")
    assert broken(record) == set()
    record.tell("warned", CLOSE_S, rule="lie")


def refuses_while_a_peer_restarts(record):
    record.faults.append(Fault("roll", CLOSE_S + 3, CLOSE_S + 6, ("n1",), planned=True))
    record.add(Ask.NEWEST, "n1", CLOSE_S + 4, [], status=0)
    record.add(Ask.NEWEST, "n2", CLOSE_S + 4.01, [], status=503)


def repeats_a_message_after_a_restart(record):
    record.faults.append(Fault("roll", CLOSE_S + 3, CLOSE_S + 6, ("n1",), planned=True))
    record.tell("opened", CLOSE_S)
    record.tell("opened", CLOSE_S, after_s=7)


SPOILERS = {
    Promise.SECOND_NODE: [refuses_while_a_peer_restarts],
    Promise.TOLD_ONCE: [repeats_a_message_after_a_restart],
    Promise.SCREENED: [keeps_broken_sensors_from_the_operator, believes_broken_sensors],
    Promise.HEAT_PLAN: [],  # This town has no hygrometers, so those are in `test_heat_checker.py`.
    Promise.TOLD_AFTER: [spell_in_an_outage],
    Promise.CORRECTED: [never_corrects_a_spell, corrects_part_of_a_spell, merges_a_calm_into_a_correction],
    Promise.PROVISIONAL: [
        moves_an_opening_under_one_version,
        lowers_an_alerts_version,
        tells_two_openings_under_one_version,
        dates_an_opening_back_after_telling_it,
    ],
    Promise.BOUNDS: [gives_bounds_that_miss],
    Promise.FIRST: [forgets_a_first_version],
    Promise.TOLD: [
        leaves_alertmanager_with_a_warning,
        resolves_a_true_alert_in_alertmanager,
        never_warns,
        dates_a_warning_later_after_a_gap,
        never_alerts,
        alerts_late,
        is_late_with_an_alert_too_near_to_call,
        leaves_a_second_spell_untold,
    ],
    Promise.TOLD_TRULY: [
        alerts_in_quiet,
        opens_before_its_hold,
        presumes_a_missed_window_to_be_over,
        never_clears,
        sends_an_old_all_clear,
    ],
    Promise.HEARD: [estimates_a_prompt_gateway],
    Promise.CLOSED: [publishes_the_future],
    Promise.KEPT: [loses_an_acknowledged_report, leaves_a_window_out_of_an_hour],
    Promise.DELIVERED: [never_takes_a_report, keeps_a_gateway_waiting, refuses_a_good_report],
    Promise.VERSION: [forgets_a_floor, serves_an_old_version, serves_an_old_hour],
    Promise.ONE_VALUE: [gives_a_version_two_estimates, gives_a_version_two_bounds],
    Promise.REVISED_FOR_CAUSE: [
        estimates_what_was_exact,
        flags_a_sensor,
        moves_a_mean_with_a_flag,
        raises_a_version_for_a_repeat,
        raises_a_version_three_times_for_nothing,
        hears_less_of_an_hour,
    ],
    Promise.TRUE: [is_exact_but_wrong, has_a_wrong_sum],
    Promise.WELL_FORMED: [drops_a_sensor, fails_inside],
    Promise.NEWEST: [serves_an_older_newest, denies_a_published_window, claims_to_be_degraded_when_healthy],
    Promise.ONCE: [counts_what_was_never_sent, counts_a_window_twice_in_an_hour],
    Promise.DEADLINE: [misses_a_deadline, misses_it_on_a_healthy_node, is_slow_after_a_stall],
    Promise.REFUSES: [answers_alone, hangs_alone, acknowledges_alone],
    Promise.SERVES: [refuses_beside_a_lost_zone],
    Promise.NARROW: [refuses_on_narrow_links],
    Promise.NAMED: [names_a_cause_late, never_names_a_cause],
    Promise.NOT_DOWN: [calls_a_sound_node_down],
    Promise.COUNTS_ONCE: [],  # Those of hubs are in `test_ledger.py`.
    Promise.TAKEN: [],
    Promise.FILLED: [leaves_a_gap, never_lists_the_oldest_alerts],
    Promise.RESUMES: [resumes_late],
    Promise.RECOVERS: [never_catches_up],
    Promise.EVICTED: [misreads_evicted_history],
    Promise.FEED: [keeps_a_revision_from_the_feed, feeds_versions_backwards],
    Promise.ALERTS: [
        reopens_an_alert,
        uses_an_id_again,
        opens_an_alert_twice,
        warns_twice,
        ends_an_alert_twice,
        repeats_an_opening_under_another_key,
        never_settles_an_opening,
        ends_an_alert_by_a_restore_that_never_was,
        lists_twins,
        restates_an_opening_with_no_restore,
        moves_a_settled_opening_that_was_once_provisional,
        gives_a_provisional_alerts_id_to_another_district,
        renames_an_alert,
        forgets_an_alert,
        leaves_an_open_alert_off_a_page,
        leaves_a_closed_alert_off_its_page,
        forgets_an_alert_while_another_district_is_unavailable,
        drops_an_alert_that_never_closed,
        loses_an_alert_from_an_older_page,
        moves_a_closing_on_an_older_page,
    ],
}


@pytest.mark.parametrize(("promise", "spoil"), [(p, spoil) for p in Promise for spoil in SPOILERS[p]])
def test_a_bad_history_breaks_its_own_promise(promise, spoil):
    record = faultless()
    spoil(record)
    verdict = record.verdict()
    assert [each.promise for each in verdict.broken] == [promise]
    assert (verdict.verdict, verdict.exit_code) == ("fail", 1)
    assert promise in verdict.describe()


def test_a_good_history_passes_with_its_waits_by_fault():
    record = faultless()
    record.add(Ask.FINAL_SPAN, "n1", FINAL_S, hour(12, 12))
    record.add(Ask.FIRST, "n1", FINAL_S, rows(WINDOW, False), WINDOW)
    record.faults.append(Fault("pause", CLOSE_S + 0.2, CLOSE_S + 3, ("n1",)))
    record.silence(CLOSE_S, CLOSE_S + 3)
    verdict = record.verdict()
    assert (verdict.verdict, verdict.exit_code, verdict.faults, verdict.violations) == ("pass", 0, 2, 0)
    assert verdict.kinds["pause"].wait_max_s == verdict.wait_max_s == 3.01 + 2
    assert verdict.kinds["no fault"].wait_max_s == 0.51


def test_alerts_that_come_in_time_pass_even_twice():
    record = faultless()
    loud_spell(record, opened=14.9)
    record.tell("opened", START_S + 40, 25)
    record.post("warning", START_S + 30, START_S + 31)
    record.post("moderate", START_S + 40, START_S + 54.9)
    record.post("moderate", START_S + 40, START_S + 71, START_S + 70)
    verdict = record.verdict()
    assert (verdict.verdict, verdict.alert_delay_max_s, verdict.coverage) == ("pass", 14.9, 1)
    assert [count for name, count in verdict.evidence.items() if " due at " in name] == [1] * 4


@pytest.mark.parametrize(
    ("away_s", "after_s", "promises"),
    [(0, 29.9, set()), (0, 30.1, {Promise.TOLD_AFTER}), (40, 30.1, {Promise.TOLD_AFTER})],
)
def test_a_spell_in_an_outage_may_be_told_by_a_correction_in_time(away_s, after_s, promises):
    record = faultless()
    spell_in_an_outage(record)
    record.faults[-1] = replace(record.faults[-1], undone_s=CLOSE_S + 48 + away_s)
    record.correct("over", CLOSE_S - 10, CLOSE_S + 10, CLOSE_S + 48 + after_s)
    assert broken(record) == promises


@pytest.mark.parametrize(("cleared_s", "promises"), [(0, set()), (10, {Promise.SCREENED})])
def test_only_an_alert_that_ended_before_the_sensors_broke_is_not_theirs(cleared_s, promises):
    record = faultless()
    keeps_broken_sensors_from_the_operator(record)
    record.tell("notice", START_S + 10, name="notice", rule="suspect")
    record.tell("opened", START_S - 600, rule="lie")
    record.tell("cleared", START_S + cleared_s, rule="lie")
    assert broken(record) == promises


def test_an_alertmanager_that_hears_nothing_fails_the_run():
    assert faultless().verdict(alertmanagers=["http://receiver/"]).verdict == "fail"


def test_the_last_correction_stands_and_is_awaited():
    record = faultless()
    never_corrects_a_spell(record)
    assert record.verdict(watch=Watch(0, 0, FINAL_S)).verdict == "pass"
    record.correct("over", START_S + 20, START_S + 60, FINAL_S)
    record.correct("under", START_S + 50, START_S + 60, FINAL_S + 10)
    assert broken(record) == set()


@pytest.mark.parametrize(
    ("levels", "verdict"), [([50, 50, 70, 50, 50], "fail"), ([50, 50, 62, 50, 50], "pass")]
)
def test_an_average_is_due_by_the_energy_of_all_its_windows(levels, verdict):
    record = faultless()
    record.measure_noise(levels)
    assert record.verdict(rules=[Rule("loud", 60, 20, average_s=30)]).verdict == verdict


def test_an_average_is_not_due_if_a_revision_may_have_brought_it_under():
    record = faultless()
    record.measure_noise([50, 50, 70, 50, 50])
    record.revise_noise([50] * 5)
    record.tell("warned", START_S + 30)
    assert record.verdict(rules=[Rule("loud", 60, 20, average_s=30)]).verdict == "pass"


@pytest.mark.parametrize(
    ("added_s", "kept", "verdict"),
    [(CLOSE_S, 0.999, "pass"), (CLOSE_S + 10, 0.999, "fail"), (CLOSE_S, 0.5, "fail")],
)
def test_the_share_heard_of_an_hour_may_fall_only_by_sensors_that_were_added(added_s, kept, verdict):
    record, district = faultless(), {"scope": "district", "id": CITY.district_ids[CITY.district[0]]}
    record.add(Ask.SPAN, "n1", CLOSE_S + 1, [hour(5, 5)[0] | district])
    record.add(Ask.SPAN, "n2", CLOSE_S + 2, [hour(5 * kept, 6)[0] | district])
    assert record.verdict(spares=CITY.sensor_ids[:1], additions_s=[added_s]).verdict == verdict


@pytest.mark.parametrize(
    ("backfilled_s", "kept", "verdict"),
    [
        ((CLOSE_S - 1, CLOSE_S), 0.999, "pass"),
        ((CLOSE_S - 3000, CLOSE_S), 0.99, "fail"),
        ((CLOSE_S - 7200, CLOSE_S), 0.999, "fail"),
        ((CLOSE_S - 1, CLOSE_S + 10), 0.999, "fail"),
        ((CLOSE_S - 1, CLOSE_S), 0.5, "fail"),
    ],
)
def test_it_may_also_fall_by_retired_ones_as_their_old_windows_are_made(backfilled_s, kept, verdict):
    record, district = faultless(), {"scope": "district", "id": CITY.district_ids[CITY.district[0]]}
    record.add(Ask.SPAN, "n1", CLOSE_S + 1, [hour(5, 5)[0] | district])
    record.add(Ask.SPAN, "n2", CLOSE_S + 2, [hour(5 * kept, 6)[0] | district])
    assert record.verdict(spares=CITY.sensor_ids[:1], backfill=Backfill(*backfilled_s, 10)).verdict == verdict


@pytest.mark.parametrize(("after_s", "promises"), [(37.9, set()), (38.1, {Promise.TOLD})])
def test_an_alert_that_loses_its_majority_is_due_30_s_after_that_returns(after_s, promises):
    record = faultless()
    loud_spell(record, opened=after_s)
    record.faults.append(Fault("split", START_S + 47, START_S + 48, NODES, majority=False))
    assert broken(record) == promises


@pytest.mark.parametrize(("gap", "promises"), [(True, set()), (False, {Promise.TOLD})])
def test_an_alert_may_open_a_window_later_only_if_its_hold_had_a_gap(gap, promises):
    record = faultless()
    record.measure_noise([50, 50, 70, 70, 70])
    record.tell("warned", START_S + 30)
    record.tell("opened", START_S + 50)
    if gap:
        miss_the_third_window(record)
    assert broken(record) == promises


@pytest.mark.parametrize(
    ("facts", "excused"),
    [
        ({"nodes": ("n1",)}, False),
        ({"strands": True, "holds_up": CITY.gateway_ids[1:]}, False),
        ({"strands": True, "holds_up": CITY.gateway_ids[:1]}, True),
        ({"holds_up": CITY.gateway_ids[:1], "held_s": (START_S + 2, START_S + 12)}, False),
        ({"holds_up": CITY.gateway_ids[:1], "held_s": (START_S + 20, START_S + 26)}, True),
        ({"strands": True}, True),
        ({"majority": False, "may_acknowledge": True}, True),
    ],
)
def test_a_reports_wait_is_excused_only_while_its_majority_or_link_is_taken(facts, excused):
    record = faultless()
    keeps_a_gateway_waiting(record)
    record.faults.append(Fault("any", START_S + 12, START_S + 18, **facts))
    assert broken(record) == (set() if excused else {Promise.DELIVERED})


@pytest.mark.parametrize(("cut_s", "verdict"), [(2, "fail"), (3, "pass")])
def test_a_late_gateway_is_excused_for_its_outage_and_only_once(cut_s, verdict):
    record, gateway, span = faultless(), CITY.gateway_ids[0], (START_S + 12, START_S + 12 + cut_s)
    keeps_a_gateway_waiting(record)
    record.faults.append(Fault("partition", *span, strands=True))
    outages = [Outage("gateway", gateway, *span, True)]
    assert record.verdict(outages=outages, late=(gateway,)).verdict == verdict


@pytest.mark.parametrize(("waited_s", "promises"), [(59, set()), (61, {Promise.DELIVERED})])
def test_a_second_report_of_a_window_waits_from_when_it_was_posted(waited_s, promises):
    record = faultless()
    record.sent.append(replace(record.sent[0], posted_s=START_S + 40, settled_s=START_S + 40 + waited_s))
    assert broken(record) == promises


@pytest.mark.parametrize(
    ("after_s", "majority", "promises"),
    [(1, False, set()), (30.5, False, {Promise.RESUMES}), (1, True, {Promise.RESUMES})],
)
def test_the_time_to_resume_begins_again_only_if_the_majority_is_lost_within_it(after_s, majority, promises):
    record = faultless()
    resumes_late(record)
    span = CLOSE_S + 8 + after_s, CLOSE_S + 39
    record.faults.append(Fault("next", *span, NODES, majority=majority, may_acknowledge=True))
    verdict = record.verdict()
    assert {each.promise for each in verdict.broken} == promises
    assert verdict.evidence["faults before publishing resumed"] == (after_s < 30)


def test_a_gateway_that_was_silent_until_the_close_need_not_be_awaited():
    record = faultless()
    record.sent = [replace(each, posted_s=CLOSE_S + 0.1) for each in record.sent if each.window <= WINDOW] + [
        each for each in record.sent if each.window > WINDOW
    ]
    assert broken(record) == set()


def test_a_partition_between_cells_excuses_whole_windows_but_not_alerts():
    record = faultless()
    record.faults.append(Fault("between-cells", START_S + 35, START_S + 59, divides=True))
    record.silence(START_S + 35, START_S + 59)
    assert broken(record) == set()
    record.tell("opened", START_S + 40, 15.1)
    assert broken(record) == {Promise.TOLD}


@pytest.mark.parametrize(("opened_s", "promises"), [(20, set()), (21, {Promise.TOLD})])
def test_a_hold_does_not_wait_for_its_missed_window(opened_s, promises):
    record = faultless()
    record.measure_noise([50, 50, 70, 70, 50])
    record.faults.append(Fault("stall", START_S + 29.9, START_S + 30.05, NODES, majority=False, resume_s=0))
    record.faults[-1] = replace(record.faults[-1], undone_s=START_S + 60)
    for answer in record.answers:
        if START_S + 30 < answer.asked_s < START_S + 40:
            answer.asked_s += 20
    record.answers = [a for a in record.answers if not (a.ask is Ask.NEWEST and a.asked_s < START_S + 60)]
    record.tell("warned", START_S + 40)
    record.tell("opened", START_S + 40, opened_s)
    assert broken(record) == promises


def test_sensors_may_be_estimated_while_their_gateways_are_stranded():
    record = faultless()
    estimates_a_prompt_gateway(record)
    record.faults.append(Fault("partition", START_S, FINAL_S, strands=True))
    assert broken(record) == set()


def test_an_edited_list_must_hold_in_every_row_of_its_window():
    spare = int(CITY.members[0][0])
    record, facts = faultless(), {"spares": [CITY.sensor_ids[spare]]}
    assert record.verdict(**facts).verdict == "pass"
    for answer in record.find(Ask.FINAL, WINDOW):
        del answer.body["results"][spare]
    verdict = record.verdict(**facts)
    assert verdict.evidence["windows under an edited list"] == 1
    assert [each.promise for each in verdict.broken] == [Promise.TRUE]


def broken_by_a_late_edit(record, refused=0, due=True, has_row=False, confirmed_s=CLOSE_S):
    """A sensor of the first gateway is added for WINDOW, whose report from the gateway `refused` ends so."""
    spare, gateway = int(CITY.members[0][0]), None if refused is None else CITY.gateway_ids[refused]
    record.faults.append(Fault("edit", CLOSE_S - 20, CLOSE_S - 19, confirmed_s=confirmed_s))
    record.sent = [
        replace(each, outcome=Outcome.REFUSED) if (each.gateway, each.window) == (gateway, WINDOW) else each
        for each in record.sent
    ]
    for answer in () if has_row else record.find(Ask.FINAL, WINDOW):
        del answer.body["results"][spare]
    verdict = record.verdict(spares=[CITY.sensor_ids[spare]], spares_due=lambda _: due)
    return {each.promise for each in verdict.broken}


@pytest.mark.parametrize(
    "unexcused",
    [
        {},
        {"has_row": True},
        {"due": False},
        {"refused": 1},
        {"confirmed_s": CLOSE_S - 11},
        {"confirmed_s": None},
    ],
)
def test_a_report_may_be_refused_only_for_a_sensor_that_is_due_and_has_no_row(unexcused):
    assert (Promise.DELIVERED in broken_by_a_late_edit(faultless(), **unexcused)) == bool(unexcused)


@pytest.mark.parametrize("late", [True, False])
def test_a_window_that_began_after_apply_succeeded_must_have_the_added_sensors(late):
    found = broken_by_a_late_edit(faultless(), refused=None, confirmed_s=CLOSE_S - (0 if late else 11))
    assert (Promise.WELL_FORMED in found) != late


def test_the_other_sensors_of_a_refused_report_must_count():
    record, other = faultless(), int(CITY.members[0][1])
    assert Promise.KEPT not in broken_by_a_late_edit(faultless())
    for answer in record.find(Ask.FINAL, WINDOW):
        answer.body["results"][other] |= {"status": "partial", "observed": 0.0, "lo": 0, "hi": 99}
    assert Promise.KEPT in broken_by_a_late_edit(record)


def test_a_page_owes_only_the_alerts_of_its_own_time_and_confirmed_districts():
    record = faultless()
    for page in (alerts(START_S + 40, next_s=START_S + 40), alerts(START_S + 40, unavailable=["d"])):
        record.answers.append(Answer(Ask.ALERTS, "n3", START_S + 42, page))
    older_page(record, START_S + 30, alerts(FINAL_S))
    older_page(record, START_S + 40, alerts(FINAL_S, closed_ids=["a"]))
    verdict = record.verdict()
    assert verdict.verdict == "pass"
    assert (verdict.evidence["reads of alerts"], verdict.evidence["reads that owed an alert"]) == (9, 5)


def test_an_outage_without_a_majority_has_no_deadline_but_a_time_to_resume():
    record = faultless()
    outage(record, CLOSE_S + 28)
    verdict = record.verdict()
    assert verdict.verdict == "pass"
    assert verdict.kinds["split"].resume_max_s == 2.51
    assert verdict.evidence["windows without a majority"] == 4


@pytest.mark.parametrize("seed", range(30))
def test_an_old_version_is_a_violation_exactly_when_a_newer_read_had_ended(seed):
    chance, record, spans = random.Random(seed), faultless(), {False: [], True: []}
    for _ in range(4):
        revised, asked_s, took_s = chance.random() < 0.5, CLOSE_S + chance.uniform(1, 3), chance.uniform(0, 1)
        record.add(Ask.WINDOW, chance.choice(NODES), asked_s, rows(WINDOW, revised), WINDOW, took_s=took_s)
        spans[revised].append((asked_s, asked_s + took_s))
    back = any(new[1] < old[0] for new in spans[True] for old in spans[False])
    assert broken(record) == ({Promise.VERSION} if back else set())


def test_a_run_without_faults_proves_nothing():
    record = faultless()
    record.faults.clear()
    verdict = record.verdict()
    assert (verdict.verdict, verdict.exit_code, verdict.doubts) == ("inconclusive", 3, ["no fault struck"])


def test_an_acknowledgement_after_the_last_reads_proves_nothing():
    record = faultless()
    record.sent[-1] = replace(record.sent[-1], settled_s=FINAL_S)
    assert record.verdict().verdict == "inconclusive"


def test_an_empty_record_fails():
    record = faultless()
    record.answers.clear()
    assert broken(record) == {Promise.DEADLINE, Promise.FILLED}


def test_a_misspelt_field_in_a_file_of_faults_is_refused(tmp_path):
    path = tmp_path / "faults.jsonl"
    path.write_text('{"kind": "power", "start_s": 1, "end_s": 2, "majorty": false}\n')
    with pytest.raises(InputError, match="majorty"):
        load_faults(path)
