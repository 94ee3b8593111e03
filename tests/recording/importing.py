"""Runs `vicinal import` on texts."""

import shlex

import pyarrow.parquet as pq
from typer.testing import CliRunner

from vicinal.cli.main import build


def run(folder, files, options):
    """Returns what it prints. The recording is `out`, in the folder."""
    folder.mkdir(exist_ok=True)
    for name, text in files.items():
        (folder / name).write_text(text)
    arguments = ["import", *(str(folder / name) for name in files), "--out", str(folder / "out")]
    arguments += shlex.split(options.replace("\\", "\\\\"))
    result = CliRunner().invoke(build(["import_"]), arguments, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


def imported(folder):
    """Each reading's sensor, its day of the month and time in UTC, and its value."""
    rows = pq.read_table(folder / "out/readings.parquet").to_pylist()
    return [(row["sensor_id"], f"{row['time']:%d %H:%M}", round(row["value"], 2)) for row in rows]
