"""The commands that `vicinal feed` prints, and when they may be run."""

from contextlib import nullcontext
from datetime import UTC, datetime
from itertools import count
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

from tests.live.airwaves import Airwaves
from tests.recording.folders import START_S, write
from vicinal.cli.commands import feed
from vicinal.core.errors import InputError
from vicinal.core.timing import Timing
from vicinal.recording.sensors import read_sensors
from vicinal.recording.tables.times import parse_time_s
from vicinal.site.provisioning.create import create_site

SAMPLES = np.zeros(1, np.uint32)
LIST = """sensor_id,gateway_id,district_id,kind,lat,lon,reading_period_s,reading_type
a,g,d,pm25,50,5,,
b,g,d,pm25,50,5,{}
"""


def test_the_export_begins_with_the_window_that_holds_the_first_reading(tmp_path, monkeypatch, capsys):
    write(tmp_path, readings=f"time,sensor_id,value\n{START_S + 3},b,20\n")
    feeder = SimpleNamespace(
        timing=Timing(), traits=SAMPLES, play=lambda *_: SimpleNamespace(datagrams=0, overdue=0, refusals=[])
    )
    monkeypatch.setattr("vicinal.live.field.feeder.Feeder", lambda *_: feeder)
    monkeypatch.setattr("vicinal.live.signals.interrupt_on_termination", lambda: None)
    feed.command(tmp_path, tmp_path)
    words = capsys.readouterr().out.split()
    assert parse_time_s(words[words.index("--from") + 1]) == START_S + int(words[words.index("--shift") + 1])


@pytest.mark.parametrize("target", ["gateway,g", "sensor,b"])
@pytest.mark.parametrize("comes", [True, False])
def test_it_returns_only_once_the_late_data_is_published(tmp_path, monkeypatch, capsys, target, comes):
    write(
        tmp_path,
        sensors="sensor_id,gateway_id,district_id,kind,lat,lon\nb,g,d,pm25,50,5\n",
        readings="time,sensor_id,value\n" + "".join(f"{START_S + at},b,20\n" for at in range(10)),
        outages=f"target,id,start,end,late\n{target},{START_S + 5},{START_S + 100},yes\n",
    )
    shares, starts = [0.0, 0.5, 1.0 if comes else 0.9], []

    def history():
        row = {"id": "b", "kind": "pm25", "observed": shares.pop(0) if shares else 0.9}
        return pa.Table.from_pylist([row | {"window_start": datetime.fromtimestamp(starts[0], UTC)}])

    client = SimpleNamespace(
        history_pages=lambda *_, **__: [history()], window=lambda start, **_: starts.append(start)
    )
    fed = SimpleNamespace(datagrams=0, overdue=0, refusals=[])
    feeder = SimpleNamespace(timing=Timing(), traits=SAMPLES, play=lambda frames, _: list(frames) and fed)
    monkeypatch.setattr("vicinal.live.field.feeder.Feeder", lambda *_: feeder)
    monkeypatch.setattr("vicinal.live.signals.interrupt_on_termination", lambda: None)
    monkeypatch.setattr("vicinal.client.client.Client.for_site", lambda _: nullcontext(client))
    clock = SimpleNamespace(monotonic=count().__next__, sleep=lambda _: None)
    monkeypatch.setattr("vicinal.live.field.arrivals.time", clock)
    feed.command(tmp_path, tmp_path)
    assert not shares
    assert ("not published yet" in capsys.readouterr().out) != comes


def play_a_mean(folder, monkeypatch, in_site, in_recording):
    """The recording has a sample, and the mean of the minute that starts with it. Returns what is sent."""
    write(folder, sensors=LIST.format(in_site))
    site = create_site(folder / "site", read_sensors(folder / "sensors.csv"))
    readings = "time,sensor_id,value\n2025-06-16T09:00Z,a,20\n2025-06-16T09:00Z,b,30\n"
    write(folder, sensors=LIST.format(in_recording), readings=readings)
    air = Airwaves(monkeypatch, site)
    monkeypatch.setattr("vicinal.live.signals.interrupt_on_termination", lambda: None)
    monkeypatch.setattr("vicinal.live.field.arrivals.Arrivals.wait", lambda *_: True)
    feed.command(site.path, folder)
    return air.sent


@pytest.mark.parametrize("in_recording", ["60,mean_start", ","])
def test_a_mean_is_sent_as_its_period_ends_even_if_only_the_site_states_it(
    tmp_path, monkeypatch, in_recording
):
    (sample_s, *_), (mean_s, *_) = play_a_mean(tmp_path, monkeypatch, "60,mean_start", in_recording)
    assert mean_s - sample_s == pytest.approx(59, abs=0.1)


def test_means_are_not_played_to_a_site_that_would_take_them_for_samples(tmp_path, monkeypatch):
    with pytest.raises(InputError, match="means of 60 s from 'b', which the site's list did not state"):
        play_a_mean(tmp_path, monkeypatch, ",", "60,mean_start")
