"""Many reports of one window as one value, so that no step of the protocol runs a statement for each."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from hashlib import blake2b
from itertools import chain

import msgspec
import numpy as np
from numpy.typing import NDArray

from vicinal.core.arrays import Bools, Ints

ID_BYTES = 8
_ID = np.dtype(np.uint64)
_new_hash = blake2b(digest_size=ID_BYTES).copy


def split_ids(joined: bytes) -> list[bytes]:
    ids: list[bytes] = np.frombuffer(joined, f"V{ID_BYTES}", len(joined) // ID_BYTES).tolist()
    return ids


def ids_of(bodies: Iterable[bytes]) -> bytes:
    """The ids of these reports, joined."""
    ids = []
    for body in bodies:
        hashed = _new_hash()
        hashed.update(body)
        ids.append(hashed.digest())
    return b"".join(ids)


def _numbers(joined: bytes) -> NDArray[np.uint64]:
    return np.frombuffer(joined, _ID, len(joined) // ID_BYTES)


class IdSet:
    """Ids of reports, as a sorted array. `bytes` of it gives them joined."""

    __slots__ = ("_sorted",)

    def __init__(self, joined: bytes = b"") -> None:
        self._sorted = ids = np.sort(_numbers(joined))
        if len(ids) > 1 and (repeats := ids[1:] == ids[:-1]).any():
            self._sorted = np.delete(ids, repeats.nonzero()[0])

    def __len__(self) -> int:
        return len(self._sorted)

    def __bytes__(self) -> bytes:
        return self._sorted.tobytes()

    def __sub__(self, other: "IdSet") -> "IdSet":
        return IdSet(self._sorted[~other.has(bytes(self))].tobytes())

    def has(self, joined: bytes) -> Bools:
        """Which of these ids are in the set."""
        ids = _numbers(joined)
        if not len(self):
            return np.zeros(len(ids), bool)
        return np.asarray(self._sorted.take(self._sorted.searchsorted(ids), mode="clip") == ids)

    def in_byte_order(self) -> bytes:
        """The same on every machine."""
        return np.sort(self._sorted.view(">u8")).astype(">u8").tobytes()


class StoredReport(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """One report by itself, as a disk is read and a replica catches up."""

    window: int
    id: bytes
    body: bytes

    @classmethod
    def of(cls, window: int, body: bytes) -> "StoredReport":
        return cls(window, ids_of([body]), body)


class Pack(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Reports that wait for a block to absorb them. The protocol never looks inside a body.

    It names its gateways and does not number them, so it means the same under every sensor list.
    """

    window: int
    ids: bytes
    """Joined."""
    bodies: list[bytes]
    gateways: list[str]
    """Empty if they are not known, since a disk does not keep them."""

    def __post_init__(self) -> None:
        if len(self.ids) != ID_BYTES * len(self.bodies) or len(self.gateways) not in (0, len(self.bodies)):
            raise ValueError("a pack's columns differ in length")

    def __len__(self) -> int:
        return len(self.bodies)

    @classmethod
    def of(cls, window: int, bodies: list[bytes], gateways: list[str]) -> "Pack":
        return cls(window, ids_of(bodies), bodies, gateways)

    @classmethod
    def joined(cls, window: int, packs: Sequence["Pack"]) -> "Pack":
        if len(packs) == 1:
            return packs[0]
        bodies, gateways = list[bytes](), list[str]()
        for pack in packs:
            bodies += pack.bodies
            gateways += pack.gateways
        ids = b"".join([pack.ids for pack in packs])
        return cls(window, ids, bodies, gateways if len(gateways) == len(bodies) else [])

    def take(self, places: Ints) -> "Pack":
        """`places` must rise."""
        if len(places) == len(self):
            return self
        listed = places.tolist()
        gateways = list(map(self.gateways.__getitem__, listed)) if self.gateways else []
        bodies = list(map(self.bodies.__getitem__, listed))
        return Pack(self.window, _numbers(self.ids)[places].tobytes(), bodies, gateways)

    def without(self, known: IdSet) -> "Pack":
        """Those of its reports that are not known, each once."""
        new = self.take((~known.has(self.ids)).nonzero()[0]) if known else self
        if len(IdSet(new.ids)) == len(new):
            return new
        return new.take(np.sort(np.unique(_numbers(new.ids), return_index=True)[1]))

    def reports(self) -> list[StoredReport]:
        return [
            StoredReport(self.window, *each) for each in zip(split_ids(self.ids), self.bodies, strict=True)
        ]


def merged(packs: Iterable[Pack]) -> list[Pack]:
    """One pack for each window that has reports. There is nearly always only one."""
    by_window: defaultdict[int, list[Pack]] = defaultdict(list)
    for pack in filter(None, packs):
        by_window[pack.window].append(pack)
    return [Pack.joined(window, some) for window, some in by_window.items()]


def packed(reports: Iterable[StoredReport], gateways: Sequence[str] = ()) -> list[Pack]:
    """One pack for each window. `gateways` has a name for each report, or none."""
    by_window: defaultdict[int, list[tuple[int, StoredReport]]] = defaultdict(list)
    for place, report in enumerate(reports):
        by_window[report.window].append((place, report))
    return [
        Pack(
            window,
            b"".join([report.id for _, report in some]),
            [report.body for _, report in some],
            [gateways[place] for place, _ in some] if gateways else [],
        )
        for window, some in by_window.items()
    ]


def unpacked(packs: Iterable[Pack]) -> list[StoredReport]:
    return list(chain.from_iterable(pack.reports() for pack in packs))
