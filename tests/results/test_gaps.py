"""Windows that are unknown or missing have room for an unseen event, in every period that holds them."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from tests.results.rows import LAYOUT, PM25, TEMPERATURE, rows
from vicinal.archive.tables import layouts
from vicinal.core.bounds.spread import CONFIDENCES
from vicinal.results.extremes import extreme_hour
from vicinal.results.index import Index
from vicinal.results.rollup import Tally
from vicinal.results.rollup_aqi import nowcast

CHANNEL = LAYOUT.total_channel
STATED = np.array([7.0, 300.0, 20.0, 20.0])
"""For each row, as in the manual."""
HEARD, UNKNOWN = rows(LAYOUT), rows(LAYOUT, np.nan, observed=0)


def tally(windows, index=None):
    room = (index or Index(LAYOUT)).gap_room("district", np.arange(len(CHANNEL)))
    return Tally.from_bytes(Tally.of_districts(LAYOUT, windows).with_room(room).to_bytes())


@pytest.mark.parametrize("confidence", CONFIDENCES)
@pytest.mark.parametrize("gap", [[UNKNOWN] * 15, []], ids=["unknown", "missing"])
def test_an_hour_holds_through_an_event_that_fills_its_gap(gap, confidence):
    lo, hi = tally([HEARD] * 45 + gap).roll(60, CHANNEL, 10).bound(confidence)
    truth = [*(20 + STATED[:3] / 4), 10 * np.log10(0.75 * 1e2 + 0.25 * 1e4)]
    assert (hi >= truth).all()
    assert lo[TEMPERATURE] <= 20 - 5 / 4


@pytest.mark.parametrize("confidence", CONFIDENCES)
def test_the_highest_hour_and_the_nowcast_hold_through_an_event_in_an_unknown_hour(confidence):
    hours = [tally([UNKNOWN]), *[tally([HEARD])] * 11]
    highest = extreme_hour(Tally.concatenate(hours).roll(1, np.tile(CHANNEL, 12), 10), CHANNEL, highest=True)
    assert (highest.bound(confidence)[1] >= 20 + STATED).all()

    def cast(tallies):
        return nowcast([each.take([PM25]).roll(1, CHANNEL[[PM25]], 10) for each in tallies])

    assert cast(hours).bound(confidence)[1] >= cast([tally([rows(LAYOUT, 320.0)]), *hours[1:]]).mean


@given(st.lists(st.floats(0, 1), min_size=8, max_size=24), st.sampled_from([0.1, 1.5]), st.randoms())
def test_hiding_more_windows_never_narrows_their_period(sds, scale, random):
    windows, widths = [HEARD] * len(sds), []
    order = random.sample(range(len(sds)), len(sds))
    steps = [(at, rows(LAYOUT, sd=scale * sds[at], observed=0)) for at in order]
    for at, window in steps + [(at, UNKNOWN) for at in order[: len(sds) // 4]]:
        windows[at] = window
        widths.append(tally(windows).roll(len(sds), CHANNEL, 10).offsets)
    assert (np.diff(widths, axis=0) >= -1e-6).all()


def test_an_unknown_window_is_no_surer_than_the_widely_estimated_ones_around_it():
    wide = [rows(LAYOUT, sd=200.0, observed=0)] * 8
    before, after = (tally(each).roll(8, CHANNEL, 10) for each in (wide, [*wide[2:], UNKNOWN, UNKNOWN]))
    assert (after.offsets[:3] >= before.offsets[:3] - 1e-6).all()


def test_the_likely_range_has_no_such_room():
    _, hi = tally([HEARD] * 45).likely().roll(60, CHANNEL, 10).bound(0.95)
    assert hi[PM25] < 30


@pytest.mark.parametrize("level", [1, 2, 3])
def test_a_period_goes_by_the_level_of_its_blocks_also_from_the_archive(level):
    archived = layouts.decode(layouts.encode(Index(LAYOUT, level=level)))
    as_before = tally([HEARD], archived).to_bytes() == Tally.of_districts(LAYOUT, [HEARD]).to_bytes()
    assert as_before == (level < 3)
