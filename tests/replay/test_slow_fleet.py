"""Devices that are far slower than the window, through the gateways and the default rules."""

import numpy as np

from tests.replay.recordings import TIMING, Memory
from tests.screening.town import Town
from vicinal.alerts.state import Level, decode
from vicinal.core.quantities.kinds import Kind
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import DEFAULT_RULES
from vicinal.core.timing import Timing
from vicinal.replay.run import Replay
from vicinal.synth.country import Country, Network


def test_a_fleet_that_sends_every_five_minutes_is_never_dark_and_its_smoke_opens_an_alert():
    town, seconds = Town(side=4, each=4), np.arange(1080)
    sends = (seconds + town.rng.integers(300, size=(64, 1))) % 300 == 0
    air = town.air()[:, None] + 100 * (seconds >= 660)
    source = Memory(town.layout.city, np.where(sends, air, np.nan).astype(np.float32), [])
    summaries = [each.block.summary for each in Replay(source, TIMING, rules=DEFAULT_RULES)]
    levels = [{t.key: t.level for t in decode(each.alerts).tracks if t.alert} for each in summaries]
    assert not any(len(each.silent_gateways) for each in summaries[30:])
    assert not any(levels[30:66])
    assert levels[-1] == {("smoke", "d0"): Level.ALERT, ("smoke", "d1"): Level.ALERT}


def test_a_district_whose_only_sensor_was_never_heard_has_room_for_the_whole_source():
    country = Country(Network(1000, never_heard=0.15), minutes=15, seed=2)
    *_, last = Replay(country, Timing(300, 300))
    layout, city = Layout(country.city, len(country.city), Timing(300, 300)), country.city
    heard = np.bincount(city.district, np.tile(~country.never_heard, 2))
    rows = np.flatnonzero((heard[layout.total_district] == 0) & (layout.total_channel == Kind.PM25))
    districts = last.block.summary.districts
    assert len(rows) and not districts.reason[rows].any()
    assert (districts.offsets[rows, 1] * layout.total_size[rows, None] >= 300).all()
