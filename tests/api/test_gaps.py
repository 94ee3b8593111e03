"""Two clean restarts beside a dead replica have each left a gap, with readable windows on both sides."""

import pyarrow.parquet as pq
import pytest

from tests.api.degrading import at
from tests.api.rig import Protocol, Rig, W
from tests.site.cities import vicinal
from vicinal.api.history import pages
from vicinal.client import IncompleteHistory
from vicinal.core.errors import Unavailable
from vicinal.replication.trust import Windows

GAPS = Windows(((W + 730, W + 733), (W + 736, W + 738)))
READABLE = Windows().and_from(0) - GAPS
PUBLISHED = [window for window in (W, *range(W + 715, W + 740)) if window in READABLE]
NAMED = [{"start": at(first), "end": at(end)} for first, end in GAPS.ranges]
PATH = "/v1/sensors/s9/history?stat=avg"


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    async def holds(self, claim, holds=Protocol.holds):
        if not READABLE.covers(claim.first, claim.end):
            raise Unavailable("n2 is still catching up")
        return await holds(self, claim)

    async def trusted_from(self):
        return {self.rig.cell: [READABLE.unbroken_from] * 2}

    async def decidable(*_):
        return READABLE

    with pytest.MonkeyPatch.context() as patch, Rig(tmp_path_factory.mktemp("gaps") / "site") as started:
        for method in holds, trusted_from, decidable:
            patch.setattr(Protocol, method.__name__, method)
        started.publish(PUBLISHED)
        yield started


def test_a_history_with_no_start_skips_and_names_the_gaps_on_every_page(rig, monkeypatch):
    assert rig.get("/v1/gaps")["gaps"] == NAMED == rig.get(PATH)["gaps"]
    monkeypatch.setitem(pages.PAGE, "window", 355)
    with pytest.warns(IncompleteHistory, match=f"{at(W + 730)} to {at(W + 733)} and "):
        starts = rig.client().sensor_history("s9", stat="avg")["window_start"].to_pylist()
    assert [each.timestamp() // 10 for each in starts] == PUBLISHED[1:]
    hours = rig.get(f"{PATH}&step=hour")
    assert [row["window_start"] for row in hours["results"]] == [at(W), at(W + 360)] and hours["gaps"]


def test_a_chosen_range_or_csv_is_whole_or_refused(rig):
    for more in f"&from={at(W + 720)}", "&format=csv", "&gaps=refuse":
        assert rig.get(PATH + more, expect=503)["readable_from"] == at(W + 738)
    assert "CSV cannot name" in rig.get(f"{PATH}&format=csv&gaps=skip", expect=400)["detail"]
    assert rig.get(f"{PATH}&from={at(W + 734)}&gaps=skip")["gaps"] == NAMED[1:]
    assert "gaps" not in rig.get(f"{PATH}&to={at(W + 730)}")


@pytest.mark.parametrize(
    ("options", "windows"),
    [((), PUBLISHED), (("--to", at(W + 731)), PUBLISHED[:16]), (("--step", "hour"), [W, W + 360])],
)
def test_an_export_with_no_start_has_all_that_can_be_confirmed(rig, tmp_path, options, windows):
    assert "Left out " in vicinal("export", rig.site.path, "--out", tmp_path / "all.parquet", *options)
    starts = pq.read_table(tmp_path / "all.parquet")["window_start"].to_pylist()
    assert sorted({each.timestamp() // 10 for each in starts}) == windows
