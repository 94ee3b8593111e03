"""`vicinal time accept`"""

import json
import os
import subprocess
import time
import urllib.request
from contextlib import ExitStack, suppress
from types import SimpleNamespace

import pytest

from tests.api.rig import until
from tests.ports import VICINAL
from tests.site.cities import grid_city, vicinal
from vicinal.admin import clocks
from vicinal.admin.exchange import agreed_now_s
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.timing import DAY_S, FOREVER, Timing
from vicinal.node.messages.cluster import News
from vicinal.replication.acceptance import VOID_MAX, Step, TimeView, entry_for, step_of
from vicinal.replication.timeline import Retraction, Stretch, Timeline
from vicinal.schema.text import time_s
from vicinal.site import floors
from vicinal.site.pool import Pool
from vicinal.site.provisioning.create import create_site
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.testing.chaos import fault_shim

NOW_S, TIMING = 1_800_000_000, Timing()


def view(step_s, gateways_s=NOW_S, weight=0, retractions=(), clocks_s=NOW_S):
    newest = TIMING.window_at(NOW_S - step_s) - 1
    return TimeView(clocks_s, step_s, True, gateways_s, newest, weight, Timeline((), retractions))


def test_the_step_is_that_of_most_nodes():
    assert step_of([view(0), view(-90), view(-90)]).by_s == -90
    assert step_of([view(0), view(0), view(900, None)]).by_s == 0
    with pytest.raises(Unavailable, match="do not agree"):
        step_of([view(0, clocks_s=None)])


def test_a_time_that_only_the_nodes_have_is_refused():
    with pytest.raises(InputError, match="gateways still have"):
        step_of([view(900, NOW_S - 900)] * 3)


def test_a_retraction_covers_the_future_and_outweighs_it_and_all_earlier_ones():
    windows = range(TIMING.window_at(NOW_S), FOREVER)
    entry = entry_for([view(-900, weight=40), view(-900, weight=7000)], TIMING, windows)
    assert entry.retracted[0] == windows.start and TIMING.start_s(entry.retracted[1]) > NOW_S + 960
    assert entry.void > 14_000
    assert entry_for([view(-900, retractions=(Retraction(1, 2, 90_000),))], TIMING, windows).void > 90_000


@pytest.mark.parametrize("plans", [1, 2, 3, 6])
def test_it_outweighs_a_period_that_has_a_cell_of_each_of_its_plans(plans):
    first = TIMING.window_at(NOW_S)
    recuts = [0, *range(first, first + 10 * plans, 10), first + 10_000]
    entry = entry_for([view(-900, weight=7000)], TIMING, range(first, FOREVER), recuts)
    assert 7000 * (plans + 1) < entry.void < 7000 * (plans + 2)


def test_an_overflow_is_refused_and_the_time_can_still_be_accepted():
    views = [view(-900, weight=VOID_MAX // 2)]
    with pytest.raises(InputError, match="overflow"):
        entry_for(views, TIMING, range(TIMING.window_at(NOW_S), FOREVER))
    assert entry_for(views, TIMING, range(TIMING.window_at(NOW_S + DAY_S), FOREVER)).retracted is None


@pytest.mark.xfail(strict=True, raises=InputError, reason="floors and retractions share 31 bits")
def test_four_hours_from_before_a_restore_can_be_retracted():
    first, count = TIMING.window_at(NOW_S) - 1440, 1440
    assert entry_for(
        [view(0, weight=count * floors.SERIAL_GAP)], TIMING, range(first, first + count)
    ).retracted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="floors and retractions share 31 bits")
def test_a_retraction_after_a_restore_leaves_room_for_the_next_restores_floor():
    first, count = TIMING.window_at(NOW_S) - 600, 600
    entry = entry_for([view(0, weight=count * floors.SERIAL_GAP)], TIMING, range(first, first + count))
    newest = SimpleNamespace(time=entry, pool=Pool())
    assert floors.may_raise(
        SimpleNamespace(level=floors.LEVEL, configurations=[newest], newest=newest), "cell"
    )


@pytest.mark.parametrize(
    ("by_s", "from_s", "until_s", "why"),
    [
        (0, NOW_S - 36 * DAY_S, None, "days old"),
        (0, NOW_S, NOW_S - 9, "follow"),
        (-90, NOW_S - 9, NOW_S, "back"),
    ],
)
def test_a_period_that_cannot_be_retracted_is_refused(tmp_path, by_s, from_s, until_s, why):
    site = create_site(tmp_path / "site", grid_city(4))
    with pytest.raises(InputError, match=why):
        clocks._windows(site, Step(NOW_S, by_s, None), clocks.AcceptOptions(True, from_s, until_s))


def test_nodes_that_start_in_the_sites_past_date_no_change():
    """A real recut would look as if a leap had dated it."""
    news = {"n1": News(NOW_S, NOW_S, None, timeline=Timeline((Stretch(0, NOW_S + 900),)))}
    with pytest.raises(Unavailable, match="the time"):
        agreed_now_s(news)


@pytest.mark.live
@pytest.mark.loaded
def test_nodes_that_started_ahead_publish_the_present_once_the_operator_accepts_it(tmp_path):
    site = create_site(tmp_path / "site", grid_city(4), loopback_addresses(3), timing=Timing(2, 1))
    dial, hook = fault_shim.open_dial(tmp_path / "dial"), tmp_path / "hook"
    dial[fault_shim.CLOCK_S] = 600
    fault_shim.write_hook(hook)
    env = os.environ | {"PYTHONPATH": str(hook), fault_shim.VARIABLE: str(tmp_path / "dial")}

    def get(path):
        with suppress(OSError), urllib.request.urlopen(site.reader_urls()[0] + path, timeout=5) as answer:
            return json.load(answer)

    def newest_is_ahead_by(ahead_s):
        rows = (get("/v1/districts?stat=avg") or {}).get("results")
        return rows and abs(time_s(rows[0]["window_end"]) - time.time() - ahead_s) < 30 and rows[0]

    with ExitStack() as stack:
        for node in site.settings.nodes:
            command = [*VICINAL, "central", str(site.path), "--node", node.name]
            stack.callback(stack.enter_context(subprocess.Popen(command, env=env)).terminate)
        until(lambda: newest_is_ahead_by(600), 90)
        dial[fault_shim.CLOCK_S] = 0
        until(lambda: "vicinal time accept" in str(get("/v1/status")))
        assert "nothing is changed" in vicinal("time", "accept", site.path, code=2)
        vicinal("time", "accept", site.path, "--retract-from", "now", "--dry-run")
        assert newest_is_ahead_by(600)
        assert "Edit 2 is in force" in vicinal("time", "accept", site.path, "--retract-from", "now")
        until(lambda: (row := newest_is_ahead_by(0)) and row["version"] > 1000, 60)
        assert "Nothing to accept" in vicinal("time", "accept", site.path)
