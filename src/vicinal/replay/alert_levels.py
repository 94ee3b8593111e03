"""Each rule's level in each district and window of a replay, as receivers had been told it."""

from pathlib import Path
from types import TracebackType

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from vicinal.alerts.settling import shown
from vicinal.alerts.state import Level, State, decode
from vicinal.core.settings.rules import DARK
from vicinal.core.timing import Timing
from vicinal.results.block import Summary

NUMBERS = ("mean", "lo", "hi", "probability", "observed")
SCHEMA = pa.schema(
    {"window_start": pa.timestamp("ms", "UTC")}
    | dict.fromkeys(("district", "rule", "level", "verdict"), pa.string())
    | dict.fromkeys(NUMBERS, pa.float64())
)
GROUP_WINDOWS = 1000


class LevelWriter:
    """Writes the levels as Parquet, whole or not at all. `dark` has rows too, with no verdict or numbers."""

    def __init__(self, path: Path, timing: Timing) -> None:
        self._path, self._draft, self._timing = path, path.with_name(f".{path.name}.draft"), timing
        self._writer = pq.ParquetWriter(self._draft, SCHEMA, compression="zstd")
        self._held: list[pa.Table] = []

    def __enter__(self) -> "LevelWriter":
        return self

    def __exit__(self, kind: object, error: BaseException | None, trace: TracebackType | None) -> None:
        try:
            with self._writer:
                self._flush()
            if error is None:
                self._draft.replace(self._path)
        finally:
            self._draft.unlink(missing_ok=True)

    def add(self, summary: Summary) -> None:
        """Adds the levels in a window's first block."""
        if state := decode(summary.alerts):
            self._held.append(level_table(state, self._timing))
        if len(self._held) >= GROUP_WINDOWS:
            self._flush()

    def _flush(self) -> None:
        if self._held:
            self._writer.write_table(pa.concat_tables(self._held).combine_chunks())
        self._held = []


def level_table(state: State, timing: Timing) -> pa.Table:
    assert state.index is not None
    dark, judged = [(DARK, district) for district in state.index.districts], state.judged
    keys = [(terms.name, district) for terms, district in state.index.keys(state.rules)] + dark
    levels = {track.key: track.level for track in shown([state]).tracks.values()}
    columns = [
        np.full(len(keys), timing.start_s(state.window) * 1000),
        [district for _, district in keys],
        [rule for rule, _ in keys],
        [levels.get(key, Level.NONE).value for key in keys],
        list(map(state.label, range(len(judged)))) + [None] * len(dark),
        *(
            pa.array(np.append(judged[name], np.full(len(dark), np.nan)), from_pandas=True)
            for name in NUMBERS
        ),
    ]
    return pa.Table.from_arrays(columns, schema=SCHEMA)
