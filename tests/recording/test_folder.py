import numpy as np
import pyarrow as pa
import pyarrow.csv as pv
import pyarrow.parquet as pq
import pytest

from tests.recording.folders import START_S, found, write
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Ranges
from vicinal.core.timing import Timing
from vicinal.recording import slots
from vicinal.recording.folder import Recording
from vicinal.recording.tables import batches

SECONDS = np.array([0, 25]) + START_S
EXPECTED = {("007", 0): 20.5, ("a", 25): 60.0}
CSV = "time,sensor_id,value\n2025-06-16T10:00:00Z,007,20.5\n2025-06-16T10:00:25Z,a,60\n"


def parquet(folder, options=None, **columns):
    usual = {"time": pa.array(SECONDS, pa.timestamp("s")), "sensor_id": ["007", "a"], "value": [20.5, 60.0]}
    pq.write_table(pa.table(usual | columns), folder / "readings.parquet", **options or {})
    return write(folder)


@pytest.mark.parametrize("seed", range(8))
def test_any_order_with_repeats_matches_a_plain_loop(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(slots, "STRETCH_CELLS", 50)
    monkeypatch.setattr(slots, "MEMORY_BYTES_MAX", 100)
    monkeypatch.setattr(batches, "BATCH_ROWS", 37)
    monkeypatch.setattr(batches, "BATCH_BYTES", 1000)
    rng = np.random.default_rng(seed)
    timing = [Timing(), Timing(30, 5), Timing(20, 20), Timing(600, 150)][seed // 2]
    time_ms = rng.choice(900_000, 400, replace=False)
    sensor = rng.choice(["007", "a", "b"], 400)
    value = rng.choice([*np.arange(1, 60, 0.25), *[np.nan, np.inf, -999] * 15], 400)
    expected = {}
    for ms, name, reading in sorted(zip(time_ms.tolist(), sensor.tolist(), value.tolist(), strict=True)):
        if 0 < reading < 70:
            expected.setdefault((name, ms // 1000 // timing.period_s * timing.period_s), reading)
    time = pa.array(time_ms + START_S * 1000, pa.timestamp("ms", "UTC"))
    table = pa.table({"time": time, "sensor_id": sensor, "value": value})
    table = table.take(rng.permutation(np.arange(600) % 400))
    if seed % 2:
        pv.write_csv(table, tmp_path / "readings.csv")
    else:
        pq.write_table(table, tmp_path / "readings.parquet")
    assert found(write(tmp_path), timing) == expected


@pytest.mark.parametrize(
    "columns",
    [
        {"time": pa.array(SECONDS * 10**9 + 999_999_999, pa.timestamp("ns", "Asia/Kolkata"))},
        {"time": pa.array(SECONDS * 10**3, pa.timestamp("ms"))},
        {"time": SECONDS},
        {"time": SECONDS.astype(np.int32)},
        {"time": SECONDS.astype(np.uint64) * 10**9},
        {"time": SECONDS * 10**3},
        {"time": SECONDS + 0.25},
        {"time": ["2025-06-16T12:00:00+02:00", "2025-06-16 10:00:25"]},
        {"sensor_id": pa.DictionaryArray.from_arrays(pa.array([2, 0], pa.int8()), ["a", "unused", "007"])},
        {"sensor_id": pa.array(["007", "a"], pa.large_string())},
        {"value": ["20.5", "60"]},
        {"value": pa.array([20.5, 60.0]).cast(pa.decimal128(5, 2))},
    ],
    ids=lambda columns: "".join(columns),
)
def test_column_types_do_not_matter(tmp_path, columns):
    assert found(parquet(tmp_path, **columns)) == EXPECTED


def test_delta_encoded_ids(tmp_path):
    options = {"use_dictionary": False, "column_encoding": {"sensor_id": "DELTA_BYTE_ARRAY"}}
    assert found(parquet(tmp_path, options)) == EXPECTED


@pytest.mark.parametrize(
    "text",
    [
        CSV,
        "\ufeff" + CSV.replace("\n", "\r\n") + ",,\r\n\r\n  \r\n",
        "Readings\n\n" + CSV.replace(",", ";").replace(".", ","),
        CSV.replace(",", ", ") + "2025-06-16T10:00:26Z,a,#N/A\n2025-06-16T10:00:27Z,a,\n",
    ],
)
def test_readings_as_csv(tmp_path, text):
    assert found(write(tmp_path, readings=text)) == EXPECTED


def test_empty_windows_and_drops(tmp_path):
    drops = "time,sensor_id\n2025-06-16T10:00:25Z,a\n2020-01-01T00:00:00Z,a\n"
    recording = Recording.open(write(tmp_path, readings=CSV, drops=drops))
    frames = list(recording.windows(Timing()))
    assert (recording.start_s, recording.end_s) == (START_S, START_S + 26)
    assert [frame.window - START_S // 10 for frame in frames] == [0, 1, 2]
    assert [np.argwhere(frame.dropped).tolist() for frame in frames] == [[], [], [[2, 5]]]
    assert frames[2].truth[2, 5] == 60


def test_impossible_readings_are_missing_but_a_noisy_negative_is_kept(tmp_path):
    write(tmp_path, readings=f"time,sensor_id,value\n{START_S},b,-999\n{START_S + 1},b,-0.25\n")
    assert found(tmp_path) == {("b", 1): -0.25}
    [frame] = Recording.open(tmp_path).windows(Timing(), Ranges(pm25=(-1000, 0)).applied_to(DEFAULT_KINDS))
    assert frame.truth[1, 0] == -999


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("2025-06-16T10:00:26Z,zz,1", "row 6: sensor 'zz' is not in sensors.csv"),
        ("2025-06-16T10:00:26Z,7,1", "row 6: .*but '007' is"),
        ("16/06/2025 10:00,a,1", "row 6: .*not a time"),
        ('2025-06-16T10:00:26Z,b,"1,234"', "row 6: .*thousands or decimals"),
        ("2025-06-16T10:00:26Z,a,60 dB", "row 6: .*not a plain number"),
        ("2025-06-16T10:00:26Z,a,60,5", "row 6: it has 4 cells"),
        ("1970-01-01T00:00:26Z,a,60", "clock was not set"),
        ("2001-01-01T00:00:26Z,a,60", "more than 10,000,000 windows"),
    ],
)
def test_a_wrong_reading_is_named(tmp_path, line, message):
    with pytest.raises(InputError, match=message):
        found(write(tmp_path, readings=f"{CSV}\n \n{line}\n"))


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"time": pa.array([START_S, None], pa.timestamp("s"))}, "row 2: time is empty"),
        ({"sensor_id": ["a", None]}, "row 2: sensor '' is not"),
        ({"sensor_id": [7, 7]}, "row 1: .*leading zeros"),
        ({"value": [[1], [2]]}, "cannot be of type"),
        ({"value": [-999.0, None]}, "physically possible"),
    ],
)
def test_a_wrong_parquet_column_is_named(tmp_path, columns, message):
    with pytest.raises(InputError, match=message):
        found(parquet(tmp_path, **columns))


def test_missing_rival_and_cut_files(tmp_path):
    with pytest.raises(InputError, match="neither readings"):
        Recording.open(write(tmp_path))
    path = parquet(tmp_path) / "readings.parquet"
    path.write_bytes(path.read_bytes()[:-20])
    with pytest.raises(InputError, match="not a whole Parquet file"):
        Recording.open(tmp_path)
    with pytest.raises(InputError, match="has both"):
        Recording.open(write(tmp_path, readings=CSV))


def test_readings_that_go_unused_are_counted_and_impossible_ones_reach_the_gateway(tmp_path):
    rows = [(0.1, 1), (0.1, 1), (0.6, 2), (1, 3), (1, 4), (2, -999), (3, -999), (3.5, 5)]
    write(tmp_path, readings="time,sensor_id,value\n" + "".join(f"{START_S + s},b,{v}\n" for s, v in rows))
    recording = Recording.open(tmp_path)
    [frame] = recording.windows(Timing())
    np.testing.assert_equal(frame.truth[1, :4], [1, 3, np.nan, 5])
    np.testing.assert_equal(frame.sent[1, :4], [1, 3, -999, 5])
    assert (recording.unused.later, recording.unused.conflicting, len(recording.notices())) == (1, 1, 2)
