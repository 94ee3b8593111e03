"""Refuses a replay that would spend hours on empty windows because the timing was left out."""

import pyarrow.parquet as pq

from vicinal.core.errors import InputError
from vicinal.core.timing import Timing
from vicinal.recording.folder import Recording
from vicinal.recording.source import window_range

WINDOWS_MIN = 20_000
FILLED_SHARE_MIN = 0.1
CSV_ROW_BYTES_MIN = 15


def check_density(recording: Recording, timing: Timing) -> None:
    """Refuses a long recording unless, on average, a tenth of each sensor's windows have a reading."""
    path, windows = recording.readings_file, len(window_range(recording, timing))
    is_csv = path.suffix == ".csv"
    rows = path.stat().st_size / CSV_ROW_BYTES_MIN if is_csv else pq.read_metadata(path).num_rows
    if windows > WINDOWS_MIN and rows < FILLED_SHARE_MIN * windows * len(recording.city):
        gap_s = (recording.end_s - recording.start_s) * len(recording.city) / rows
        raise InputError(
            f"{path} has a reading from each sensor about every {gap_s:,.0f} s, "
            f"so most of its {windows:,} windows of {timing.window_s} s would be empty; "
            "set --window and --period to the time between readings"
        )
