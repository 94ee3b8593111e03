"""Parts of a window that came through different spools are added up."""

import itertools
import random
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from tests.gateway.mutants import ROSTER, make_publisher
from tests.gateway.street import unpack
from tests.publisher.samples import VALUES, WINDOW, reports_of
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.reports.report import decode_report, without_parts
from vicinal.core.reports.translation import translated
from vicinal.core.sensors.roster import Roster
from vicinal.results import codec


def built(publisher, *batches):
    encoded = None
    for reports in batches:
        encoded = publisher.build(WINDOW, encoded, reports, [])
    assert not any(publisher.errors.values())
    return codec.decode(*encoded)


@pytest.mark.parametrize("seed", range(20))
def test_parts_that_share_no_period_are_exact_in_whatever_order_they_come(tmp_path, seed):
    rng, reports = random.Random(seed), []
    spools = [rng.randrange(3) for _ in range(10)]
    for spool in set(spools):
        own = [second for second in range(10) if spools[second] == spool]
        reports += reports_of(tmp_path / str(spool), own[::2], own[1::2]) * 2
    rng.shuffle(reports)
    block = built(publisher := make_publisher(), *(reports[at : at + 3] for at in range(0, len(reports), 3)))
    leq = 10 * np.log10((10 ** (VALUES[2::3] / 10)).mean(axis=1))
    assert block.sensors.mean == pytest.approx([*VALUES.mean(axis=1), *leq], rel=1e-5)
    assert (block.sensors.count == 10).all() and not block.sensors.sd.any()
    assert not block.summary.districts.offsets.any() and not publisher.unjoined


def test_one_gateways_whole_report_leaves_no_parts(tmp_path):
    assert not built(
        make_publisher(), *([each] for each in reports_of(tmp_path, range(4), range(4, 10)))
    ).parts


def test_a_further_reading_revises_a_sum_that_was_exact(tmp_path):
    first, further = reports_of(tmp_path / "a", range(4), [0.5, 1.5])
    parts = [first], reports_of(tmp_path / "b", range(4, 10))
    before, after = (built(make_publisher(), *each).sensors for each in (parts, [*parts, [further]]))
    at_once = built(make_publisher(), [further, *parts[1]]).sensors
    assert (after.version > before.version).all() and (after.count == at_once.count).all()
    assert after.mean == pytest.approx(at_once.mean)


def test_parts_that_leave_a_gap_all_count_and_bound_the_truth(tmp_path):
    other = Roster("h", *(each[1:] for each in (ROSTER.sensors, ROSTER.kinds, ROSTER.lat, ROSTER.lon)))
    [moved] = map(decode_report, reports_of(tmp_path / "b", range(5, 10), roster=other))
    parts = reports_of(tmp_path / "a", range(3)), [translated(moved, other, ROSTER, 10, DEFAULT_KINDS)]
    rows = built(make_publisher(), *parts).sensors.take(np.arange(1, 6))
    assert (rows.count == 8).all() and (rows.version == 2).all()
    assert (np.abs(rows.mean - VALUES[1:].mean(axis=1)) < rows.sd).all()


def test_a_part_that_overlaps_another_counts_nothing_twice_and_is_named(tmp_path):
    parts = reports_of(tmp_path / "a", range(6)), reports_of(tmp_path / "b", range(5, 9))
    block = built(publisher := make_publisher(), *parts)
    assert (block.sensors.count == 9).all()
    assert publisher.unjoined == list(ROSTER.sensors)


@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
def test_an_old_copy_of_a_disk_adds_what_it_has_got_since_it_was_made(tmp_path, order):
    reports = [
        *reports_of(tmp_path / "a", range(3), range(3, 6)),
        *reports_of(tmp_path / "b", [0, 1, 2, 6, 7, 8, 9]),
    ]
    block = built(make_publisher(), *([reports[at]] for at in order))
    leq = 10 * np.log10((10 ** (VALUES[2::3] / 10)).mean(axis=1))
    assert block.sensors.mean == pytest.approx([*VALUES.mean(axis=1), *leq], rel=1e-5)
    assert (block.sensors.count == 10).all()


def test_late_parts_of_a_window_from_before_the_upgrade_are_added_up(tmp_path):
    publisher = make_publisher()
    publisher.configuration, publisher.site_level = replace(publisher.configuration, level=2), 3
    halves = reports_of(tmp_path / "a", range(5)), reports_of(tmp_path / "b", range(5, 10))
    assert (built(publisher, [], *halves).sensors.count == 10).all()


def test_level_2_keeps_no_parts_and_is_sent_none(tmp_path):
    [report], publisher = reports_of(tmp_path, range(6)), make_publisher()
    publisher.configuration = replace(publisher.configuration, level=2)
    assert publisher.build(WINDOW, None, [report], []) == publisher.build(
        WINDOW, None, [without_parts(report)], []
    )
    assert unpack(without_parts(report), ROSTER)[0].format == 2


@pytest.mark.parametrize(
    ("spoil", "words"), [(lambda p: p[1:], "do not fit"), (lambda p: b"\xff" * len(p), "impossible")]
)
def test_wrong_parts_are_refused(tmp_path, spoil, words):
    [report] = map(decode_report, reports_of(tmp_path, range(6)))
    with pytest.raises(InputError, match=words):
        unpack(msgspec.msgpack.encode(msgspec.structs.replace(report, parts=spoil(report.parts))), ROSTER)


@pytest.mark.parametrize(("end", "start"), [(end, start) for end in range(2, 10) for start in range(1, end)])
def test_parts_that_overlap_count_in_every_period_that_either_has_and_are_never_exact(tmp_path, end, start):
    parts = reports_of(tmp_path / "a", range(end)), reports_of(tmp_path / "b", range(start, 10))
    rows = built(make_publisher(), *parts).sensors.take(np.arange(6))
    assert (rows.count == 9).all() and rows.sd.all()
    assert (np.abs(rows.mean - VALUES.mean(axis=1)) < 2 * rows.sd).all()


def test_the_error_of_a_sum_is_not_taken_for_a_gateways_absurd_claim(tmp_path):
    parts = reports_of(tmp_path / "a", range(6)), reports_of(tmp_path / "b", range(5, 9))
    calm = make_publisher()
    calm.screen.memory.step[:], calm.screen.memory.value[:] = 1e-4, VALUES.mean(axis=1)
    fresh, learned = (built(each, [*parts[0], *parts[1]]).sensors for each in (make_publisher(), calm))
    assert learned.sd == pytest.approx(fresh.sd)
