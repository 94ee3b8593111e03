"""The feeder on a virtual clock, against the delivery rules that replay uses."""

import numpy as np
import pytest

from tests.live.airwaves import TIMING, Airwaves
from vicinal.core.errors import InputError
from vicinal.gateway import control, datagram
from vicinal.live.field.feeder import Feeder, from_now
from vicinal.recording.delivery import Delivery
from vicinal.recording.periods import Outage
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.create import create_site
from vicinal.synth import make_city, scenarios


@pytest.mark.parametrize("seed", range(4))
def test_every_reading_and_hold_follows_the_delivery_rules(tmp_path, monkeypatch, seed):
    scenario = scenarios.build("radio", 4, 2, seed)
    city, rng = scenario.city, np.random.default_rng(seed)
    for target, names in (("gateway", city.gateway_ids), ("sensor", city.sensor_ids)) * 3:
        start_s = scenario.start_s + 5 * int(rng.integers(16))
        end_s = start_s + 5 * int(rng.integers(1, 8))
        scenario.outages.append(Outage(target, str(rng.choice(names)), start_s, end_s, rng.random() < 0.6))
    site = create_site(tmp_path / "site", city)
    ports = [GatewayFile.load(site.path, name).udp_port for name in city.gateway_ids]
    air = Airwaves(monkeypatch, site)
    feeder = Feeder(site.path, city, site.gateway_data_dir)
    shift_s, frames, outages = from_now(feeder, scenario)
    frames = list(frames)
    fed = feeder.play(frames, outages)

    assert scenario.start_s + shift_s == 1_800_000_010
    assert (fed.datagrams, fed.overdue) == (len(air.sent), 0)
    truth = np.hstack([frame.truth for frame in frames])
    first_s = np.full(truth.shape, np.inf)
    for sent_s, data, (_, port) in air.sent:
        message = datagram.decode(data)
        for name, values in zip(message.sensors, message.values, strict=True):
            sensor, heard = city.sensor_index[name], np.flatnonzero(~np.isnan(values))
            slots = int(message.time_s) - 1_800_000_010 + heard
            assert port == ports[city.gateway[sensor]]
            assert (values[heard] == truth[sensor, slots]).all()
            first_s[sensor, slots] = np.minimum(first_s[sensor, slots], sent_s)
    delivery = Delivery(city, outages, TIMING)
    due_s = np.hstack([delivery.reach_s(frame) for frame in frames])
    assert ((due_s <= first_s) & (first_s <= due_s + 0.6)).all()
    for frame in frames:
        close_s = TIMING.close_s(frame.window)
        silent = {g for i, g in enumerate(city.gateway_ids) if delivery.arrival_s(i, close_s) > close_s}
        assert air.held[frame.window] >= silent
        down = {o.id for o in outages if o.start_s < close_s <= o.end_s}
        assert air.held[frame.window] <= down
    assert not any(control.is_held(site.gateway_data_dir(name)) for name in city.gateway_ids)


def test_a_recording_of_other_sensors_is_refused(tmp_path):
    site = create_site(tmp_path / "site", make_city(4, 0))
    with pytest.raises(InputError, match="is not on gateway"):
        Feeder(site.path, make_city(4, 1), site.gateway_data_dir)
