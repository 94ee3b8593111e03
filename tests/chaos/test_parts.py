"""With several cells, one may lag another, but none may go back or hide behind another's answers."""

import pytest

from tests.chaos.histories import CITY, FIRST, START_S, WINDOWS, Answer, alerts, faultless, rows
from vicinal.testing.chaos.checkers.verdict import Promise
from vicinal.testing.readers.log import Ask

WINDOW = FIRST + 5
CLOSE_S = START_S + 60
AHEAD, BEHIND = CITY.district_ids
PARTS = {AHEAD: 0, BEHIND: 1}


def broken(record, **facts):
    return {Promise(each.promise) for each in record.verdict(parts=PARTS, **facts).broken}


def of(district, window):
    return [row for row in rows(window, window < WINDOW) if row["id"] == district]


@pytest.mark.parametrize(("after_s", "expected"), [(0.3, set()), (0.8, {Promise.NEWEST})])
@pytest.mark.parametrize("asked", ["city", "district", "window"])
def test_a_cell_may_lag_only_until_its_own_window_has_been_read(asked, after_s, expected):
    record, asked_s = faultless(), CLOSE_S + after_s
    record.add(Ask.NEWEST, "n1", CLOSE_S + 0.1, of(AHEAD, WINDOW), district=AHEAD)
    if asked == "city":
        record.add(Ask.NEWEST, "n2", asked_s, of(AHEAD, WINDOW) + of(BEHIND, WINDOW - 1))
    elif asked == "district":
        record.add(Ask.NEWEST, "n2", asked_s, of(BEHIND, WINDOW - 1), district=BEHIND)
    else:
        record.add(Ask.WINDOW, "n2", asked_s, [], WINDOW, status=404, path="/v1/windows/1")
    assert broken(record) == expected


def test_a_window_is_not_served_until_every_cell_is():
    record = faultless()
    for answer in record.answers:
        if answer.node == "n3" and CLOSE_S < answer.asked_s < CLOSE_S + 9:
            answer.ask, answer.district = Ask.NEWEST, AHEAD
            answer.body = {"results": [row for row in answer.body["results"] if row["id"] == AHEAD]}
    assert broken(record) == {Promise.DEADLINE}


@pytest.mark.parametrize(("joined_s", "expected"), [(CLOSE_S + 2, set()), (CLOSE_S - 5, {Promise.DEADLINE})])
def test_an_added_node_has_deadlines_from_when_it_joined(joined_s, expected):
    record = faultless()
    record.silence(START_S, CLOSE_S + 9, ["n3"])
    assert broken(record, joined_s={"n3": joined_s}) == expected


def test_an_added_node_must_serve_the_windows_from_before_it_joined():
    record = faultless()
    record.answers.remove(record.find(Ask.FINAL, FIRST)[-1])
    assert broken(record, joined_s={"n3": START_S + 5 * WINDOWS}) == {Promise.FILLED}


@pytest.mark.parametrize(("unavailable", "expected"), [(["d"], set()), (["other"], {Promise.ALERTS})])
def test_only_an_unavailable_districts_alerts_may_be_out_of_date(unavailable, expected):
    record = faultless()
    body = alerts(START_S + 50, open_ids=["a"]) | {"unavailable": unavailable}
    record.answers.append(Answer(Ask.ALERTS, "n3", START_S + 51, body))
    assert broken(record) == expected
