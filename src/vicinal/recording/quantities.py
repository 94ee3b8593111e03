"""Gives each row of a publisher's files only to the kind that it measures."""

from collections import defaultdict
from collections.abc import Collection, Sequence

import numpy as np

from vicinal.core.arrays import Bools
from vicinal.core.headings import is_other_quantity, stands_for, stated_quantity, words_of
from vicinal.core.kinds import KindSpec
from vicinal.core.units import fits
from vicinal.recording.tables.batches import TableBatch


class Quantities:
    """What the rows of all the files so far have said that they measure. `chosen` are --where's columns."""

    def __init__(self, chosen: Collection[str]) -> None:
        self._chosen = chosen
        self._seen: defaultdict[tuple[str, str], dict[str, str]] = defaultdict(dict)
        """By kind, column and plain spelling."""

    def rows_of(
        self,
        batch: TableBatch,
        kind: KindSpec,
        rivals: Sequence[KindSpec],
        columns: Sequence[str],
        units: str,
    ) -> Bools:
        """The rows of this kind, by the `columns` that name quantities and by that of `units`, if any.

        `rivals` are all the kinds that have its column of values. Raises if a row is not plainly one's.
        """
        own = np.ones(len(batch.rows), bool)
        named = [*columns, *[units] * (bool(units) and len(rivals) > 1)]
        if not named and len(rivals) > 1:
            names = " or ".join(each.name for each in rivals)
            raise batch.mistake(
                0, f"no column says if it is {names}; import one kind at a time, with --where"
            )
        if not named:
            return own
        texts, which = zip(*map(batch.distinct, named), strict=True)
        _, firsts, groups = np.unique(np.column_stack(which), axis=0, return_index=True, return_inverse=True)
        for group, row in enumerate(firsts.tolist()):
            cells = {name: texts[at][which[at][row]].as_py() or "" for at, name in enumerate(named)}
            unit = cells.pop(units, "")
            cells = {name: stated_quantity(name, text) for name, text in cells.items()}
            if len(rivals) > 1 and _kind_of(batch, row, rivals, cells.values(), unit) != kind:
                own[groups.ravel() == group] = False
            else:
                self._check_alike(batch, row, kind, cells)
        return own

    def _check_alike(self, batch: TableBatch, row: int, kind: KindSpec, cells: dict[str, str]) -> None:
        for column, text in cells.items():
            seen = self._seen[kind.name, column]
            if text:
                seen.setdefault("".join(words_of(text)), text)
            wanted = column in self._chosen and not any(
                is_other_quantity(kind.name, s) for s in seen.values()
            )
            if len(seen) > 1 and not wanted:
                raise batch.mistake(
                    row,
                    f"there are rows of different quantities, whose {column} is "
                    f"{', '.join(sorted(seen.values()))}; choose one with --where {column}=VALUE",
                )

    def misnamed(self) -> str:
        """Says so if all of some kind's rows are of another quantity."""
        for (kind, column), seen in self._seen.items():
            for text in seen.values():
                if is_other_quantity(kind, text):
                    return f"the rows' {column} is {text!r}, which is not {kind}; name their own kind"
        return ""


def _kind_of(
    batch: TableBatch, row: int, rivals: Sequence[KindSpec], texts: Collection[str], unit: str
) -> KindSpec:
    by_name = [kind for kind in rivals if any(stands_for(kind.name, text) for text in texts)]
    possible = by_name if any(texts) else rivals
    found = by_name if len(by_name) == 1 else [kind for kind in possible if fits(kind, unit)]
    if len(found) != 1:
        names, said = " or ".join(each.name for each in rivals), ", ".join(filter(None, [*texts, unit]))
        raise batch.mistake(row, f"{said!r} is not plainly {names}; choose rows with --where")
    return found[0]
