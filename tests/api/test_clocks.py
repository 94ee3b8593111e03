"""A node's own clock may be anything. The stand-in protocol gives the time that the nodes agree on."""

import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.api.rig import Protocol, Rig, Stream, W, small_city, until
from vicinal.core.timing import Timing
from vicinal.site.cells import cut_cells
from vicinal.site.plan import Header, write_configuration
from vicinal.site.settings import write_settings
from vicinal.site.site import Site

DAY_S = 86_400
SWITCH = W + 5


@pytest.fixture
def clocks(monkeypatch):
    clocks, status = SimpleNamespace(agreed_s=0.0, error_s=0.0, known=True), Protocol.status

    async def agreed_status(self):
        now_s = clocks.agreed_s if clocks.known else time.time()
        return replace(await status(self), now_s=now_s, clock_agreed=clocks.known)

    monkeypatch.setattr(Protocol, "status", agreed_status)
    monkeypatch.setattr(time, "time", lambda: clocks.agreed_s + clocks.error_s)
    return clocks


@pytest.fixture
def changed(tmp_path):
    rig = Rig(tmp_path / "site")
    site, city = rig.site, small_city(8)
    write_configuration(
        site.path, Header(site.id, site.settings.timing, 2, SWITCH, cut_cells(city, rig.names, 2)), city
    )
    rig.site = Site.open(site.path)
    with rig:
        rig.publish(W)
        yield rig


def check_current(rig, cells, monkeypatch):
    assert rig.get("/v1/status")["current_cells"] == cells
    metrics = rig.raw("/metrics")[1].decode().splitlines()
    assert sorted(line.split('"')[1] for line in metrics if line.startswith("vicinal_readable")) == cells
    claimed, holds = set(), Protocol.holds

    def note(self, claim):
        claimed.add(claim.cell)
        return holds(self, claim)

    with monkeypatch.context() as patch:
        patch.setattr(Protocol, "holds", note)
        rig.get("/readyz")
    assert sorted(claimed) == cells


@pytest.mark.parametrize("error_s", [-DAY_S, 40 * DAY_S])
def test_status_metrics_and_readiness_follow_the_agreed_clock(changed, clocks, monkeypatch, error_s):
    clocks.agreed_s, clocks.error_s = 10.0 * (W + 1), error_s
    check_current(changed, ["p1-c1"], monkeypatch)
    clocks.agreed_s = 10.0 * SWITCH
    check_current(changed, ["p2-c1"], monkeypatch)


@pytest.mark.parametrize("error_s", [-DAY_S, 40 * DAY_S])
def test_with_no_agreed_clock_every_unfinished_cell_is_current(changed, clocks, monkeypatch, error_s):
    clocks.agreed_s, clocks.error_s, clocks.known = 10.0 * (W + 1), error_s, False
    check_current(changed, ["p1-c1", "p2-c1"], monkeypatch)
    changed.publish(SWITCH)
    check_current(changed, ["p2-c1"], monkeypatch)


@pytest.mark.parametrize("query", ["form=notice", "form=notice&id=d/0"])
def test_a_clock_far_ahead_does_not_cost_a_subscriber_an_ended_cells_revisions(changed, clocks, query):
    clocks.agreed_s, clocks.error_s = 10.0 * (SWITCH + 1), 40 * DAY_S
    changed.publish(SWITCH)
    with Stream(changed, query) as stream:
        changed.publish(W)
        until(lambda: stream.event()[1].get("serial") == 2, 5)


def test_a_subscriber_leaves_a_cell_alone_once_late_data_cannot_reach_it(changed, clocks):
    clocks.agreed_s, clocks.error_s = 10.0 * SWITCH + 40 * DAY_S, -40 * DAY_S
    changed.publish(SWITCH + 4 * DAY_S)
    with Stream(changed, "form=notice") as stream:
        assert stream.results()["cell"] == "p2-c1"
        assert stream.event()[0] == "heartbeat"


@pytest.mark.parametrize("error_s", [-10 * DAY_S, 10 * DAY_S])
def test_retention_drops_the_same_periods_whatever_the_clock(tmp_path, clocks, error_s):
    now = W // 360
    clocks.agreed_s = 3600.0 * now
    rig = Rig(tmp_path / "site", timing=Timing(3600, 60))
    write_settings(rig.site.path, replace(rig.site.settings, lateness_days=1, retention_days=3))
    with rig:
        rig.publish(range(now - 5 * 24, now))

        def days():
            return rig.client().district_history("d/0", step="day")["window_start"].to_pylist()

        right, clocks.error_s = days(), error_s
        assert len(set(right)) == 2
        assert days() == right
