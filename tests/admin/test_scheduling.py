"""A change that is dated ahead holds up no mute, and one that wrong clocks dated holds up nothing."""

import pytest
from msgspec.structs import replace

from tests.admin import editing
from tests.admin.deciding import decide
from tests.admin.editing import proposed
from tests.node.changing import city_of, rows_of
from tests.site.cities import grid_city
from vicinal.admin import mutes
from vicinal.admin.clocks import header_of
from vicinal.admin.dating import _dated_mutes, dated_header
from vicinal.admin.mutes import added
from vicinal.cli.commands import mute as command
from vicinal.core.errors import InputError
from vicinal.core.settings.configuration import Mute, TimeEntry
from vicinal.core.timing import DAY_S, FOREVER
from vicinal.site.auth.ca import Authority
from vicinal.site.plan import Contents, checked_header, pack_configuration
from vicinal.site.provisioning.create import create_site
from vicinal.site.schedules import Changes
from vicinal.site.site import Site

NOW_S = 20_000 * DAY_S
NOW, TOMORROW = NOW_S // 10, (NOW_S + DAY_S) // 10


@pytest.fixture
def site(tmp_path):
    """A node's, which has yet to read what is decided."""
    return Site.open(create_site(tmp_path / "site", grid_city(4)).path, tmp_path / "data")


@pytest.mark.parametrize("recut", [False, True])
def test_a_mute_begins_and_ends_while_an_earlier_change_waits_for_its_date(site, recut):
    present, mute = site.of_cell("p1-c1", None), Mute("sensor", "s0", "broken", NOW_S, NOW_S + 7200)
    decide(site, TOMORROW, NOW_S - 60, recut, retention_days=40)
    decide(site, TOMORROW, NOW_S, mutes=(mute,))
    assert [present.muted(NOW + at).sum() for at in (-1, 0, 719, 720)] == [0, 1, 1, 0]
    decide(site, TOMORROW, NOW_S + 100, mutes=(replace(mute, end_s=NOW_S + 100),))
    later = decide(site, TOMORROW, NOW_S + 200, mutes=())
    assert [present.muted(NOW + at).sum() for at in (9, 10)] == [1, 0]
    assert (later.due(NOW).number, later.retention_days(NOW_S + DAY_S)) == (1, 40)
    assert later.retention_days(NOW_S) > 40


def test_an_edit_made_in_a_leap_holds_up_none_after_the_correction(site):
    leap_s = NOW_S + 365 * DAY_S
    leapt = decide(site, leap_s // 10 + 2, leap_s, simulated=True)
    assert leapt.earliest_change(NOW_S) == NOW + 2
    later = decide(site, NOW + 2, NOW_S)
    assert [later.due(NOW + at).number for at in (1, 2, 365 * 8640 + 5)] == [1, 3, 3]


@pytest.mark.parametrize("running", [False, True])
def test_gateways_are_told_again_of_an_edit_that_is_brought_forward(site, running):
    """Or they would drop the readings of a sensor that it added, for as long as the leap was."""
    leap_s = NOW_S + 365 * DAY_S
    decide(site, leap_s // 10 + 2, leap_s, lateness_days=20)
    leapt = decide(site, leap_s // 10 + 4, leap_s + 20, simulated=True)
    before = Changes.of(leapt)
    later = decide(site, NOW + 2, NOW_S)
    if running:
        leapt.extend(leapt.unread())
    after = Changes.of(leapt if running else later)
    assert (before.number, before.configurations[-1].first_window) == (2, leap_s // 10 + 2)
    assert (after.number, after.configurations[-1].first_window) == (4, NOW + 2)


def test_a_leap_brings_forward_no_change_that_was_scheduled_before_it(site):
    decide(site, TOMORROW, NOW_S - 60, retention_days=40)
    with pytest.raises(InputError, match="begins before"):
        decide(site, NOW, NOW_S)
    leap_s = NOW_S + 365 * DAY_S
    assert decide(site, leap_s // 10, leap_s).earliest_change(NOW_S) == TOMORROW


def test_a_removed_mute_is_recorded_as_ended_only_if_the_change_waits(site):
    mute = Mute("sensor", "s0", "broken", NOW_S - 60, NOW_S + 7200)
    muted = decide(site, TOMORROW, NOW_S - 60, mutes=(mute,))
    assert _dated_mutes(muted, (), NOW_S, waits=True) == (replace(mute, end_s=NOW_S),)
    assert _dated_mutes(muted, (), NOW_S, waits=False) == ()


def test_a_mute_that_was_asked_for_in_a_leap_keeps_its_length(site):
    leapt = Mute("sensor", "s0", "broken", NOW_S + DAY_S, NOW_S + DAY_S + 7200)
    assert _dated_mutes(site, (leapt,), NOW_S, False) == (replace(leapt, start_s=NOW_S, end_s=NOW_S + 7200),)


@pytest.mark.parametrize("step_s", [-DAY_S, DAY_S])
def test_a_mute_that_was_made_under_a_wrong_time_moves_with_the_accepted_step(site, step_s):
    wrong_s = NOW_S - step_s
    right = Mute("sensor", "s0", "broken", NOW_S - 3 * DAY_S, NOW_S + 3 * DAY_S)
    wrong = Mute("sensor", "s1", "broken", wrong_s - 60, wrong_s + 7200)
    muted = decide(site, wrong_s // 10, wrong_s - 60, mutes=(right, wrong))
    header = header_of(muted, TimeEntry(NOW_S, step_s), misdated_from_s=wrong_s - 600)
    moved = replace(wrong, start_s=NOW_S - 60, end_s=NOW_S + 7200)
    assert header.settings.mutes == (right, moved if step_s < 0 else wrong)
    checked_header(
        pack_configuration(header, Contents(), Authority.load(site.path).sign), muted.newest, site.path
    )


def test_a_mute_is_dated_by_the_nodes_and_not_by_the_operators_clock(site, monkeypatch):
    made = []
    monkeypatch.setattr(
        mutes, "apply", lambda opened, request, _: made.extend(request.mute(opened, (), NOW_S))
    )
    command.add(site.path, "broken", sensor="s0", hours=2)
    assert made == [Mute("sensor", "s0", "broken", NOW_S, NOW_S + 7200)]


def test_a_sensor_can_be_muted_until_its_scheduled_retirement(site):
    listed = rows_of(site.newest.city)
    del listed["s0"]
    editing.decide(site, TOMORROW, city_of(listed))
    mute = Mute("sensor", "s0", "broken", NOW_S, NOW_S + 7200)
    assert added(mute, site, ()) == (mute,)
    with pytest.raises(InputError, match="has no sensor"):
        added(replace(mute, start_s=NOW_S + DAY_S, end_s=NOW_S + 2 * DAY_S), site, ())


def next_header(site, **asked):
    return dated_header(site, proposed(site, now_s=NOW_S, **asked), None, NOW_S)


@pytest.mark.parametrize("muted_since", [False, True])
def test_a_recut_made_in_a_leap_holds_up_no_change_after_the_calibration(site, muted_since):
    leap_s = NOW_S + 365 * DAY_S
    leapt = decide(site, leap_s // 10 + 6, leap_s, recut=True)
    if muted_since:
        mute = next_header(leapt, mute=lambda *_: ())
        assert (mute.edit, mute.first_window) == (True, leap_s // 10 + 6)
        leapt = decide(site, mute.first_window, NOW_S, mute=lambda *_: ())
    header = next_header(leapt)
    assert (header.edit, header.first_window) == (False, NOW + 6)
    later = decide(site, NOW + 6, NOW_S, recut=True)
    spans = [later.span(plan.cells[0].id) for plan in later.plans]
    assert spans == [(0, NOW + 6), (NOW + 6, NOW + 6), (NOW + 6, FOREVER)]
    assert [later.due(NOW + at).number for at in (5, 6, 365 * 8640 + 9)] == [1, *[later.newest.number] * 2]
    assert next_header(later).edit


def test_a_recut_that_was_scheduled_in_a_leap_keeps_its_delay(site):
    leap_s = NOW_S + 365 * DAY_S
    assert next_header(decide(site, (leap_s + DAY_S) // 10, leap_s, recut=True)).first_window == TOMORROW


def test_no_edit_brings_a_recut_forward(site):
    leap_s = NOW_S + 365 * DAY_S
    decide(site, leap_s // 10 + 6, leap_s, recut=True)
    with pytest.raises(InputError, match="begins before"):
        decide(site, NOW + 6, NOW_S, mute=lambda *_: ())
    decide(site, leap_s // 10 + 6, leap_s, simulated=True)
    assert decide(site, NOW + 6, NOW_S, mute=lambda *_: ()).plans[1].first_window == leap_s // 10 + 6
