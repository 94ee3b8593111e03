"""The nodes were down for two hours, and have yet to fill that time in."""

import pytest
from msgspec.structs import replace

from tests.api.degrading import at, ends
from tests.api.rig import Protocol, Stream, W
from vicinal.api.history import pages
from vicinal.api.query import coordinator
from vicinal.client import IncompleteHistory, Unavailable
from vicinal.schema.upstream import CellStatus

STOPPED, BACK = W + 5, W + 725
PATH = "/v1/sensors/s9/history?stat=avg"
MISSED = [{"start": at(STOPPED), "end": at(BACK), "missed": True}]


@pytest.fixture
def times(monkeypatch):
    async def status(self, status=Protocol.status):
        return replace(await status(self), **times)

    times = {"began_s": (W - 3) * 10, "now_s": (BACK + 2) * 10 + 5}
    monkeypatch.setattr(Protocol, "status", status)
    return times


@pytest.fixture
def rig(rig, times):
    rig.publish([*range(W, STOPPED), BACK, BACK + 1])
    return rig


def test_a_history_names_the_missed_windows_or_is_refused_until_they_are_filled_in(rig):
    whole, client = f"{PATH}&from=0", rig.client(timeout_s=0)
    assert rig.get(whole)["gaps"] == rig.get("/v1/gaps")["gaps"] == MISSED
    for more in "&gaps=refuse", "&format=csv":
        assert at(STOPPED) in rig.get(whole + more, expect=503)["detail"]
    with pytest.raises(Unavailable, match="yet to fill them in"):
        client.sensor_history("s9", 0)
    with pytest.warns(IncompleteHistory, match=at(BACK)):
        rig.client().sensor_history("s9")
    assert "gaps" not in rig.get(f"{whole}&to={at(STOPPED)}") | rig.get(f"{PATH}&from={at(BACK)}")
    rig.publish(range(STOPPED, BACK))
    assert rig.client().sensor_history("s9", 0, stat="avg").num_rows == BACK + 2 - W
    assert rig.get("/v1/gaps")["gaps"] == []


def test_hours_have_a_gap_only_while_one_has_no_row(rig):
    assert rig.get(f"{PATH}&step=hour")["gaps"] == MISSED
    assert "gaps" not in rig.get(f"{PATH}&step=day")
    rig.publish(W + 400)
    assert "gaps" not in rig.get(f"{PATH}&step=hour")


def test_windows_after_the_newest_are_missed_once_they_are_overdue(rig, times):
    path = f"{PATH}&from={at(BACK)}&to={at(BACK + 100)}"
    times["now_s"] = (BACK + 3) * 10 + 14
    assert "gaps" not in rig.get(path)
    times["now_s"] += 2
    assert rig.get(path)["gaps"] == [{"start": at(BACK + 2), "end": at(BACK + 3), "missed": True}]


def test_what_will_never_be_filled_in_is_no_gap(rig, times):
    times["began_s"] = BACK * 10  # The rest was loaded.
    assert "gaps" not in rig.get(f"{PATH}&from=0", "n1")
    times.update(began_s=W * 10, now_s=(BACK + 1) * 10 + rig.site.shared.lateness_days * 86_400)
    assert "gaps" not in rig.get(f"{PATH}&from=0", "n2")


def test_a_page_is_not_empty_while_rows_follow(rig, monkeypatch):
    monkeypatch.setitem(pages.PAGE, "window", 2)
    monkeypatch.setattr(pages, "SEARCH_S", 60)
    assert rig.get(f"{PATH}&from={at(STOPPED)}")["results"][0]["window_start"] == at(BACK)


@pytest.mark.parametrize("blank", [False, True])
def test_a_feed_that_began_before_any_node_had_caught_up_sends_what_is_filled_in(
    rig, times, monkeypatch, blank
):
    times["cells"] = [CellStatus(rig.cell, True, False, 0, 0, BACK + 1, None, 0.0, 0, {}, blank)]
    monkeypatch.setattr(coordinator, "FLOOR_S", 0.0)
    rig.trusted = dict.fromkeys(rig.names, BACK)
    with Stream(rig, "form=notice") as stream:
        assert stream.results()["window_start"] == at(BACK + 1)
        rig.trusted = dict.fromkeys(rig.names, 0)
        cursor = ends(stream)
    rig.publish([STOPPED, BACK - 1])
    with Stream(rig, "form=notice", cursor=cursor) as stream:
        assert at(STOPPED) in iter(lambda: stream.results()["window_start"], at(BACK - 1))
