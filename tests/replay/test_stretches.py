"""A long recording that is loaded on several cores differs from one core's only in its estimates."""

import subprocess
import sys
import time

import numpy as np
import psutil
import pytest

from vicinal.core.bounds.estimates import Reason
from vicinal.core.timing import Timing
from vicinal.recording.folder import Recording
from vicinal.recording.writer import write_recording
from vicinal.replay import past, stretches
from vicinal.results import codec
from vicinal.results.block import View
from vicinal.site.provisioning.create import create_site
from vicinal.synth.scenarios import build

STRETCH, TIMING = 5, Timing()


@pytest.fixture(autouse=True)
def short_stretches(monkeypatch):
    monkeypatch.setattr(stretches, "STRETCH", STRETCH)
    monkeypatch.setattr(past, "LONG", STRETCH)


def recorded(folder, late, minutes):
    """Two cells with faulty sensors, and a gateway and a sensor that are out for several stretches."""
    source = build("faulty", 8, minutes, 0)
    write_recording(source, source.windows(TIMING), TIMING, folder / "past")
    city, period = source.city, f"{source.start_s + 20 * minutes + 5},{source.end_s - 15},{late}"
    (folder / "past" / "outages.csv").write_text(
        f"target,id,start,end,late\ngateway,{city.gateway_ids[3]},{period}\nsensor,{city.sensor_ids[0]},{period}"
    )
    recording = Recording.open(folder / "past")
    return create_site(folder / "site", recording.city, sensors_max=250), recording


def loaded(site, recording, cores):
    values = list(past.Past(site, recording, past.Past.windows_of(site, recording), cores))
    return sorted(values, key=lambda each: each[0])


def test_stretches_keep_readings_suspects_and_an_outage_that_began_before_them(tmp_path):
    site, recording = recorded(tmp_path, late="false", minutes=3)
    one, two = loaded(site, recording, 1), loaded(site, recording, 2)
    assert loaded(site, recording, 3) == two != one
    first, suspects, ratios = one[0][1].window, 0, []
    for (cell, theirs), (same_cell, ours) in zip(one, two, strict=True):
        assert (cell, theirs.window, theirs.serial) == (same_cell, ours.window, ours.serial)
        if ours.window < first + 2 * STRETCH:
            assert ours == theirs
            continue
        old, new = (codec.decode(each.summary, each.detail) for each in (theirs, ours))
        heard = old.sensors.count > 0
        for name in "count", "suspect", "reason":
            np.testing.assert_array_equal(getattr(new.sensors, name), getattr(old.sensors, name))
        for name in "mean", "sd":
            np.testing.assert_array_equal(
                getattr(new.sensors, name)[heard], getattr(old.sensors, name)[heard]
            )
        np.testing.assert_equal(vars(new.standing), vars(old.standing))
        suspects += old.sensors.suspect.sum()
        before, after = old.view(View.SCREENED), new.view(View.SCREENED)
        estimated = ~heard & (before.reason == Reason.KNOWN)
        ratios += list(np.abs(after.mean - before.mean)[estimated] / before.sd[estimated])
    assert len(site.newest.cells) > 1 and suspects and len(ratios) > 100
    assert np.median(ratios) < 0.5


def test_a_recording_with_late_readings_is_built_as_on_one_core(tmp_path):
    site, recording = recorded(tmp_path, late="true", minutes=1)
    values = loaded(site, recording, 2)
    assert values == loaded(site, recording, 1) and any(value.serial > 1 for _, value in values)


KILLED = """
import sys, time
from vicinal.replay import past, shares, stretches
from vicinal.recording.folder import Recording
from vicinal.site.site import Site
past.LONG = stretches.STRETCH = shares.BATCH = 1
site, recording = Site.open(sys.argv[1] + "/site"), Recording.open(sys.argv[1] + "/past")
for count, _ in enumerate(past.Past(site, recording, past.Past.windows_of(site, recording), 2)):
    if count == 2:
        print(flush=True)
        time.sleep(600)
"""


def test_a_killed_load_leaves_no_process(tmp_path):
    recorded(tmp_path, late="false", minutes=3)
    with subprocess.Popen([sys.executable, "-c", KILLED, tmp_path], stdout=subprocess.PIPE) as load:
        load.stdout.readline()
        children = list(filter(is_alive, psutil.Process(load.pid).children()))
        load.kill()
    assert len(children) >= 4  # Two that file, one that builds, and the tracker of `multiprocessing`.
    until_s = time.monotonic() + 60
    while any(map(is_alive, children)):
        assert time.monotonic() < until_s
        time.sleep(0.1)


def is_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
