"""Raises every version in a block, for a window whose earlier versions were retracted, or may be lost."""

from dataclasses import replace
from typing import TypeVar

import numpy as np

from vicinal.results import codec
from vicinal.results.block import Overlay, Rows

R = TypeVar("R", bound=Rows)


def raised(summary: bytes, detail: bytes, by: int) -> tuple[bytes, bytes]:
    def higher(rows: R) -> R:
        return replace(rows, version=rows.version + np.uint32(by))

    block = codec.decode(summary, detail)
    head = block.summary
    head = replace(head, districts=higher(head.districts), screened=head.screened and higher(head.screened))
    overlays = {view: Overlay(each.rows, higher(each.values)) for view, each in block.overlays.items()}
    return codec.encode(
        replace(
            block,
            summary=head,
            sensors=higher(block.sensors),
            overlays=overlays,
            places=block.places and higher(block.places),
        )
    )
