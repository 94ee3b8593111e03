import json

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from tests.recording.folders import write
from tests.replay.recordings import START_S, TIMING, make_source
from tests.replay.running import vicinal
from vicinal.recording.periods import Outage
from vicinal.recording.writer import write_recording


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    """A recording whose only outage comes before anything is learned, and its results in 20 s windows."""
    folder, source = tmp_path_factory.mktemp("replay"), make_source()
    source.outages = [Outage("gateway", "g000", START_S, START_S + 45, True)]
    write_recording(source, source.windows(TIMING), TIMING, folder / "city")
    done = vicinal(
        "replay", folder / "city", "--out", folder / "out.parquet", "--window", 20, "--confidence", 0.9
    )
    assert done.returncode == 0, done.stderr
    return folder / "city", folder / "out.parquet"


def test_replay_writes_plain_columns_that_score_passes(run):
    table = pq.read_table(run[1])
    assert table.schema.field("id").type == table.schema.field("status").type == pa.string()
    assert set(table["stat"].to_pylist()) == {"avg", "sum"}
    assert set(table["version"].to_pylist()) == {1, 2}
    scored = vicinal("score", *run, "--json")
    report = json.loads(scored.stdout)
    assert (scored.returncode, report["windows"], report["results"], report["broken"]) == (
        0,
        5,
        len(table),
        [],
    )
    assert {score["confidence"] for score in report["scores"]} == {0.9}


def test_score_reads_shifted_csv_and_exits_1_naming_what_broke(run, tmp_path):
    table, path = pq.read_table(run[1]), tmp_path / "read.csv"
    later = pa.compute.add(table["window_start"], pa.scalar(3_600_000, pa.duration("ms")))
    pyarrow.csv.write_csv(table.set_column(0, "window_start", later).slice(1), path)
    assert "--shift" in vicinal("score", run[0], path, "--window", 20).stderr
    options = ("--window", 20, "--shift", 3600)
    scored = vicinal("score", run[0], path, *options, "--to", START_S + 3600 + 80)
    assert scored.returncode == 0, scored.stdout  # the row left out is an estimate that was replaced
    pyarrow.csv.write_csv(table.set_column(0, "window_start", later).slice(20), path)
    scored = vicinal("score", run[0], path, *options)
    assert scored.returncode == 1
    assert "every window of every sensor and district is published" in scored.stdout
    assert vicinal("score", run[0], path, *options, "--from", START_S + 3600 + 20).returncode == 0


def test_mistakes_get_a_message_and_harm_no_file(run, tmp_path):
    (tmp_path / "cut.parquet").write_bytes(run[1].read_bytes()[:-50])
    readings = (run[0] / "readings.parquet").read_bytes()
    for arguments, cause in [
        (("score", run[0], tmp_path / "cut.parquet"), "cannot be read as Parquet"),
        (("score", run[0], run[0] / "readings.parquet"), "no column"),
        (("replay", run[0], "--out", run[0] / "readings.parquet"), "part of the recording"),
        (("replay", run[0], "--out", tmp_path / "x.parquet", "--confidence", 95), "confidence must be"),
    ]:
        done = vicinal(*arguments)
        assert (done.returncode, cause in done.stderr, "Traceback" in done.stderr) == (2, True, False), (
            done.stderr
        )
    assert (run[0] / "readings.parquet").read_bytes() == readings


def test_hourly_readings_are_refused_at_once_without_their_timing(run, tmp_path):
    (tmp_path / "sensors.csv").write_bytes((run[0] / "sensors.csv").read_bytes())
    times = pa.array(range(START_S, START_S + 30 * 86400, 3600), pa.timestamp("s", "UTC"))
    readings = {"time": times, "sensor_id": ["s00000"] * len(times), "value": [20.0] * len(times)}
    pq.write_table(pa.table(readings), tmp_path / "readings.parquet")
    done = vicinal("replay", tmp_path, "--out", tmp_path / "out.parquet")
    assert (done.returncode, "set --window and --period" in done.stderr) == (2, True)


def test_score_asks_for_a_period_that_the_file_does_not_show_and_blames_no_promise(tmp_path):
    rows = [f"{START_S + 60 * k},{name},{20 + k % 3}" for k in range(10) for name in ("007", "b", "a")]
    write(tmp_path, readings="\n".join(["time,sensor_id,value", *rows, ""]))
    vicinal("replay", tmp_path, "--out", tmp_path / "out.parquet", "--period", 60, "--window", 120)
    table = pa.Table.from_pylist(
        [r for r in pq.read_table(tmp_path / "out.parquet").to_pylist() if r["stat"] == "avg"]
    )
    pyarrow.csv.write_csv(table, path := tmp_path / "out.csv")
    scored = vicinal("score", tmp_path, path)
    assert scored.returncode == 2 and "--period" in scored.stderr
    assert vicinal("score", tmp_path, path, "--period", 60).returncode == 0
