"""Records and their grouping, with builders that restart, lag and disagree."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.outages.grid import grid_city, whole
from vicinal.core.timing import FOREVER, Timing
from vicinal.gateway.service import CHORES_S
from vicinal.gateway.uplink import replica_selection as selection
from vicinal.outages import tracker
from vicinal.outages.adjacency import Adjacency
from vicinal.outages.incidents import Page, incidents, together_windows
from vicinal.outages.record import decode, hold_windows
from vicinal.outages.tracker import Tracker

TIMING = Timing(15)
"""A silence counts after three of these windows."""
LAYOUT = replace(whole(grid_city()), timing=TIMING)


def summary(window, silent, outages=b""):
    gateways = np.array(sorted(LAYOUT.city.gateway_index[name] for name in silent), int)
    return SimpleNamespace(window=window, silent_gateways=gateways, alerts=b"", outages=outages)


def run(spells, until, restarts=(), heartbeats=lambda window: {}):
    """Yields the incidents after each window. A spell is a gateway, its first window and its end."""
    builder, pages = Tracker(LAYOUT), {}
    for window in range(1, until):
        builder = Tracker(LAYOUT) if window in restarts else builder
        builder.heartbeats = heartbeats(window)
        block = summary(window, {name for name, first, end in spells if first <= window < end})
        block.outages = builder.record(block)
        builder.note(block)
        record = decode(block.outages)
        pages[record.first] = record
        yield incidents(list(map(Page, pages.values(), [*list(pages)[1:], None])), TIMING)


def told(found):
    return [(each.first, each.end, sorted({one.gateway.id for one in each.silences})) for each in found]


def last(*args, **kwargs):
    return list(run(*args, **kwargs))[-1]


def test_a_grid_has_eight_neighbours_and_a_line_two():
    city = LAYOUT.city
    around = Adjacency(city).describe(city.gateway_index["g22"])
    assert set(around.neighbours) == {f"g{x}{y}" for x in (1, 2, 3) for y in (1, 2, 3)} - {"g22"}
    assert (around.districts, around.neighbours_districts) == (("west",), ("east",))
    line = city.take(np.arange(36))
    assert Adjacency(line).describe(2).neighbours == ("g01", "g03")
    assert Adjacency(city.take(np.arange(6))).describe(0).neighbours == ()


def test_adjacent_gateways_are_one_incident_and_a_distant_one_is_another():
    found = last([("g00", 5, 20), ("g01", 6, 30), ("g12", 9, 15), ("g55", 7, 99)], 50)
    assert told(found) == [(5, 30, ["g00", "g01", "g12"]), (7, FOREVER, ["g55"])]


def test_a_short_silence_is_none_and_a_short_return_ends_none():
    steps = list(run([("g55", 3, 5), ("g00", 5, 10), ("g00", 12, 13), ("g00", 16, 20)], 30))
    assert [len(each) for each in steps[:7]] == [0] * 6 + [1]
    assert told(steps[-1]) == [(5, 13, ["g00"]), (16, 20, ["g00"])]


def test_a_gateway_that_has_long_been_dead_does_not_hide_its_neighbours_failure():
    later = 6 + together_windows(TIMING)
    assert len(last([("g00", 5, 999), ("g01", later, 999)], later + 5)) == 2


def test_a_failure_that_spreads_within_the_hold_never_has_two_ids():
    steps = run([("g00", 5, 20), ("g02", 5, 20), ("g01", 7, 20)], 30)
    assert len({each.id for found in steps for each in found}) == 1


def test_two_incidents_that_grow_together_go_on_as_the_older():
    older, younger = last([("g00", 5, 30), ("g02", 6, 30), ("g01", 15, 30)], 25)
    assert told([older]) == [(5, FOREVER, ["g00", "g01", "g02"])]
    assert younger.merged == (15, older)


def test_a_gateway_that_is_always_late_is_no_outage():
    builder = Tracker(LAYOUT)
    for window in range(10, 30):
        record = builder.record(summary(window, {"g00", "g55"}))
        builder.note(summary(window, {"g00", "g55"}, record))
        builder.note(summary(window - 5, {"g55"}))
    assert [spell.gateway.id for spell in decode(record).spells if spell.end is None] == ["g55"]


@pytest.mark.parametrize("until", [25, 50])
def test_heartbeats_tell_a_deaf_gateway_from_a_dead_one_that_calls_as_it_dies_and_returns(until):
    def heartbeats(window):
        return {"g00": window - window % 3, "g01": 5 if window < 28 else 28}

    [found] = last([("g00", 5, 30), ("g01", 5, 30)], until, [12], heartbeats)
    assert [each.connected for each in found.silences] == [True, False]


@pytest.mark.parametrize("window_s", [1, 2, 10, 60])
def test_an_idle_gateway_has_called_before_its_silence_counts(window_s):
    longest_s = (
        selection.HEARTBEAT_S + 1.5 * CHORES_S + selection.QUIET_BEFORE_S + selection.QUIET_AFTER_S + 1
    )
    assert hold_windows(Timing(window_s)) * window_s > longest_s


def test_a_window_that_is_filled_in_has_no_record_and_one_after_a_gap_starts_a_page():
    builder = Tracker(LAYOUT)
    builder.note(summary(10, (), builder.record(summary(10, ()))))
    assert builder.record(summary(9, {"g00"})) == b""
    after_gap = decode(builder.record(summary(50, ())))
    assert (after_gap.first, after_gap.after, decode(builder.record(summary(12, ()))).first) == (50, 10, 10)


SPELLS = st.lists(
    st.tuples(st.sampled_from(LAYOUT.city.gateway_ids[:15]), st.integers(1, 30), st.integers(1, 15)).map(
        lambda each: (*each[:2], sum(each[1:]))
    ),
    max_size=12,
)


@settings(max_examples=100, deadline=None, derandomize=True)
@given(SPELLS, st.sets(st.integers(1, 50), max_size=4))
def test_whatever_has_been_told_stays_true(spells, restarts):
    ends = {}
    for found in run(spells, 55, restarts):
        now = {each.id: each.end for each in found}
        assert now.keys() >= ends.keys()
        assert all(now[name] == end for name, end in ends.items() if end < FOREVER)
        ends = now
    assert FOREVER not in ends.values()


@settings(max_examples=30, deadline=None, derandomize=True)
@given(SPELLS)
def test_the_size_of_a_page_changes_no_incident(spells):
    whole_page = told(last(spells, 55))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(tracker, "PAGE_ENTRIES", 1)
        assert told(last(spells, 55)) == whole_page


def test_a_builder_that_has_lost_everything_carries_an_incident_on():
    assert told(last([("g00", 5, 30), ("g01", 5, 12)], 50, [6, 7, 20])) == [(5, 30, ["g00", "g01"])]


@pytest.mark.parametrize("spells", [[(5, 21)], [(5, 21), (22, 40)], [(5, 20), (21, 22), (24, 25)]])
def test_a_return_just_after_a_restart_must_last_as_long_as_any(spells):
    spells = [("g00", *each) for each in spells]
    assert list(map(told, run(spells, 50, [20]))) == list(map(told, run(spells, 50)))
