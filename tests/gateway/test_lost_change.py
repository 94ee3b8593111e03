"""A gateway that went by a change which the site has lost takes the site's terms, and strands no reading."""

import asyncio
import shutil
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.gateway.closing import uncounted
from tests.gateway.editing import DUST, TIMING, WITHOUT_DUST, Edited, term
from tests.gateway.pole import ROSTER, START
from tests.gateway.street import make_file
from vicinal.core.reports.report import Assignment, Outcome, Receipt, decode_report
from vicinal.core.sensors.schedule import Schedule
from vicinal.gateway.config import FORMAT, Kept

KEPT, LOST = term(-START, roster=WITHOUT_DUST), term(10)


class Forked(Edited):
    def answer(self, plan, made_s, *terms, forked=False):
        schedule = Schedule(plan, terms) if terms else None
        receipt = Receipt(self.true_s, [], plan=plan, schedule=schedule, plan_made_s=made_s, forked=forked)
        self.core.outbox.settle([], receipt)
        self.service._follow_receipt(self.core)
        self.file = self.core.file
        asyncio.run(self.service._save_terms(self.core))

    def _deliver(self):
        due = self.core.outbox.due(64, time.time(), set())
        unknown = [each for each in due if decode_report(each.report).roster == ROSTER.digest()]
        self.core.spool.settle([(each, Outcome.REFUSED) for each in unknown], self.true_s)
        super()._deliver()

    def follow_changes(self):
        self.service._uplink = SimpleNamespace(wake=lambda: None)
        asyncio.run(self.service._follow_changes(self.core))

    def salvage(self):
        assert asyncio.run(self.service._salvage(self.core))


@pytest.fixture
def pole(tmp_path, monkeypatch):
    pole = Forked(tmp_path, monkeypatch, TIMING)
    pole.prove()
    pole.answer(3, 100.0, KEPT, LOST)
    return pole


def read_until(pole, until_s, sensors):
    while (at_s := round(pole.true_s - START)) < until_s:
        pole.post([(sensor, START + at_s, at_s) for sensor in sensors])
        pole.run(5, online=False)


@pytest.mark.parametrize("plan", [2, 3, 4])
@pytest.mark.parametrize("at_once", [True, False])
def test_it_takes_the_sites_terms_whatever_their_number(pole, plan, at_once):
    pole.answer(plan, 200.0, *[KEPT] * at_once, forked=True)
    assert (pole.core.outbox.newest, pole.core.outbox.newest_made_s) == (plan, 200.0)
    pole.start()
    if not at_once:
        assert pole.core.outbox.named_schedule == 0
        pole.answer(plan, 200.0, KEPT)
    assert pole.file.terms == (KEPT,)


def test_a_bundle_of_the_lost_change_gives_way_too():
    file = replace(make_file(ROSTER, TIMING), plan=3)
    kept = Kept(FORMAT, file.site).disowning(file)
    assert (kept.over(file).plan, kept.over(file).terms) == (1, file.terms)
    kept = kept.assigned(Assignment(2, 0, WITHOUT_DUST, (("n9", "host", 1),)), kept.over(file))
    kept = kept.scheduled(Schedule(2, (KEPT,)), kept.over(file)).remembering(file)
    assert [link.name for link in kept.over(file).links] == ["n9"]
    assert [each.roster.sensors for each in kept.over(file).terms] == [WITHOUT_DUST.sensors]
    assert kept.over(replace(file, plan=4)).roster == ROSTER


@pytest.mark.parametrize("fault", ["none", "restart", "twice"])
def test_each_reading_under_the_lost_list_counts_or_is_kept_by_name(pole, fault, monkeypatch):
    pole.run(10, online=False)
    read_until(pole, 35, ["s000", DUST])
    pole.answer(4, 200.0, KEPT, forked=True)
    read_until(pole, 50, ["s000"])
    pole.run(20)
    if fault == "twice":
        monkeypatch.setattr(pole.core.spool, "drop_refiled", lambda _: None)
        pole.salvage()
    if fault != "none":
        pole.tidy(), pole.tidy(), pole.start(), pole.prove(), pole.run(1)
    pole.salvage()
    pole.run(20)
    assert [pole.result("s000", START + at) for at in (10, 20, 30)] == [(2, 12.5), (2, 22.5), (2, 32.5)]
    assert uncounted(pole) == [(DUST, START + at, at) for at in range(10, 35, 5)]
    assert not pole.core.spool.refused()
    pole.post([("s000", START + 17, 20), ("s000", START + 37, 40)])
    pole.run(20)
    assert [pole.result("s000", START + at)[1] for at in (10, 30)] == [15, 35]


def test_a_report_counts_though_its_readings_have_left_the_disk(pole):
    pole.run(10, online=False)
    read_until(pole, 20, ROSTER.sensors)
    pole.run(30, online=False), pole.tidy(), pole.tidy()
    shutil.rmtree(pole.folder / "spool" / "recent")
    pole.answer(4, 200.0, KEPT, forked=True)
    pole.start(), pole.prove(), pole.run(1)
    pole.salvage()
    pole.run(1)
    assert pole.result("s000", START + 10) == (2, 12.5) and (DUST, START + 10, 12.5) in uncounted(pole)


def test_readings_are_kept_by_name_though_a_later_change_has_the_same_sensors(pole):
    pole.run(10, online=False)
    read_until(pole, 50, [DUST])
    pole.answer(5, 200.0, forked=True)
    pole.follow_changes()
    pole.answer(5, 200.0, KEPT, term(30))
    pole.start()
    pole.follow_changes()
    assert uncounted(pole) == [(DUST, START + at, at) for at in range(10, 30, 5)]
    assert not pole.service._kept.disowned


def test_a_gateway_that_only_the_lost_change_had_keeps_its_readings_by_name(pole):
    pole.run(10, online=False)
    read_until(pole, 30, ["s000"])
    pole.answer(5, 200.0, term(60), forked=True)
    pole.service._given = replace(pole.service._given, added_window=TIMING.window_at(START + 60))
    pole.service._take_terms(pole.core)
    pole.run(10)
    pole.follow_changes()
    assert uncounted(pole) == [("s000", START + at, at) for at in range(10, 30, 5)]
    assert not pole.core.spool.refused()
