"""The likely range, as blocks keep it."""

import pytest

from tests.publisher.town import WINDOW, make_layout, make_publisher, make_readings, report, reports
from vicinal.core.settings.configuration import CellConfiguration
from vicinal.results import codec
from vicinal.results.block import View
from vicinal.results.rollup import ROOM, Tally
from vicinal.results.table import district_values, sensor_values

LAYOUT = make_layout()
READINGS = make_readings(LAYOUT)


def built(level):
    """A window with two gateways silent, and its revision by one of them."""
    publisher = make_publisher(LAYOUT)
    publisher.configuration = CellConfiguration(LAYOUT, level=level)
    first = publisher.build(WINDOW, None, reports(LAYOUT, READINGS, without=(2, 3)), [])
    return first, publisher.build(WINDOW, first, [report(LAYOUT, 3, READINGS)], [])


def test_a_revision_narrows_the_range_and_keeps_the_first_one():
    first, revised = (codec.decode(*each).summary for each in built(level=2))
    assert (revised.view(View.FIRST).likely_offsets == first.districts.likely_offsets).all()
    plain = ~make_publisher(LAYOUT)._indices.total_is_leq
    rows = revised.districts
    assert rows.likely_offsets[plain] == pytest.approx(rows.offsets[plain] / 2, rel=0.01)
    assert (rows.likely_offsets < first.districts.likely_offsets).any()


@pytest.mark.parametrize(("level", "number"), [(1, 4), (2, 5)])
def test_each_level_writes_its_own_format_and_reads_it_back_to_the_same_bytes(level, number):
    for parts in built(level):
        assert [part[0] for part in parts] == [number, number]
        assert codec.encode(codec.decode(*parts)) == parts


def test_an_old_block_and_its_hour_give_the_bound_itself():
    block = codec.decode(*built(level=1)[0])
    for values in (
        sensor_values(LAYOUT, block.sensors, 0.9, likely=True),
        district_values(LAYOUT, block.summary.districts, 0.9, likely=True),
    ):
        assert (values.lo < values.hi).any()
        assert [each.tolist() for each in values.likely] == [values.lo.tolist(), values.hi.tolist()]
    tally = Tally.of_districts(LAYOUT, [block.summary.districts])
    assert tally.likely().to_bytes() == tally.to_bytes()
    assert tally.to_bytes()[7] == 3


def test_a_tally_keeps_the_range_as_bytes():
    rows = codec.decode(*built(level=2)[0]).summary.districts
    kept = Tally.from_bytes(Tally.of_districts(LAYOUT, [rows] * 3).to_bytes()).likely()
    expected = Tally.of_districts(LAYOUT, [rows.likely()] * 3)
    assert kept.limbs.sum(0)[:, : ROOM.stop] == pytest.approx(expected.limbs.sum(0)[:, : ROOM.stop])
