"""A site of release 0.1.0 takes an edit, and its history reads as before."""

import json
import shutil

import numpy as np
import pytest

from tests.formats.resuming import FIXTURE, check_late_readings_count, check_results, resume
from tests.formats.running import NODES, Running, until
from vicinal.recording.sensors import write_sensors
from vicinal.site import alerts_file
from vicinal.site.site import Site

pytestmark = pytest.mark.live


def test_its_history_and_rules_outlast_an_edit_that_moves_every_row(tmp_path):
    shutil.unpack_archive(FIXTURE, tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    with Running(tmp_path, expected["now_s"]) as site:
        rules, city = alerts_file.load(site.site).rules_in_force, Site.open(site.site).newest.city
        write_sensors(city.take(np.arange(len(city))[:0:-1]), tmp_path / "list.csv")
        site.start(*NODES)
        check_late_readings_count(site, expected["waiting"])
        (site.site / "alerts.toml").unlink()
        printed = site.run("apply", "--sensors", tmp_path / "list.csv", "--in-seconds", 10)
        assert "Sensors retired: 1" in printed and "This is an edit" in printed and "Rules" not in printed
        newest = Site.open(site.site).newest
        assert newest.signed_settings.rules == rules
        until(lambda: site.now_s() > newest.timing.close_s(newest.first_window), "the edit to begin")

        resume(site, expected["held"])
        check_late_readings_count(site, expected["spooled"])
        check_results(site, expected, "before", "after")
