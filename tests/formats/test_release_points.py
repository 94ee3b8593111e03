"""A point's first view, in a window that 0.4.0.dev2 stored, against that release's own answer."""

import json
import shutil

import pytest

from tests.formats.resuming import FIXTURE
from tests.formats.running import NODES, Running

pytestmark = pytest.mark.live
POINT = "/v1/point?lat=50.0005&lon=4.003&at=1798765170&view=first&kind=pm25&stat=avg"
RELEASED = {"mean": 20.75, "lo": 0.9453125, "hi": 73.232421875}
"""What nodes of ec1130d2 answer on the same files."""


@pytest.fixture(scope="module")
def row(tmp_path_factory):
    root = tmp_path_factory.mktemp("released")
    shutil.unpack_archive(FIXTURE.with_name("ec1130d2.tar.xz"), root)
    with Running(root, json.loads((root / "expected.json").read_text())["now_s"]) as site:
        site.start(*NODES)
        [found] = site.rows(POINT)
    return found


def test_a_points_first_view_keeps_its_mean_and_its_bound_does_not_narrow(row):
    assert row["mean"] == RELEASED["mean"]
    assert row["lo"] <= RELEASED["lo"] and row["hi"] >= RELEASED["hi"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the release's bound lacks room for hot spots")
def test_a_points_first_view_keeps_its_bound(row):
    assert {name: row[name] for name in RELEASED} == RELEASED
