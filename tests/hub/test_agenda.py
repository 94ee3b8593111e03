"""The order in which a hub reports what it owes."""

from tests.hub.world import world_of
from vicinal.hub import agenda as agendas
from vicinal.hub.agenda import Agenda, Task

CLOSED = 200_000
STEP_S = 0.1


def agenda_of(owed=()):
    agenda = Agenda(owed)
    agenda.close(CLOSED - 1)
    agenda.close(CLOSED)
    return agenda


def work(agenda, from_s, until_s, fails=lambda window: False):
    """Each task takes one step. Returns the windows that were stored, in order."""
    stored = []
    for step in range(round(from_s / STEP_S), round(until_s / STEP_S)):
        for task in list(iter(lambda: agenda.next_task(step * STEP_S), None)):  # noqa: B023
            agenda.done(task, fails(task.window), False, 0.0, (step + 1) * STEP_S)
            if not fails(task.window):
                stored.append(task.window)
    return stored


def test_a_live_window_that_the_nodes_missed_goes_before_a_long_backlog():
    agenda = agenda_of(range(120_000))
    assert not work(agenda, 0, 20, fails=lambda window: True)
    assert CLOSED in work(agenda, 20, 26)


def test_windows_that_can_never_be_stored_hold_up_no_others():
    agenda = agenda_of([*range(5), *range(CLOSED - 8, CLOSED)])
    work(agenda, 0, 2, fails=lambda window: True)
    assert sorted(work(agenda, 2, 60, fails=lambda window: window > 5)) == [*range(5)]


def test_a_cell_that_is_back_gets_all_it_is_owed_at_once_while_another_has_long_been_down():
    dead, sound, missed = ("n1", "n2", "n3"), ("n4", "n5", "n6"), range(CLOSED - 20, CLOSED + 1)
    agenda, lacking = agenda_of(range(CLOSED - 400, CLOSED)), set(missed)
    for step in range(round(40 / STEP_S)):
        now_s = step * STEP_S
        for task in list(iter(lambda: agenda.next_task(now_s), None)):  # noqa: B023
            if now_s > 30:
                lacking.discard(task.window)
            failed = {dead, sound} if task.window in lacking else {dead}
            agenda.done(task, True, False, 0.0, now_s, failed)
    assert not lacking


def test_few_tries_are_made_while_all_fail():
    agenda, tried = agenda_of(range(50)), []
    work(agenda, 0, 10, fails=lambda window: True)
    work(agenda, 10, 30, fails=lambda window: tried.append(window) is None)
    assert 10 <= len(tried) / 2 <= 20


def test_all_that_is_overdue_counts_as_backlog_but_not_a_trickle_of_late_readings():
    agenda = agenda_of()
    work(agenda, 0, 1)
    agenda.add(range(1000), 1.0)
    stored = work(agenda, 1, 3)
    assert agenda.backlog() == 0
    stored += work(agenda, 3, 10)
    assert agenda.backlog() == 1000 - len(stored) > 0


def test_a_window_is_stuck_only_while_it_keeps_failing():
    agenda = agenda_of()
    work(agenda, 0, 25, fails=lambda window: True)
    assert not agenda.stuck
    work(agenda, 25, 45, fails=lambda window: True)
    assert agenda.stuck == {CLOSED}
    work(agenda, 45, 50)
    assert not agenda.stuck and not agenda.backlog()


def test_what_a_wiped_hub_copies_is_no_backlog_and_holds_up_no_late_reading():
    agenda = agenda_of()
    agenda.add(range(100, CLOSED), 0.0, are_stored=True)
    assert len(work(agenda, 0, 10)) <= 10 / STEP_S and agenda.backlog() == 0
    agenda.add([7], 10.0)
    assert agenda.next_task(10.0 + agendas.GATHER_S) == Task(7)
    assert not agenda.is_settled(100)


def test_a_wiped_hub_takes_the_windows_that_its_twin_has_had_stored_for_copies(monkeypatch):
    world, tasks = world_of(), []
    first = world.window
    for _ in range(6):
        world.publish("d0", pm25=5, time=world.now_s)
        world.run(2)
    world.run(6)
    (hub := world.hubs["h1"]).kill(wipe=True)
    hub.start()
    done = hub.core.agenda.done
    monkeypatch.setattr(hub.core.agenda, "done", lambda task, *rest: (tasks.append(task), done(task, *rest)))
    world.run(6)
    assert [each for each in tasks if not each.is_live] == [
        Task(first + at, is_copy=True) for at in reversed(range(6))
    ]
