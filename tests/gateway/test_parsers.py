"""Seeded fuzzing of the two parsers that face the network, and each way in which a report can be wrong."""

import contextlib
import math

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from scipy.linalg.lapack import dpptrf

from tests.gateway.mutants import ROSTER, make_publisher, mutants
from tests.gateway.opening import START, open_core
from tests.gateway.street import TIMING, check_report, make_file, make_readings, unpack
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.reports.report import decode_report
from vicinal.core.reports.reportcheck import RosterFacts, _surely_definite, find_faults
from vicinal.gateway import datagram
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.node.workers.remap import in_range
from vicinal.results.codec import decode


def part_filled():
    readings = make_readings(ROSTER, 10)
    readings[[0, 2, 3], 4:7] = readings[1] = np.nan
    return Aggregator(ROSTER, TIMING, Kinds()).close(5, readings)


def test_the_datagram_is_as_documented():
    data = msgspec.msgpack.encode([1, ["a", "b"], 1_800_000_000, 1, np.array([1, 2, 3, 4], "<f4").tobytes()])
    for found in (
        datagram.decode(data),
        datagram.decode(datagram.encode("ab", 1.8e9, np.array([[1, 2], [3, 4]]))),
    ):
        assert (found.sensors, found.time_s, found.values.tolist()) == (("a", "b"), 1.8e9, [[1, 2], [3, 4]])
    with pytest.raises(InputError, match="at most"):
        datagram.encode(["a"], 0, np.zeros((1, 20_000)))


def test_no_datagram_breaks_the_gateway_or_its_reports(tmp_path):
    core = open_core(tmp_path)
    for data in mutants(datagram.encode(ROSTER.sensors, START, make_readings(ROSTER, 3)), 1, 4000):
        core.hear(data, START + 5)
    core.filing.flush(START + 5)
    checked = [unpack(entry.report, ROSTER) for _ in range(2) for entry in core.step(START + 11)[0]]
    assert checked and core.counters["malformed"] > 1000 and core.counters["unknown_sensor"]


def test_every_mutant_report_that_passes_can_be_published():
    publisher, passed = make_publisher(), []
    for body in mutants(part_filled(), 2, 3000):
        with contextlib.suppress(InputError):
            passed.append((unpack(body, ROSTER)[0].window, body))
    assert 100 < len(passed) < 1000
    for window, body in passed:
        block = decode(*publisher.build(window, None, in_range([body], publisher.layout)[0], []))
        known = block.summary.districts.reason == 0
        assert known.any() and np.isfinite(block.summary.districts.offsets[known]).all()
        assert np.isfinite(block.sensors.mean[block.sensors.count > 0]).all()


def test_a_report_is_judged_the_same_among_others_as_alone():
    reports, facts = [], RosterFacts.of(ROSTER)
    for body in mutants(part_filled(), 3, 3000):
        with contextlib.suppress(InputError):
            reports.append(decode_report(body))
    alone = [find_faults([report], [facts], TIMING, Kinds()).get(0) for report in reports]
    together = find_faults(reports, [facts] * len(reports), TIMING, Kinds())
    assert alone == [together.get(place) for place in range(len(reports))]
    assert None in alone and len(set(alone)) > 8


def floats(*values):
    return np.array(values, "<f4").tobytes()


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"format": 7}, "format 7"),
        ({"periods_s": b"\x07"}, "means must be"),
        ({"extra": b"\0\0\0\0"}, "extra readings"),
        ({"short": b"\xff\0"}, "short sensors"),
        ({"gateway": "other"}, "cannot report for"),
        ({"roster": 1}, "another list"),
        ({"window": -1}, "no window"),
        ({"means": b"1234"}, "do not fit"),
        ({"counts": b"\x0b\x00" * 6}, "more than 10"),
        ({"means": floats(20, 5, 50, 20, 5, 50)}, "silent sensor"),
        ({"leqs": floats(50, np.inf)}, "impossible value"),
        ({"suspects": b"\x06\x00"}, "suspects"),
        ({"suspects": b"\x01\x00"}, "suspects"),
        ({"suspects": b"\x00"}, "suspects"),
        ({"covariance": b""}, "does not fit"),
        ({"covariance": floats(1, -2, 1, 1)}, "positive definite"),
        ({"covariance": floats(1, 0, 1, 0)}, "positive definite"),
        ({"covariance": floats(1, np.nan, 1, 1)}, "impossible covariance"),
        ({"leq_sds": floats(0)}, "spread of Leq"),
    ],
)
def test_a_wrong_report_is_refused_with_its_cause(change, message):
    report = msgspec.structs.replace(unpack(part_filled(), ROSTER)[0], **change)
    with pytest.raises(InputError, match=message):
        unpack(msgspec.msgpack.encode(report), ROSTER)


@pytest.mark.parametrize(("variance", "leq_sd"), [(4 * 130**2, 300), (1e-45, 1e-45)])
def test_the_most_extreme_report_that_passes_gives_finite_bounds(variance, leq_sd):
    spread = {"covariance": floats(variance, 0, variance, variance), "leq_sds": floats(leq_sd)}
    report = msgspec.structs.replace(unpack(part_filled(), ROSTER)[0], leqs=floats(150, 0), **spread)
    body = msgspec.msgpack.encode(report)
    unpack(body, ROSTER)
    districts = decode(*make_publisher().build(5, None, [body], [])).summary.districts
    assert np.isfinite(districts.offsets[districts.reason == 0]).all() and (districts.reason == 0).sum() == 3


def test_a_report_of_format_1_is_read_as_it_was():
    new = unpack(part_filled(), ROSTER)[0]
    old = msgspec.msgpack.encode([1, *msgspec.structs.astuple(new)[1:10]])
    assert check_report(old, RosterFacts.of(ROSTER, "site"), TIMING, Kinds()) == msgspec.structs.replace(
        new, format=1
    )


def test_a_report_for_another_site_is_refused():
    body = Aggregator(ROSTER, TIMING, Kinds(), "trial").silence(5)
    with pytest.raises(InputError, match="made for site 'trial'"):
        check_report(body, RosterFacts.of(ROSTER, "real"), TIMING, Kinds())


@pytest.mark.parametrize(
    ("change", "format_"), [({}, 1), ({"kinds": (0, 1, 2, 0, 1, 4)}, 2), ({"sensors": tuple("aabcde")}, 2)]
)
def test_a_gateways_file_needs_format_2_only_for_what_format_1_would_misread(change, format_):
    file = make_file(msgspec.structs.replace(ROSTER, **change))
    assert msgspec.json.decode(file.encode())["format"] == format_


@given(
    st.floats(width=32), st.floats(width=32), st.floats(width=32), st.sampled_from([0, 1 - 1e-7, 1 + 1e-7])
)
def test_a_pair_of_errors_is_surely_definite_only_if_lapack_agrees(first, both, second, correlation):
    numbers = np.array([first, math.sqrt(abs(first * second)) * correlation if correlation else both, second])
    if np.isfinite(numbers).all() and _surely_definite(numbers, np.array([2]), np.array([3]))[0]:
        assert dpptrf(2, numbers)[1] == 0
