"""The national network: what it is made of, and that its recording is the same thing."""

import numpy as np
import pytest
from typer.testing import CliRunner

from vicinal.cli import main
from vicinal.core.errors import InputError
from vicinal.core.timing import Timing
from vicinal.recording.folder import Recording
from vicinal.recording.positions import misplaced
from vicinal.recording.writer import write_batches
from vicinal.synth.country import Country, Network


def synth(*arguments):
    return CliRunner().invoke(main.build(["synth"]), ["synth", *map(str, arguments)], catch_exceptions=False)


def assert_same(country, recording, timing):
    assert recording.city.sensor_ids == country.city.sensor_ids
    assert (recording.city.traits == country.city.traits).all()
    assert recording.outages == country.outages
    for ours, theirs in zip(country.windows(timing), recording.windows(timing), strict=True):
        np.testing.assert_array_equal(ours.truth, theirs.truth)
        np.testing.assert_array_equal(ours.dropped, theirs.dropped)


@pytest.mark.parametrize("size", [("--devices", 200), ("--gateways", 8)])
def test_the_command_writes_the_country(tmp_path, size):
    assert synth("national", tmp_path, *size, "--minutes", 10, "--seed", 3).exit_code == 0
    assert_same(Country(Network(200), 10, 3), Recording.open(tmp_path), Timing(60, 60))


@pytest.mark.parametrize("window_s", [10, 300])
def test_means_and_a_power_cut_are_written_as_they_are_replayed(tmp_path, window_s):
    country = Country(Network(200, means=0.2, cut_off=0.1), 15, 1)
    write_batches(country, country.batches(), tmp_path)
    assert len(country.outages) == 20
    assert_same(country, Recording.open(tmp_path), Timing(window_s, window_s))


def test_a_city_is_not_sized_in_devices(tmp_path):
    with pytest.raises(InputError, match="--gateways"):
        synth("calm", tmp_path, "--devices", 100)


@pytest.mark.parametrize("devices", [10, 300, 50_000])
def test_no_device_would_be_refused_as_misplaced(devices):
    assert not list(misplaced(Country(Network(devices), seed=devices).city))


def test_any_stretch_of_time_can_be_drawn_on_its_own():
    country = Country(Network(300))
    start_s = country.start_s
    whole, lost = country.sent(start_s, start_s + 900)
    parts = [country.sent(at_s, at_s + 45) for at_s in range(start_s, start_s + 900, 45)]
    for column, pieces in zip(
        [*whole, lost], zip(*([*rows, gone] for rows, gone in parts), strict=True), strict=True
    ):
        np.testing.assert_array_equal(column, np.concatenate(pieces))


def test_devices_keep_their_own_pace_and_some_are_never_heard():
    country = Country(Network(2000, never_heard=0.1))
    rows, lost = country.sent(country.start_s, country.end_s)
    taken, heard = (np.bincount(rows.sensor, each, 4000) for each in (None, ~lost))
    assert np.abs(taken - 3600 / country.city.period_s).max() < 1
    assert len(np.unique(rows.time_us // 1_000_000 % 60)) == 60
    assert not heard[:2000][country.never_heard].any()
    assert 0.12 < lost.mean() < 0.16
