"""Raises versions, for a window whose earlier ones were retracted, or may be lost.

After a rebuild, each earlier window of the cell has a *floor* that the lost replicas cannot have reached. Its
block is raised by that when it is next written. Until then readers add the floor, which comes to the same.
"""

from dataclasses import replace
from typing import TypeVar

import numpy as np

from vicinal.core.arrays import Ints
from vicinal.results import codec
from vicinal.results.block import Overlay, Rows, Summary
from vicinal.results.table import Values

R = TypeVar("R", bound=Rows)


def raised(summary: bytes, detail: bytes, by: int) -> tuple[bytes, bytes]:
    """Adds to every version in a block. The detail may be empty."""
    if not detail:
        return codec.encode_summary(_higher_summary(codec.decode_summary(summary), by)), b""
    block = codec.decode(summary, detail)
    return codec.encode(
        replace(
            block,
            summary=_higher_summary(block.summary, by),
            sensors=_higher(block.sensors, by),
            overlays={view: Overlay(e.rows, _higher(e.values, by)) for view, e in block.overlays.items()},
            places=block.places and _higher(block.places, by),
        )
    )


def above(values: Values, floor: int | Ints) -> Values:
    """The values as readers are shown them, whether or not their block has been raised yet."""
    return replace(values, version=values.version + np.where(values.version <= floor, floor, 0))


def _higher(rows: R, by: int) -> R:
    return replace(rows, version=rows.version + np.uint32(by))


def _higher_summary(head: Summary, by: int) -> Summary:
    screened, first = (rows and _higher(rows, by) for rows in (head.screened, head.first))
    return replace(head, districts=_higher(head.districts, by), screened=screened, first=first)
