"""Gives each row of a publisher's files only to the kind that it measures."""

import re
from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import replace
from functools import lru_cache

import numpy as np
import pyarrow as pa

from vicinal.core.arrays import Bools
from vicinal.core.hints.headings import is_other_quantity, stands_for, stated_quantity, words_of
from vicinal.core.quantities.kinds import KindSpec
from vicinal.core.quantities.units import fits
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
        ids: Sequence[str] = (),
    ) -> Bools:
        """The rows of this kind, by the `columns` that name quantities and by that of `units`, if any.

        `rivals` are all the kinds that have its column of values. Raises if a row is not plainly one's.
        The columns of `ids` count where nothing else says what a row measures.
        """
        own = np.ones(len(batch.rows), bool)
        named = [*columns, units] if units and len(rivals) > 1 else [*columns]
        in_ids = {name: said for name in ids if (said := _quantities_in_ids(batch, name)) is not None}
        original, batch = batch, replace(batch, columns=batch.columns | in_ids)
        named += in_ids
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
            by_id = {name: cells.pop(name) for name in in_ids}
            cells = {name: stated_quantity(name, text) for name, text in cells.items()}
            if any(cells.values()):
                by_id = {}
            if len(rivals) > 1 and _kind_of(batch, row, rivals, (cells | by_id).values(), unit) != kind:
                own[groups.ravel() == group] = False
            else:
                self._check_alike(batch, row, kind, cells)
                self._check_ids(original, row, kind, by_id)
        return own

    def _check_ids(self, batch: TableBatch, row: int, kind: KindSpec, by_id: dict[str, str]) -> None:
        for column, said in by_id.items():
            if is_other_quantity(kind.name, said):
                raise batch.mistake(
                    row,
                    f"by its {column} {batch.columns[column][row].as_py()!r} it measures {said}, and not "
                    f"{kind.name}; choose rows with --where {column}=VALUE, or name their own kind too. "
                    f"If the id misleads, rename the column of values {kind.name}",
                )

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


def _quantities_in_ids(batch: TableBatch, column: str) -> pa.Array | None:
    """For each row, the quantity that its id names. None if no id does."""
    ids, which = batch.distinct(column)
    said = [_quantity_in(each) for each in ids.to_pylist()]
    return pa.array(said).take(which) if any(said) else None


@lru_cache(maxsize=1 << 16)
def _quantity_in(text: str) -> str:
    """The last that an id names, as `sensor.pm25_monitor_humidity` does. `CO-12` and `No 2` name none."""
    words = re.sub(r"\bpm ?(2 ?5|\d+)", lambda pm: pm[0].replace(" ", ""), " ".join(words_of(text))).split()
    phrases = [" ".join(words[max(at - back, 0) : at + 1]) for at in range(len(words)) for back in (0, 1)]
    named = (each for each in phrases if min(map(len, each.split())) > 2 or each == "o3")
    return next((each for each in reversed(list(named)) if stated_quantity("name", each)), "")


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
