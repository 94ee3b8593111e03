"""Two operators, with a copy of the folder each, edit a running site through the command line."""

import shutil
import time

import pytest

from tests.formats.running import NODES, Running
from tests.site.cities import vicinal

pytestmark = pytest.mark.live
HEADINGS = "sensor_id,gateway_id,district_id,kind,lat,lon,gain,calibrated_from,street\n"
FIRST = HEADINGS + "".join(f"s{at},g,town,pm25,50,4.000{at},,,High Street\n" for at in range(4))
THEIRS = FIRST + "new,g,town,pm25,50,4.0005,1.125,2026-01-01T00:00:00Z,Low Road\n"
OWN = "own,g,town,pm25,50,4.0006\n"


def test_an_older_list_is_refused_and_the_exported_one_is_taken(tmp_path):
    first, second, listed = tmp_path / "site", tmp_path / "second", tmp_path / "list.csv"
    listed.write_text(FIRST)
    vicinal("init", first, "--sensors", listed, "--labels", "street", "--window", 1)
    assert "No node answered" in vicinal("sensors", first, "--out", tmp_path / "early.csv")
    with Running(tmp_path, time.time()) as site:
        shutil.copytree(first, second)
        site.start(*NODES)
        for node in NODES:
            site.get("/readyz", node)
        listed.write_text(THEIRS)
        site.run("apply", "--sensors", listed)

        listed.write_text(FIRST + OWN)
        assert "other changes to 1 (new)" in vicinal("apply", second, "--sensors", listed, code=2)
        assert "5 sensors of edit 2" in vicinal("sensors", second, "--out", listed)
        assert "Nothing to change" in vicinal("apply", second, "--sensors", listed, "--dry-run")
        listed.write_text(listed.read_text().replace("4.0005", "4.0007") + OWN)
        said = vicinal("apply", second, "--sensors", listed)
        assert "added: 1 (own)" in said and "moved: 1 (new)" in said and "Gains" not in said

        listed.write_text(THEIRS)
        assert "to 2 (new, own)" in vicinal("apply", first, "--sensors", listed, code=2)
        assert "Sensors retired: 1 (own)" in site.run("apply", "--sensors", listed, "--overrule")
        listed.write_text(FIRST)
        assert "Sensors retired: 1 (new)" in site.run("apply", "--sensors", listed)

        listed.write_text("sensor_id,action,gain\ns0,retire\ns1,,2\ns2,,none\n")
        said = vicinal("apply", second, "--changes", listed, code=1)
        assert "row 3 (s1): changed: calibration" in said and "1 retired, 1 changed, 1 refused" in said
        assert "3 sensors of edit 6" in vicinal("sensors", first, "--out", listed)
