"""Results as read, as screened and as first published."""

import pyarrow.parquet as pq
import pytest

from tests.api.rig import DARK, PERIOD, START_S, Rig
from tests.publisher.town import make_publisher, make_readings, reports
from tests.site.cities import vicinal
from vicinal.core.settings.configuration import CellConfiguration, Mute, SharedSettings
from vicinal.core.timing import Timing
from vicinal.replication.store import Value

TIMING = Timing(1200, 120)
FIRST = START_S // TIMING.window_s
WINDOWS = 36
STUCK, LATE = "s22", "s9"


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    """Twelve hours, in which one sensor is stuck at 1,000 and muted, and one gateway's data came late."""
    with Rig(tmp_path_factory.mktemp("views") / "site", timing=TIMING) as rig:
        layout = rig.site.layout(rig.cell, None)
        publisher, readings = make_publisher(layout), make_readings(layout)
        muted = SharedSettings(mutes=(Mute("sensor", STUCK, "stuck", 0, 4e9),))
        publisher.configuration = CellConfiguration(layout, muted)
        readings[layout.city.places(STUCK)] = 1000.0
        for window in range(FIRST, FIRST + WINDOWS):
            first = publisher.build(window, None, reports(layout, readings, [DARK], window), [])
            revised = publisher.build(window, first, reports(layout, readings, (), window), [])
            rig.run(rig.commit(rig.cell, [Value(window, 2, b"", *revised)], rig.names))
        yield rig


def test_the_nowcast_goes_by_the_screened_value(rig):
    screened, read = (rig.get(f"/v1/districts/d%2F1/nowcast{view}") for view in ("", "?view=read"))
    assert (screened["mean"], screened["status"]) == (pytest.approx(12, abs=1), "partial")
    assert (read["mean"], read["status"]) == (pytest.approx(259, abs=1), "exact")


@pytest.mark.parametrize("more", ["", "/history", "/history?step=hour", "/rolling"])
def test_every_read_offers_every_view(rig, more):
    def newest(name, view):
        return rig.get(f"/v1/sensors/{name}{more}{'&' if '?' in more else '?'}stat=avg&view={view}")[
            "results"
        ][-1]

    assert (newest(STUCK, "read")["mean"], newest(STUCK, "screened")["mean"]) == (1000, pytest.approx(12))
    first, read = newest(LATE, "first"), newest(LATE, "read")
    assert (first["status"], first["observed"], read["status"]) == ("partial", 0, "exact")
    assert 2 * (first["version"] % PERIOD) == read["version"] % PERIOD


def test_a_suspect_says_why(rig):
    (suspect,) = rig.client().suspects()
    assert suspect.items() >= {"id": STUCK, "kind": "pm25", "cause": "muted", "read": 1000.0}.items()
    assert rig.get(f"/v1/sensors/{STUCK}?explain=true")["suspects"] == [suspect]
    assert rig.get(f"/v1/sensors/{LATE}?explain=true")["suspects"] == []


@pytest.mark.parametrize("ids", [(), ("--id", LATE)])
def test_first_versions_can_be_exported(rig, tmp_path, ids):
    vicinal(
        "export", rig.site.path, "--out", tmp_path / "x.parquet", "--view", "first", "--stat", "avg", *ids
    )
    rows = pq.read_table(tmp_path / "x.parquet").to_pylist()
    assert {row["version"] for row in rows} == {1}
    assert [row["status"] for row in rows if row["id"] == LATE] == ["partial"] * WINDOWS
