"""Times in requests have one reading, and answers keep to their standards."""

from zoneinfo import ZoneInfo

import pyarrow.parquet as pq
import pytest

from tests.api.rig import START_S, Rig, W
from tests.site.cities import vicinal
from vicinal.core.errors import InputError
from vicinal.schema.text import time_s

DUBLIN = ZoneInfo("Europe/Dublin")


@pytest.mark.parametrize(
    "text",
    ["2027", "202701", "270107", "20270107", "07012027", "2099010710", "202701071030", "20270107103000"],
)
@pytest.mark.parametrize("form", ["{}", "{}.0", " {}"])
def test_a_date_that_is_run_together_is_not_taken_for_unix_time(text, form):
    with pytest.raises(InputError, match="run together"):
        time_s(form.format(text), "from", DUBLIN)


@pytest.mark.parametrize("value", [0, 1701010000, 1701010000_000, 2**31 - 1, 4102444800, 32_000_000_000])
def test_unix_time_is_still_taken(value):
    assert time_s(str(value)) in (value, value / 1000)


@pytest.mark.parametrize("text", ["2026-10-25T01:30", "2026-03-29T01:30"])
def test_a_local_time_that_the_clocks_repeat_or_skip_is_refused(text):
    with pytest.raises(InputError, match="repeated or skipped"):
        time_s(text, "from", DUBLIN)
    assert time_s(f"{text}+01:00", "from", DUBLIN) == time_s(f"{text}Z") - 3600


def test_a_day_whose_midnight_is_skipped_begins_at_the_jump_and_24_ends_a_day():
    assert time_s("2026-09-06", "from", ZoneInfo("America/Santiago")) == time_s("2026-09-06T04:00Z")
    assert time_s("2026-12-31T24:00:00Z") == time_s("2027-01-01T00:00:00Z")


def test_the_required_parameters_of_each_read_are_enough(tmp_path):
    given = {"id": "s9", "cell": "p1-c1", "start": START_S, "from": START_S, "to": START_S + 10}
    with Rig(tmp_path / "site") as rig:
        rig.publish(W)
        for path, methods in rig.get("/openapi.json")["paths"].items():
            required = [each for each in methods.get("get", {}).get("parameters", []) if each.get("required")]
            if "get" in methods and path != "/v1/changes" and all(each["name"] in given for each in required):
                query = "&".join(f"{p['name']}={given[p['name']]}" for p in required if p["in"] == "query")
                assert rig.raw(f"{path.format(**given)}?{query}")[0] != 400, path


def test_parquet_has_only_encodings_that_every_reader_knows(tmp_path):
    with Rig(tmp_path / "site") as rig:
        rig.publish(W)
        vicinal("export", rig.site.path, "--out", tmp_path / "out.parquet")
    group = pq.read_metadata(tmp_path / "out.parquet").row_group(0)
    used = {encoding for at in range(group.num_columns) for encoding in group.column(at).encodings}
    assert used <= {"PLAIN", "RLE", "RLE_DICTIONARY"}
