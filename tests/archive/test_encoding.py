import sys

import numpy as np
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from tests.archive.past import Past, value_at
from vicinal.archive import span as spans
from vicinal.archive.tables import floats, windows
from vicinal.archive.tables.parquet import own_reader
from vicinal.core.errors import InputError
from vicinal.core.timing import SPAN
from vicinal.results.block import SENSOR_COLUMNS
from vicinal.site.settings import read_settings

NODE = '[[nodes]]\nname = "n1"\nhost = "127.0.0.1"\nport = 1\nlink_port = 2\n[archive]\n'


@settings(deadline=None, suppress_health_check=[HealthCheck.too_slow])
@given(st.lists(st.integers(0, 2**32 - 1), min_size=1), st.sampled_from([None, 1.0, 1000.0]))
def test_every_float_comes_back_to_the_bit(bits, scale):
    values = np.array(bits, np.uint32).view(np.float32)
    scale = scale or floats.scale_of(values)
    q, rest = floats.split(values, scale)
    assert floats.join(q, scale, rest).view(np.uint32).tolist() == bits


def test_the_table_of_sensors_has_every_column_of_a_block():
    assert {"mean", *windows.STATE} == set(SENSOR_COLUMNS)


def test_blocks_come_back_byte_for_byte_from_many_groups_and_batches(tmp_path, monkeypatch):
    monkeypatch.setattr(windows, "GROUP_VALUES", 9000)
    monkeypatch.setattr(spans, "REBUILD_VALUES", 40_000)
    with Past(tmp_path, SPAN + 1) as past:
        past.evict()
        blocks = past.jobs().blocks
        assert list(map(blocks.value, past.windows)) == list(map(value_at, past.windows))


@pytest.mark.parametrize(
    ("lines", "complaint"),
    [
        ("hot_days = 2", "url"),
        ('url = "a"\nwindow_days = 40', "hot_days"),
        ('url = "a"\nhot_days = 50\nwindow_days = 40', "hot_days"),
        ('url = "a"\nhot_days = 0.5\nwindow_days = 35', "lateness_days"),
        ('url = "a"\nhot_days = nan', "hot_days"),
        ('url = "a"\nquiet_s = -1', "quiet_s"),
        ('url = "a"\nmirror_url = "a/b"', "another store"),
        ('url = "s3://a/x"\nmirror_url = "s3://a/y"', "another store"),
        ('url = "https://a/b"', "endpoint"),
        ('url = "s3://key:secret@a"', "archive.keys"),
        ('url = "a"\ntime_zone = "Nepal/Time"', "time_zone"),
    ],
)
def test_a_mistake_in_the_settings_is_named(tmp_path, lines, complaint):
    (tmp_path / "site.toml").write_text(NODE + lines)
    with pytest.raises(InputError, match=complaint):
        read_settings(tmp_path)


def test_a_reader_for_arrows_threads_holds_none_of_pythons_memory():
    data = bytes(range(200))
    references, reader = sys.getrefcount(data), own_reader(data)
    assert sys.getrefcount(data) == references and reader.read() == data
