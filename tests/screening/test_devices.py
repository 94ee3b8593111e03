"""Devices on hubs share no wiring, so the screen takes each by itself."""

import numpy as np
import pytest

from tests.hub.world import report_of
from tests.screening.town import Town
from vicinal.alerts.state import Level, decode
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kind
from vicinal.core.reports.report import decode_report
from vicinal.core.sensors.city import City
from vicinal.core.sensors.grouping import grouped
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.replay.gateways import sent_reports
from vicinal.replay.run import Replay
from vicinal.results.capture import due_shares
from vicinal.screening.screen import Screen
from vicinal.synth.country import Country, Network


def odd_among(layout, raised):
    """The sensors that are found odd, if these read 130 more than the others."""
    values = (12 + np.random.default_rng(0).normal(size=len(layout.city)) + 130 * raised).astype(np.float32)
    none = np.zeros(len(values), bool)
    standing = Screen(layout).judge(1000, values, none, none, ~none)
    return standing.sensor[standing.strikes > 0]


def nearest(city, spot, count):
    dust = np.flatnonzero(city.kind == Kind.PM25)
    order = np.argsort(np.hypot(*(city.xy_m[dust] - city.xy_m[dust[spot]]).T), kind="stable")
    return np.isin(np.arange(len(city)), dust[order[:count]])


@pytest.mark.parametrize("devices", [1, 21, 50])
def test_a_town_in_smoke_is_believed_and_one_device_is_not(devices):
    city = Country(Network(3000, hubs=True), minutes=5).city
    layout, odd = Layout(city, len(city)), 0
    for spot in range(20):
        odd += 2 * len(odd_among(layout, nearest(city, spot, devices))) > devices
    assert odd == (20 if devices == 1 else 0)


def test_devices_far_away_do_not_make_two_faulty_gateways_seem_a_wide_patch():
    poles, devices = Town(side=10).layout.city, Country(Network(3000, hubs=True), minutes=5).city
    devices = devices.take(np.flatnonzero(devices.kind == Kind.PM25))
    both = City.from_columns(
        [*poles.sensor_ids, *devices.sensor_ids],
        [*(poles.gateway_ids[at] for at in poles.gateway), *[""] * len(devices)],
        ["d"] * (len(poles) + len(devices)),
        *(
            np.concatenate([getattr(each, name) for each in (poles, devices)])
            for name in ("kind", "lat", "lon")
        ),
    )
    city = grouped(both)
    faulty = np.isin(city.gateway, [city.gateway_index[name] for name in ("g044", "g045")])
    assert set(odd_among(Layout(city, len(city)), faulty)) == set(np.flatnonzero(faulty))


class Smoky(Country):
    """From its sixth minute, smoke lies on the 21 devices nearest to one of a district of few more."""

    def values(self, devices, time_s):
        read = super().values(devices, time_s)
        read[1] += 130 * (self.in_smoke[devices] & (time_s >= self.start_s + 360))
        return read


def test_smoke_that_reaches_slow_devices_one_by_one_leaves_no_suspects_and_raises_an_alert():
    country = Smoky(Network(600, hubs=True, never_heard=0, offline=0), minutes=40, seed=1)
    city, timing = country.city, Timing(60, 60)
    sizes = np.bincount(city.district[:600])
    district = int(np.argmin(np.where(sizes >= 21, sizes, 999)))
    own = np.flatnonzero(city.district[:600] == district)
    middle = own[np.argmin(np.hypot(*(city.xy_m[own] - np.median(city.xy_m[own], axis=0)).T))]
    country.in_smoke = (smoky := nearest(city, middle, 21))[600:]
    *_, last = (replay := Replay(country, timing))
    assert not smoky[last.block.summary.suspects.row].any()
    levels = {each.key: each.level for each in decode(last.block.summary.alerts).tracks}
    assert levels["smoke", city.district_ids[district]] == Level.ALERT
    on_time = due_shares(replay.layouts[0], last.block.summary)
    assert len(on_time) > len(city.district_ids) and set(on_time.values()) == {1.0}


def test_the_share_on_time_falls_by_the_devices_that_are_overdue():
    country = Country(Network(600, hubs=True, never_heard=0.2, offline=0), minutes=12, seed=1)
    *_, last = (replay := Replay(country, Timing(60, 60), rules=()))
    on_time, city = due_shares(replay.layouts[0], last.block.summary), country.city
    heard = np.bincount(city.district[:600], ~country.never_heard) / np.bincount(city.district[:600])
    wanted = [heard[city.district_index[name]] for name, _ in on_time]
    assert list(on_time.values()) == pytest.approx(wanted) and min(wanted) < 0.8


def test_a_replay_gives_part_filled_devices_the_errors_that_a_hub_would():
    source = Country(Network(200, periods_s=(60,), hubs=True), minutes=5)
    timing, roster = Timing(300, 30), source.city.roster(0)
    [(frame, sent)] = sent_reports(source, timing, DEFAULT_KINDS, [0])
    heard = np.where(frame.dropped, np.nan, frame.truth)[source.city.members[0]]
    theirs, ours = (decode_report(each) for each in (report_of(roster, timing, heard), sent[0].body))
    assert ours.covariance and (ours.counts, ours.means, ours.covariance) == (
        theirs.counts,
        theirs.means,
        theirs.covariance,
    )
