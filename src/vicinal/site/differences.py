"""What an edit's header has from level 4 on, in place of all that the edit leaves as it was."""

from bisect import bisect_left, insort
from collections.abc import Sequence

import msgspec

from vicinal.core.sensors.delta import Delta
from vicinal.core.settings.configuration import Mute, Name, SharedSettings
from vicinal.site.cell import Cell

LEVEL = 4
_Names = tuple[tuple[str, ...], tuple[str, ...]]
"""Those that go from a sorted list, and those that come."""


class CellDelta(msgspec.Struct, frozen=True, array_like=True):
    place: int
    """Among the cells."""
    districts: _Names
    replicas: tuple[str, ...]
    gateways: _Names
    halo: _Names
    sensors: int


class MutesDelta(msgspec.Struct, frozen=True, array_like=True):
    gone: tuple[int, ...]
    """Their places."""
    added: tuple[Mute, ...]
    """They follow the others."""


class Differences(msgspec.Struct, frozen=True):
    follows: Name
    """It means nothing after another configuration of that number."""
    cells: tuple[CellDelta, ...] | None = None
    """None if the header has its own."""
    mutes: MutesDelta | None = None
    """All that differs in the shared settings. None if the header has its own."""
    parts: dict[str, Delta] = {}
    keeps_nodes: bool = False


def cell_deltas(old: list[Cell], new: list[Cell]) -> tuple[CellDelta, ...] | None:
    """None unless they give just the new cells."""
    deltas = tuple(
        CellDelta(
            at,
            _compared(was.districts, cell.districts),
            cell.replicas,
            _compared(was.gateways, cell.gateways),
            _compared(was.halo, cell.halo),
            cell.sensors,
        )
        for at, (was, cell) in enumerate(zip(old, new, strict=False))
        if was != cell
    )
    return deltas if cells_after(old, deltas) == new else None


def cells_after(old: list[Cell], deltas: Sequence[CellDelta]) -> list[Cell]:
    """They share all that is unchanged with the old ones, since every process keeps the chain."""
    cells = list(old) if deltas else old
    for each in deltas:
        was = old[each.place]
        cells[each.place] = Cell(
            was.id,
            _edited(was.districts, each.districts),
            was.replicas if was.replicas == each.replicas else each.replicas,
            _edited(was.gateways, each.gateways),
            _edited(was.halo, each.halo),
            each.sensors,
        )
    return cells


def mutes_delta(old: SharedSettings | None, new: SharedSettings | None) -> MutesDelta | None:
    """None unless it gives just the new settings."""
    if not (old and new):
        return None
    were, wanted = set(old.mutes), set(new.mutes)
    gone = tuple(at for at, each in enumerate(old.mutes) if each not in wanted)
    delta = MutesDelta(gone, tuple(each for each in new.mutes if each not in were))
    return delta if settings_after(old, delta) == new else None


def settings_after(old: SharedSettings, delta: MutesDelta) -> SharedSettings:
    if not (delta.gone or delta.added):
        return old
    mutes = list(old.mutes)
    for at in reversed(delta.gone):
        del mutes[at]
    return msgspec.structs.replace(old, mutes=(*mutes, *delta.added))


def _compared(old: tuple[str, ...], new: tuple[str, ...]) -> _Names:
    return tuple(sorted(set(old).difference(new))), tuple(sorted(set(new).difference(old)))


def _edited(old: tuple[str, ...], changes: _Names) -> tuple[str, ...]:
    if not any(changes):
        return old
    names = list(old)
    for name in changes[0]:
        at = bisect_left(names, name)
        del names[at : at + 1]
    for name in changes[1]:
        insort(names, name)
    return tuple(names)
