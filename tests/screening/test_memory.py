"""What suspicion does over time: to estimates, across replicas, and in late data."""

from dataclasses import replace

import numpy as np
import pytest

from tests.screening.town import START, Town, causes
from vicinal.core.bounds.estimates import Reason
from vicinal.core.settings.configuration import CellConfiguration, Mute, SensorCalibration, SharedSettings
from vicinal.core.settings.layout import Layout
from vicinal.publisher.publisher import Publisher
from vicinal.results import codec
from vicinal.results.block import Cause, View
from vicinal.results.table import district_values, sensor_values


def test_a_suspect_is_estimated_without_the_fault_that_came_before_it_was_found():
    town = Town("temperature")
    town.run(40, lambda: town.air(20, 0.2), learn=True)
    block = town.run(7, lambda: town.air(20, 0.2) + 5 * (town.gateway == 14), learn=True)
    rows = np.flatnonzero(town.gateway == 14)
    values = sensor_values(town.layout, block.view(View.SCREENED), 0.95, rows)
    assert block.sensors.mean[rows].mean() == pytest.approx(25, abs=0.3)
    assert values.mean.mean() == pytest.approx(20, abs=0.3)
    assert (values.lo < values.hi).all()
    assert values.suspect.all()
    assert block.summary.suspects.estimate == pytest.approx(values.mean)


@pytest.mark.parametrize("before", [3, 9])
def test_a_replica_that_has_seen_only_the_last_block_judges_as_its_author_would(before):
    town = Town("temperature")
    offset = 5 * (np.arange(len(town.x)) == 7)
    block = town.run(before, lambda: town.air(20, 0.2) + offset)
    town.publisher = Publisher(town.layout, [])
    town.commit(codec.encode(block))
    block = town.run(3, lambda: town.air(20, 0.2) + offset)
    assert causes(block) == {7: Cause.APART}
    assert block.summary.suspects.since.tolist() == [START + 6]


def test_a_sensor_that_has_long_been_stuck_high_stays_suspect_through_real_smoke():
    town = Town()
    stuck = np.arange(len(town.x)) == 7
    town.run(62, lambda: np.where(stuck, 999.9, town.air()))
    town.run(10, lambda: np.where(stuck, 999.9, town.air(800, 20)))
    assert town.publish(np.where(stuck, 999.9, town.air())).summary.suspects.since.tolist() == [START + 1]


def test_suspicion_follows_its_sensor_into_another_layout():
    town = Town("temperature")
    town.run(7, lambda: town.air(20, 0.2) + 5 * (np.arange(len(town.x)) == 7))
    city = town.layout.city.take(np.arange(3, len(town.x)))
    successor = Publisher(Layout(city, len(city)), [])
    successor.restore(town.publisher.snapshot())
    assert causes(successor.first(town.window + 1, [], [])) == {4: Cause.APART}


def silent_suspect():
    """Gives a block in which only the suspect is silent, and one that is so after late data."""
    town = Town()
    faulty = np.arange(len(town.x)) == 7
    town.run(30, lambda: np.where(faulty, 900, town.air()), learn=True)
    block = town.publish(air := np.where(faulty, np.nan, town.air()), learn=True)
    revised = town.revise(town.publish(np.where(town.gateway < 2, np.nan, air), learn=True), air)
    return town, faulty, air, block, revised


def test_a_suspect_that_falls_silent_stays_one_and_its_district_allows_for_the_fault():
    town, faulty, air, block, revised = silent_suspect()
    assert causes(block) == {7: Cause.APART}
    assert block.sensors.reason[7] != Reason.KNOWN
    for later in (block, revised):
        read, screened = (
            district_values(town.layout, later.summary.view(view), 0.95, likely=True)
            for view in (View.READ, View.SCREENED)
        )
        for still_reads in (12, 900):
            assert read.lo[0] < np.where(faulty, still_reads, air)[town.district == 0].mean() < read.hi[0]
        assert screened.likely_hi[0] - screened.likely_lo[0] < 0.1


@pytest.mark.parametrize("is_revised", [False, True])
def test_one_silent_suspect_widens_its_district_by_no_more_than_a_source_on_it(is_revised):
    town, _, _, block, revised = silent_suspect()
    screened = district_values(
        town.layout, (revised if is_revised else block).summary.view(View.SCREENED), 0.95
    )
    assert screened.hi[0] - screened.lo[0] < 0.1 + 330 / np.count_nonzero(town.district == 0)


def test_a_fault_that_showed_only_once_smoke_came_is_forgotten_whole():
    town = Town()
    blocked = np.isin(town.gateway, (7, 8))
    assert not causes(
        town.run(50, lambda: np.where(blocked, town.air(0.6, 0.1), town.air(4, 0.2)), learn=True)
    )
    for level in range(4, 61, 4):
        block = town.publish(np.where(blocked, town.air(0.6, 0.1), town.air(level, 0.2)), learn=True)
    assert block.view(View.SCREENED).mean[blocked].mean() == pytest.approx(60, abs=2)


def test_a_backlog_is_screened():
    town = Town()
    dark = town.gateway == 14
    block = town.publish(np.where(dark, np.nan, town.air()))
    town.run(3, town.air)
    revised = town.revise(block, np.where(dark, 6553.5, np.nan))
    assert (revised.sensors.suspect == dark).all()
    assert revised.summary.districts.mean[0] > 300
    assert revised.summary.view(View.SCREENED).mean[0] == pytest.approx(12, abs=0.3)
    assert not causes(town.publish(town.air()))


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("real", [True, False])
def test_backlogs_in_any_order_end_with_the_verdicts_of_data_that_came_on_time(seed, real):
    town = Town(seed=seed)
    dark = town.gateway < 18
    values = town.air() + 300 * (town.gateway < 12 if real else town.gateway == 7)
    town.run(30, town.air, learn=True)
    block = town.publish(np.where(dark, np.nan, values), learn=True)
    town.run(3, town.air)
    for gateway in [7, *town.rng.permutation(18)]:
        before, block = block, town.revise(block, np.where(town.gateway == gateway, values, np.nan))
        same = block.sensors.count == before.sensors.count
        overturned = same & (block.sensors.suspect != before.sensors.suspect)
        assert (block.sensors.mean == before.sensors.mean)[same & (block.sensors.count > 0)].all()
        for view in (View.READ, View.SCREENED):
            old, new = before.view(view), block.view(view)
            assert (new.version == old.version + overturned)[same].all()
            assert (new.mean == old.mean)[same & ~overturned & (old.mean == old.mean)].all()
        assert set(np.flatnonzero(block.sensors.suspect)) == {
            s for s in causes(block) if block.sensors.count[s]
        }
    wrong = (town.gateway == 7) & (not real)
    assert causes(block).keys() == causes(Town(seed=seed).publish(values)).keys() >= {*np.flatnonzero(wrong)}
    screened = district_values(town.layout, block.summary.view(View.SCREENED), 0.95)
    assert screened.mean[0] == pytest.approx(values[dark & ~wrong].mean(), rel=0.02)


def test_a_mild_fault_is_found_when_every_reading_comes_late():
    town = Town("temperature")
    for _ in range(6):
        block = town.revise(town.publish(town.x * np.nan), town.air(20, 0.2) + 5 * (town.x == town.x[7]))
    assert causes(block) == {7: Cause.APART}


@pytest.mark.parametrize("broken", ["throughout", "until then", "from then"])
@pytest.mark.parametrize(("liars", "heard"), [(1, 1), (9, 12), (12, 12)])
def test_a_late_report_with_no_sound_majority_frees_no_suspect(broken, liars, heard):
    town = Town()
    liar, late = (np.arange(len(town.x)) < count for count in (liars, heard))
    town.run(30, town.air, learn=True)
    town.run(3, lambda: town.air() + 8000 * liar * (broken != "from then"), learn=True)
    silent = town.publish(town.x * np.nan, learn=True)
    town.run(8, lambda: town.air() + 8000 * liar * (broken != "until then"), learn=True)
    revised = town.revise(silent, np.where(late, town.air() + 8000 * liar, np.nan))
    assert causes(revised).keys() == {*range(liars)}
    assert not (revised.summary.view(View.SCREENED).mean > 20).any()


def test_late_witnesses_free_a_sound_reading_that_had_none():
    town = Town()
    liar = town.x == town.x[7]
    silent = town.publish(town.x * np.nan)
    town.run(3, lambda: town.air() + 8000 * liar)
    alone = town.revise(silent, np.where(liar, town.air(), np.nan))
    assert causes(alone) == {7: Cause.APART}
    assert not causes(town.revise(alone, np.where(town.gateway == 0, np.nan, town.air())))


def test_a_muted_sensor_is_published_as_read_and_estimated_in_the_screened_view_until_the_mute_ends():
    town = Town()
    mute = Mute("sensor", "s0007", "a grill", 0, town.layout.timing.start_s(START + 3))
    town.publisher.configuration = CellConfiguration(
        town.layout, SharedSettings(mutes=(mute,)), name=(4, b"d")
    )
    blocks = [town.publish(town.air() + 4 * (town.x == town.x[7])) for _ in range(3)]
    assert [causes(block) for block in blocks] == [{7: Cause.MUTED}, {7: Cause.MUTED}, {}]
    summary = blocks[1].summary
    assert summary.suspects.read - summary.suspects.estimate == pytest.approx(4, abs=2)
    assert (summary.suspects.since.tolist(), summary.configuration) == ([START + 1], (4, b"d"))


def test_a_calibration_applies_from_its_time_and_before_screening():
    town = Town()
    calibration = SensorCalibration("s0007", town.spec.code, town.layout.timing.start_s(START + 2), 0.01, 3.0)
    town.publisher.configuration = CellConfiguration(town.layout, calibrations=(calibration,))
    before = town.publish(np.where(town.x == town.x[7], np.nan, town.air()))
    after = town.publish(np.where(town.x == town.x[7], 900, town.air()))
    assert (after.sensors.mean[7], causes(after)) == (12, {})
    assert town.revise(before, np.where(town.x == town.x[7], 900, np.nan)).sensors.mean[7] == 900


@pytest.mark.parametrize(("moved_m", "kept"), [(0.5, True), (9, True), (12, False)])
def test_a_suspect_stays_one_unless_it_is_moved_over_ten_metres(moved_m, kept):
    town = Town()
    town.run(2, lambda: town.air() + 900 * (np.arange(len(town.x)) == 5))
    city = replace(town.layout.city, lat=town.layout.city.lat + moved_m / 111_200)
    successor = Publisher(replace(town.layout, city=city), [])
    successor.restore(town.publisher.snapshot())
    assert (successor.screen.memory.cause[5] > 0) == kept
