"""Alerts on a synthetic town, through the real gateway code, estimator and publisher."""

from dataclasses import replace

import numpy as np

from tests.alerts.town import Cell, open_alerts
from vicinal.alerts.state import Correction, Verdict, decode
from vicinal.core.quantities.kinds import Kind
from vicinal.core.settings.rules import Rule
from vicinal.core.timing import Timing
from vicinal.recording.periods import Outage
from vicinal.replay.run import Replay
from vicinal.synth.scenarios import build
from vicinal.synth.weather import Fault, Release
from vicinal.synth.world import World

SMOKE = Rule("smoke", "pm25", 35.5, average_s=60, duration_s=30, clear_s=60, warn=False)
CALM = build("calm", gateways=4, minutes=15, seed=3)
CITY, START_S = CALM.city, CALM.start_s
DISTRICT = CITY.district_ids[0]
KEY = ("smoke", DISTRICT)
PM25 = np.flatnonzero((CITY.kind == Kind.PM25) & (CITY.district == 0))


def fire(start_s, end_s, peak=300, width_m=5000):
    return Release(
        Kind.PM25,
        complex(*CALM.world.xy_m[PM25[0]]),
        START_S + start_s,
        START_S + end_s,
        peak,
        width_m,
        rise_s=20,
    )


def all_dark(start_s, end_s, late):
    return [Outage("gateway", name, START_S + start_s, START_S + end_s, late) for name in CITY.gateway_ids]


def published(outages=(), **world):
    """The first version of each window, with alerts that could read every stored version."""
    scenario = replace(CALM, world=World(CITY, 3, **world), outages=list(outages))
    replay, blocks = Replay(scenario, Timing(), rules=[SMOKE]), []
    cell = Cell([SMOKE], replay.layouts[0])
    replay.publishers[0].alerts = cell.evaluator
    for each in replay:
        cell.commit(each.block.summary)
        blocks += [each.block] if each.frame else []
    return blocks


def states(blocks):
    return [decode(block.summary.alerts) for block in blocks]


def test_a_blocked_sensor_raises_no_alert_but_a_real_plume_does():
    blocked = Fault(int(PM25[0]), START_S + 200, CALM.end_s, stuck_at=999.9)
    blocks = published(faults=[blocked], sources=[fire(700, 2000)])
    stuck = blocks[21:60]
    assert all(block.sensors.suspect[PM25[0]] for block in stuck)
    assert all(block.summary.districts.mean[Kind.PM25] > SMOKE.threshold for block in stuck)
    assert {track.rule for state in states(blocks[:60]) for track in state.tracks} == {"suspect:pm25"}
    assert KEY in open_alerts(states(blocks)[80])


def test_a_plume_that_only_a_few_sensors_see_still_fires():
    blocks = published(sources=[fire(400, 2000, peak=1500, width_m=40)])
    lifted = blocks[-1].sensors.mean[PM25] > SMOKE.threshold
    assert 3 <= lifted.sum() <= len(PM25) / 2
    assert blocks[-1].summary.districts.mean[Kind.PM25] > SMOKE.threshold
    assert KEY in open_alerts(states(blocks)[-1])


def test_a_district_that_goes_dark_in_an_alert_gets_no_all_clear_and_no_second_firing():
    run = states(published(all_dark(400, 700, late=False), sources=[fire(100, 2000)]))
    assert {open_alerts(state)[KEY].id for state in run[39:]} == {open_alerts(run[39])[KEY].id}
    assert all(open_alerts(state)[KEY].lacking_data for state in run[42:70])
    assert ("dark", DISTRICT) in open_alerts(run[60])
    assert not open_alerts(run[-1])[KEY].lacking_data
    assert {link.record.rule for state in run for link in state.records} == {"dark"}


def test_smoke_that_came_and_went_in_the_dark_is_announced_when_its_data_arrives():
    run = states(published(all_dark(300, 700, late=True), sources=[fire(400, 500)]))
    assert not any(KEY in open_alerts(state) for state in run)
    records = [link.record for state in run for link in state.records if link.record.district == DISTRICT]
    [over] = [each for each in records if isinstance(each, Correction) and each.now == Verdict.OVER]
    assert over.first * 10 - START_S < 450 < over.last * 10 - START_S
