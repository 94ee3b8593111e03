"""The periods whose acknowledgements the nodes' disks may have lost, and which gateways must send again.

They are kept on disk, since a gateway may stay away for any time with its spool intact.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from pathlib import Path

import msgspec

from vicinal.aio import monotonic_s
from vicinal.core.errors import Damaged
from vicinal.core.intervals import union
from vicinal.site.files import unwrap, wrap, write_atomic
from vicinal.storage.maintenance.restoration import read_restoration

log = logging.getLogger(__name__)
NAME, FORMAT, _MAGIC = "outages", 1, b"VICIOUTS"
PERIODS_MAX = 6
"""Beyond this the oldest two become one."""
FRESH_S = 0.01
"""A batch of receipts shares one look at the cells."""
SAVE_S = 1.0

Period = tuple[float, float]


class Resends:
    """`outages` gives each cell's: all its replicas may have come back on old disks."""

    def __init__(self, data_dir: Path, outages: Callable[[], Iterable[Period | None]]) -> None:
        self._path, self._outages = data_dir / NAME, outages
        self._of_peers: dict[str, Collection[Period]] = {}
        self._fellows: set[str] = set()
        self._saved = _read(self._path)
        self._periods = _merged([*self._saved, read_restoration(data_dir)])
        self._told: Counter[str] = Counter()
        self._fresh_until_s = float("-inf")

    def own(self) -> tuple[Period, ...]:
        return tuple(self._periods)

    def hear(self, peer: str, periods: Collection[Period], shares_a_cell: bool = False) -> None:
        """A peer's first news as a fellow replica gives the orders that this node lost, or never had."""
        if not shares_a_cell:
            self._fellows.discard(peer)
        elif peer not in self._fellows:
            self._fellows.add(peer)
            own = self.present()
            lost = [each for each in periods if not any(first <= each[0] < end for first, end in own)]
            self._periods = _merged([*own, *lost])
        self._of_peers[peer] = periods

    def present(self) -> list[Period]:
        """`own`, after a look at the cells."""
        if monotonic_s() >= self._fresh_until_s:
            self._look()
        return self._periods

    def next_for(self, gateway: str, holders: Collection[str] = ()) -> Period | None:
        """A receipt has room for one, so they take turns, newest first.

        One period over them all would have gateways send their whole spool after every outage. `holders` are
        the nodes that its reports are forwarded to, which it may never call itself.
        """
        theirs = [period for holder in holders for period in self._of_peers.get(holder, ())]
        if not (periods := self.present() + _merged(theirs) if theirs else self.present()):
            return None
        self._told[gateway] += 1
        return periods[-self._told[gateway] % len(periods)]

    async def run(self) -> None:
        while True:
            await asyncio.sleep(SAVE_S)
            self._look()
            if (periods := self._periods) != self._saved:
                try:
                    await asyncio.to_thread(
                        write_atomic, self._path, wrap(_MAGIC, FORMAT, msgspec.json.encode(periods))
                    )
                    self._saved = periods
                except OSError as error:
                    log.debug("cannot write %s yet: %s", self._path, error)

    def _look(self) -> None:
        self._fresh_until_s = monotonic_s() + FRESH_S
        if (periods := _merged([*self._periods, *self._outages()])) != self._periods:
            self._periods, self._told = periods, Counter()


def _merged(periods: Iterable[Period | None]) -> list[Period]:
    merged = union(filter(None, periods))
    while len(merged) > PERIODS_MAX:
        merged[:2] = [(merged[0][0], merged[1][1])]
    return merged


def _read(path: Path) -> list[Period]:
    """A damaged file covers all time until it was written."""
    try:
        return msgspec.json.decode(unwrap(_MAGIC, FORMAT, path.read_bytes(), path), type=list[Period])
    except FileNotFoundError:
        return []
    except (Damaged, OSError):
        return [(0.0, path.stat().st_mtime)]
