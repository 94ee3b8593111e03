"""What was told in retracted windows stays listed, and every alert that was open gets its ending."""

import pytest
from msgspec.structs import replace as edit

from tests.alerts.asking import ask
from tests.alerts.retracting import Town
from tests.alerts.returning import publish
from tests.alerts.senders import Nodes, play
from tests.alerts.site import just_after
from tests.alerts.town import HEAT
from vicinal.alerts.notify.snapshot import Snapshot
from vicinal.alerts.views import CorrectionView, Views


@pytest.mark.parametrize("before", [20, 36])
@pytest.mark.parametrize("retracted", [[20], [36], [36, 20], [20, 36], [36, 20, 36, 20]], ids=str)
@pytest.mark.parametrize("after", [20, 36])
def test_alerts_go_on_as_they_were_told(tmp_path, before, retracted, after):
    town = Town(tmp_path)
    town.run(before)
    first = town.cell.window
    town.run(*retracted)
    told = town.listed()
    town.retract(first, town.cell.window, town.cell.window + 1)
    town.listed()
    assert "north" in town.status.incomplete
    for step, mean in enumerate([after] * 6 + [20] * 3):
        town.cell.run(1, mean=mean)
        listed = town.listed()
        for name, was in told.items():
            assert listed[name].version >= was.version and listed[name].opened == was.opened
            assert not was.closed or (listed[name].state, listed[name].closed) == (was.state, was.closed)
        if step % 2:
            town.cell.evaluator = town.cell.replica()
    assert {each.state for each in listed.values()} == {"cleared"}
    assert len(listed) == len(town.cell.records()) == len(told) + (after > retracted[-1])


@pytest.mark.parametrize(("before", "leap"), [(36, [36]), (36, [36, 20]), (20, [36])])
def test_after_a_step_back_no_version_falls_and_no_alert_lies_in_the_future(tmp_path, before, leap):
    town = Town(tmp_path)
    town.run(before)
    first = town.cell.window
    town.cell.window += 100
    town.run(*leap)
    told = town.listed()
    town.retract(first, town.cell.window, first + 9)
    assert town.meanwhile == told
    for _ in range(8):
        window, listed = town.cell.run(1).window, town.listed()
        assert listed.keys() == told.keys() and all(
            listed[name].version >= told[name].version for name in told
        )
        assert max(each.steps[-1].time.timestamp() for each in listed.values()) <= 10 * (window + 1)
    assert {each.state for each in listed.values()} == {"cleared"}


def test_an_ending_that_a_step_back_has_dated_anew_is_not_sent_again(tmp_path, inbox):
    (tmp_path / "nodes").mkdir()
    town, nodes = Town(tmp_path), Nodes(tmp_path / "nodes", webhooks=("http://hook",))

    async def send(*levels):
        nodes.site, nodes.cells, nodes.cell = town.site, town.cells, town.cell
        town.run(*levels)
        nodes.start(0, 1, 2)
        await publish(town.cell, 1, mean=levels[-1])
        await nodes.stop()

    play(send(36))
    first = town.cell.window
    town.cell.window += 100
    play(send(36, 20))
    told = inbox.events
    town.retract(first, town.cell.window, first + 9)
    play(send(20))
    assert inbox.events == told and told.count("cleared") == 2


@pytest.mark.parametrize("left", ["no block", "no checkpoint", "an old checkpoint"])
def test_an_alerts_version_only_rises_whatever_a_retraction_has_left(tmp_path, left):
    town = Town(tmp_path)
    first = min(town.cell.summaries) + (left == "no checkpoint")
    if left == "an old checkpoint":
        first = town.cell.window = town.cell.window + 20
    town.run(36, 36)
    [(name, told)] = (each for each in town.listed().items() if not each[1].closed)
    town.retract(first, town.cell.window, town.cell.window)
    versions = [told.version]
    for _ in range(5):
        town.cell.run(1, mean=36)
        versions.append(town.listed()[name].version)
    assert versions == sorted(set(versions))
    assert left != "no block" or not town.status.is_unconfirmed(town.status.open[0][1])


def test_below_level_3_an_alert_is_unconfirmed_until_its_version_is_back_if_no_checkpoint_was_left(tmp_path):
    town = Town(tmp_path, level=2)
    town.run(36)
    told, unsure = town.listed(), []
    town.retract(min(town.cell.summaries), town.cell.window, town.cell.window)
    for _ in range(5):
        town.cell.run(1, mean=36)
        listed, [(_, alert)] = town.listed(), town.status.open
        unsure.append(town.status.is_unconfirmed(alert))
        assert unsure[-1] or listed[alert.id].version > told[alert.id].version
        sent = Snapshot(
            just_after(town.cell), town.status, [], Views(town.site.timing, "", town.site), 0
        ).view(alert)
        assert sent.unconfirmed or sent.version > told[alert.id].version
    assert unsure[0] and not unsure[-1] and not sent.unconfirmed


def test_windows_that_are_published_again_before_any_new_one_raise_their_hazard_no_second_time(tmp_path):
    town = Town(tmp_path)
    cell, first = town.cell, town.cell.window
    town.run(36, 20)
    told = town.listed()
    town.retract(first, cell.window, cell.window)
    for window in range(first, cell.window):
        cell.commit(cell.build(window, mean=36 if window - first < 4 else 20))
    town.run(20, 20, 20)
    assert town.listed().keys() == told.keys()


def test_a_period_that_has_passed_takes_no_record_with_it_nor_any_that_those_led_to(tmp_path):
    town = Town(tmp_path)
    cell, first = town.cell, town.cell.window
    cell.revise(first - 11, mean=36)
    town.run(20, 36, 20)
    end = cell.window
    town.run(20, 36, 20)
    told = town.listed()
    town.retract(first, end, cell.window)
    for window in range(first, end):
        cell.commit(cell.build(window, mean=36 if 4 <= window - first < 8 else 20))
    town.run(20, 20)
    assert len(told) == 4 and told.keys() == town.listed().keys()


def test_a_retraction_of_windows_that_are_yet_to_come_holds_back_no_all_clear(tmp_path):
    town = Town(tmp_path)
    town.retract(town.cell.window + 500, town.cell.window + 520, town.cell.window)
    town.run(20)
    town.listed()
    assert not town.status.retracted and not town.status.incomplete


def test_the_calm_before_the_retracted_windows_is_no_all_clear(tmp_path):
    town, answers = Town(tmp_path), []
    first = town.cell.window
    town.run(36)
    town.retract(first, town.cell.window, town.cell.window)

    async def story(get):
        answers.append((await get("/v1/alerts"))["clear"])

    for levels in ([], [36], [20]):
        town.run(*levels)
        ask((town.site, town.cells, None), story, now_s=lambda: just_after(town.cell))
    assert answers == [False, False, True]


@pytest.mark.parametrize(
    ("told", "again", "corrected"), [(36, 36, []), (20, 36, ["over"]), (36, 20, ["under"])]
)
def test_windows_that_are_published_again_are_corrected_only_if_they_differ(tmp_path, told, again, corrected):
    town = Town(tmp_path)
    cell, first = town.cell, town.cell.window
    cell.rules = (edit(HEAT, duration_s=0, clear_s=30),)
    cell.evaluator = cell.replica()
    town.run(told, 20, 20)
    town.retract(first, end := cell.window, end)
    town.run(20)
    for window in range(first, end):
        cell.commit(cell.build(window, mean=again if window - first < 4 else 20))
    town.run(20, 20, 20)
    assert [each.now for each in town.listed().values() if isinstance(each, CorrectionView)] == corrected
