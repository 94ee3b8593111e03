"""Keeps the suspects that a window was first published with, once a revision has changed them."""

from dataclasses import replace

import numpy as np

from vicinal.results.block import NO_SUSPECTS, Block, Overlay, SensorRows, Suspects, View

_STAND_IN = "mean", "sd", "shape", "count", "reason"


def with_originals(block: Block, previous: Block) -> Block:
    """`block` is the revision of `previous`."""
    listed, now = (_as_stored(each.summary.suspects) for each in (previous, block))
    if block.summary.first_suspects is None and listed is not now and _differ(vars(listed), vars(now)):
        block = replace(block, summary=replace(block.summary, first_suspects=listed))
    if block.first_stand_ins is None and len(rows := np.flatnonzero(previous.view(View.FIRST).suspect)):
        before, after = (each.view(View.SCREENED).take(rows) for each in (previous, block))
        if _differ(_figures(before), _figures(after)):
            block = replace(block, first_stand_ins=Overlay(rows, before))
    return block


def _as_stored(suspects: Suspects) -> Suspects:
    return suspects if len(suspects.row) else NO_SUSPECTS


def _figures(rows: SensorRows) -> dict[str, np.ndarray]:
    return {name: vars(rows)[name] for name in _STAND_IN}


def _differ(one: dict[str, np.ndarray], other: dict[str, np.ndarray]) -> bool:
    return not all(np.array_equal(column, other[name], equal_nan=True) for name, column in one.items())
