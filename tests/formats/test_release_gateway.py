"""A real gateway takes up a release's folder. `troubled.py` says what that holds."""

import json
import shutil
from pathlib import Path

import pytest

from tests.formats import troubled
from tests.formats.running import Running
from tests.gateway.broker import needs_mosquitto

pytestmark = [pytest.mark.live, needs_mosquitto]


@pytest.mark.parametrize("release", ["ec1130d2", "2aa65bc0"])
def test_a_released_gateways_spooled_logged_held_withheld_and_queued_readings_all_count(tmp_path, release):
    shutil.unpack_archive(Path(__file__).parent / "released" / f"{release}-troubled.tar.xz", tmp_path)
    left = json.loads((tmp_path / "expected.json").read_text())
    with Running(tmp_path, left["now_s"]) as site:
        troubled.take_up(site, left)
