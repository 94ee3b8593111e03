"""Reads sensors' rows over many windows from the tables `SENSORS` and `CURVES`."""

from collections.abc import Callable, Sequence
from itertools import accumulate

import numpy as np

from vicinal.archive.manifest import CURVES, SENSORS, Part
from vicinal.archive.tables import parquet, windows
from vicinal.archive.tables.windows import Columns
from vicinal.core.arrays import Floats, Ints
from vicinal.results.block import SensorRows
from vicinal.results.index import Index


class SensorSeries:
    """One span's."""

    def __init__(
        self, parts: Sequence[Part], indexes: Sequence[Index], table: Callable[[str], parquet.Reader]
    ) -> None:
        self.parts, self.indexes = parts, indexes
        self._sensors, self._curve_table = table(SENSORS), table(CURVES)
        self._curves: dict[int, tuple[dict[str, Floats], Ints]] = {}
        each = [
            windows.groups_of(index, len(part.windows)) for index, part in zip(indexes, parts, strict=True)
        ]
        self._firsts = list(accumulate(map(len, each), initial=0))
        self.groups = each
        """For each part, the layout's rows in each of its row groups."""

    def group(self, part: int, group: int, pick: object = np.s_[:]) -> Columns:
        """As (rows, windows), indexed by `pick`."""
        return windows.read_group(
            self._sensors, self._firsts[part] + group, len(self.parts[part].windows), pick
        )

    def pick(self, part: int, rows: Ints) -> Columns:
        """These rows of the layout, as (rows, windows)."""
        held = len(self.parts[part].windows)
        columns = windows.empty_columns((len(rows), held))
        group, place = windows.places_of(self.indexes[part], held, rows)
        for number in set(group.tolist()):
            for name, column in self.group(part, number, place[group == number]).items():
                columns[name][group == number] = column
        return columns

    def rows_of(self, part: int, columns: Columns, at: Ints | None = None) -> SensorRows:
        """Every window of the first row, then of the second. Given places `at`, one window after another.

        Exact rows need no curves, so those are seldom fetched.
        """
        if columns["sd"].any():
            curves, firsts = self.curves(part)
            shape = columns["shape"] + firsts
        else:
            curves, shape = {"curves": windows.NO_CURVE}, np.zeros_like(columns["shape"])
        shaped = columns | {"shape": shape}
        flat: Columns = {name: (each if at is None else each.T[at]).ravel() for name, each in shaped.items()}
        stored = self.parts[part].limits
        return SensorRows(
            **flat, **curves, limits=np.frombuffer(stored, "<f4").reshape(-1, 2) if stored else None
        )

    def curves(self, part: int) -> tuple[Columns, Ints]:
        if part not in self._curves:
            self._curves[part] = windows.read_curves(self._curve_table, part)
        return self._curves[part]
