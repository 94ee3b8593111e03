"""Finds numbers such as 1.250 whose mark may separate thousands, going by the rest of their table."""

import re
from collections import defaultdict

import pyarrow as pa
import pyarrow.compute as pc

from vicinal.core.arrays import Ints

_GROUPED = r"^[-+−]?[1-9]\d{0,2}[%s]\d{3}$"
_OTHER = {".": ",", ",": "."}


class DecimalMarks:
    """What one table's columns have shown so far. It is shared by the table's batches."""

    def __init__(self, comma_is_usual: bool = False) -> None:
        self._unproved_comma_is_decimal = comma_is_usual
        self._proved: defaultdict[str, set[str]] = defaultdict(set)
        """By column: the marks of numbers such as 12,5, which can only be decimals."""
        self._look_alikes: dict[tuple[str, str], tuple[int, str]] = {}
        """By column and mark: the row and text of the first number that reads both ways."""

    def note(self, column: str, cells: pa.Array, rows: Ints, degrees: bool) -> None:
        """`degrees` says that the column holds positions, which are never in thousands."""
        for mark in _OTHER:
            if not (marked := pc.sum(pc.match_substring(cells, mark)).as_py()):
                continue
            grouped = pc.indices_nonzero(pc.match_substring_regex(cells, _GROUPED % mark))
            if degrees or marked > len(grouped):
                self._proved[column].add(mark)
            if len(grouped) and not degrees:
                at = grouped[0].as_py()
                self._look_alikes.setdefault((column, mark), (int(rows[at]), cells[at].as_py()))

    def unclear(self) -> tuple[int, str] | None:
        """The first row with a number that reads both ways, and the problem."""
        for (column, _), (row, text) in self._look_alikes.items():
            if problem := self.problem(column, text):
                return row, problem
        return None

    def problem(self, column: str, text: str) -> str | None:
        """Says so if a cell that has been noted reads both ways. Its own column decides, if it can."""
        for mark in _OTHER:
            if (column, mark) not in self._look_alikes or not re.match(_GROUPED % mark, text):
                continue
            proved = self._proved.get(column) or set[str]().union(*self._proved.values())
            if _OTHER[mark] in proved or (mark == "," and not proved and not self._unproved_comma_is_decimal):
                return (
                    f"{column} {text!r} could be thousands or decimals; write numbers with one decimal mark, "
                    "and no thousands separator"
                )
        return None
