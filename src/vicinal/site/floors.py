"""Chooses the floors above which the versions of a cell go on, once those that readers saw may be lost.

See `vicinal.results.versions`, and `vicinal.replication.recovery.floor_claim` for the claims.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping

from vicinal.core.quorums import floor_claimed
from vicinal.core.timing import FOREVER
from vicinal.site.chain import Chain
from vicinal.site.pool import Rebuild

LEVEL = 4
"""From it on the nodes raise a floor by themselves."""
SERIAL_GAP = 1_000_000
"""More revisions than all of a day's windows have, since a day's version is the sum of theirs."""
SERIAL_MAX = 1 << 31

Claims = Mapping[str, Mapping[str, int]]
"""Each running node's, by cell."""


def next_floor(chain: Chain, cells: Collection[str]) -> int:
    """Above every version that readers of these cells were shown. It may be over `SERIAL_MAX`."""
    voids = (each.time.void for each in chain.configurations if each.time)
    floors = (each.serial for each in chain.newest.pool.rebuilds if not set(cells).isdisjoint(each.cells))
    return 2 * max([0, *voids, *floors]) + SERIAL_GAP


def may_raise(chain: Chain, cell: str) -> bool:
    return chain.level >= LEVEL and next_floor(chain, [cell]) <= SERIAL_MAX


def awaiting(chain: Chain, claims: Claims) -> dict[str, list[int]]:
    """The cells that may need a floor, each with its replicas' claims. A silent one's is `FOREVER`."""
    ends = {
        cell: [claims[node].get(cell, 0) if node in claims else FOREVER for node in chain.cell(cell).replicas]
        for cell in sorted(set[str]().union(*claims.values()).intersection(chain.membership.replicas))
    }
    return {cell: each for cell, each in ends.items() if floor_claimed(each) > chain.rebuilt_before(cell)}


def floors_due(chain: Chain, claims: Claims) -> tuple[Rebuild, ...]:
    """A cell gets its floor only once all its replicas have made their claims, so that one is enough."""
    due = defaultdict[tuple[int, int], list[str]](list)
    for cell, ends in awaiting(chain, claims).items():
        if FOREVER not in ends:
            due[floor_claimed(ends), next_floor(chain, [cell])].append(cell)
    return tuple(
        Rebuild(tuple(cells), float(chain.timing.start_s(end)), serial, restored=True)
        for (end, serial), cells in due.items()
    )
