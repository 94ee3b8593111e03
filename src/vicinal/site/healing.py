"""The next step towards three running replicas of every cell, on the nodes that the operator wants.

It is a function of the chain and of what a registrar sees. The registrars take a step only if a write quorum
of them each arrive at the same one. See `vicinal.node.cluster.controller`.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace

from vicinal.core import levels
from vicinal.site.membership import Membership
from vicinal.site.placement import REPLICAS
from vicinal.site.pool import Move


@dataclass(frozen=True)
class Observation:
    """What one node sees of all the nodes, itself included."""

    running: Mapping[str, Collection[str]]
    """The nodes that answer, can write and have the newest configuration, each with its caught-up cells."""
    silent: Collection[str] = ()
    """The nodes that have missed several calls, or could not write at them."""
    dead: Collection[str] = ()
    """The nodes that have been silent for long enough to be replaced."""
    abandoned: Collection[str] = ()
    """The nodes that have been dead for so long that they are not expected back."""
    confirmed: bool = False
    """Whether every quorum of registrars is known to hold the newest configuration."""
    just_moved: Collection[str] = ()
    """The cells whose gateways may have yet to hear of the last move."""
    level: int = levels.NEWEST
    """The site's."""
    strained: Collection[str] = ()
    """The nodes whose disks are nearly full or slow. Such a spare is the last to be chosen."""

    def have_caught_up(self, nodes: Collection[str], cell: str) -> bool:
        return all(cell in self.running.get(node, ()) for node in nodes)


def next_step(old: Membership, seen: Observation) -> Membership:
    """The membership after one more step, which equals `old` if there is nothing to do."""
    new = old.with_pool(outgoing=()) if seen.confirmed else old
    new = _call_off(_replace_dead(_finish_moves(new, seen), seen), seen)
    for cell in list(new.pool.targets):
        new = _start_move(new, cell, seen)
    return _with_registrars(new, old.registrars, seen)


def _with_registrars(old: Membership, before: tuple[str, ...], seen: Observation) -> Membership:
    """A dead fourth registrar is kept while it may return, since three cannot replace one of themselves.

    After that it is dropped, since the other three could not start with one of them down.
    """
    new = old.with_registrars(before, seen.running)
    hoped_for = all(node in old.nodes and node not in seen.abandoned for node in before)
    return old if old.pool.spares and hoped_for and len(new.registrars) <= REPLICAS < len(before) else new


def _finish_moves(old: Membership, seen: Observation) -> Membership:
    """A move goes on without its silent sources if the other two replicas have everything."""
    moves = {}
    for cell, move in old.pool.moves.items():
        if not seen.have_caught_up(move.heirs, cell):
            complete = not move.second and seen.have_caught_up(old.full_replicas(cell), cell)
            dropped = seen.silent if complete else ()
            moves[cell] = move.without(dropped)
    return old.with_pool(moves=moves)


def _replace_dead(old: Membership, seen: Observation) -> Membership:
    """A dead node is marked out, and changes places with a spare of its zone. On its return it is a spare."""
    dead = [node for node in sorted(seen.dead) if node in old.needed()] if old.pool.spares else []
    out = {node for node in old.pool.out if node not in seen.running and node in old.needed()}
    lost = tuple(node for node in old.pool.lost if node in out)
    new, zones = old.with_pool(out=tuple(sorted(out.union(dead))), lost=lost), old.pool.zones
    for node in dead:
        cells = [cell for cell in new.replicas if node in new.target(cell) and len(new.target(cell)) > 1]
        busy = set[str]().union(*map(new.target, cells), *(new.replicas[cell] for cell in cells))
        ready = [each for each in new.pool.spares if each in seen.running and each not in busy]
        ready.sort(key=lambda each: each in seen.strained)
        if cells and (spare := next((each for each in ready if zones.get(each) == zones.get(node)), None)):
            spares = [each for each in new.pool.spares if each != spare] + (
                [node] if node in new.nodes else []
            )
            new = new.with_targets({cell: substituted(new.target(cell), node, spare) for cell in cells})
            new = new.with_pool(spares=tuple(spares))
    return new


def _call_off(old: Membership, seen: Observation, moved: Collection[str] = ()) -> Membership:
    """Ends the announcements of moves that have begun, or cannot now."""
    standing = {
        cell: seat
        for cell, seat in old.pool.announced.items()
        if cell not in moved
        and seat in zip(old.replicas[cell], old.target(cell), strict=True)
        and set(seen.silent).isdisjoint(old.handover(cell).nodes)
    }
    return old.with_pool(announced=standing)


def _start_move(old: Membership, cell: str, seen: Observation) -> Membership:
    """Gives one seat to its target, a dead node's first. A cell has one unfinished move at most.

    A running node's move is announced one step ahead. Those that then endorse it have the announcement, so
    the leaver finds that on any disk. See `Membership.handover`.
    """
    replicas, unfinished = old.replicas[cell], old.pool.moves.get(cell)
    seats = [seat for seat in zip(replicas, old.target(cell), strict=True) if seat[0] != seat[1]]
    for leaver, heir in sorted(seats, key=lambda seat: seat[0] in seen.running):
        survivors = [node for node in replicas if node != leaver]
        if (unfinished and leaver not in unfinished.heirs) or not seen.running.keys() >= {heir, *survivors}:
            continue
        complete = seen.have_caught_up(survivors, cell)
        if leaver not in seen.silent and (not complete or cell in seen.just_moved):
            continue
        second = next((node for node in survivors if old.pool.is_heir(node, cell)), "")
        move = Move(heir, (*old.pool.sources(cell), leaver), second).without([heir, *old.pool.lost])
        if seen.level >= 3 and not unfinished and leaver in move.sources and leaver not in seen.silent:
            if old.pool.announced.get(cell) != (leaver, heir) or old.pool.outgoing:
                return old.with_pool(announced=old.pool.announced | {cell: (leaver, heir)})
            move = Move(heir, move.sources, leaver=leaver)
        new = replace(old, replicas={**old.replicas, cell: substituted(replicas, leaver, heir)})
        moves = old.pool.moves | {cell: move.without(seen.silent) if complete else move}
        return _call_off(new.with_pool(moves=moves).with_targets({}), seen, [cell])
    return old


def substituted(nodes: tuple[str, ...], old: str, new: str) -> tuple[str, ...]:
    return tuple(new if node == old else node for node in nodes)
