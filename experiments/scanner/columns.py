"""Reports as columns: no Python statement runs for each report, and no object is kept for one."""

import pickle
import struct
from hashlib import blake2b
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from scipy.linalg.lapack import dpptrf
from vicinal.core.quantities.channels import has_leq
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.reports.report import FORMAT, Report, part_type
from vicinal.core.timing import TIME_S_MAX
from vicinal.site.auth.bearer import token_proof

READINGS = 10
PART = part_type(READINGS)
FIELDS = "counts", "means", "leqs", "covariance", "leq_sds", "parts"
_arrays = [attrgetter(name) for name in FIELDS]
UNITS, EMPTY = (2, 4, 4, 4, 4, PART.itemsize), b"\xc4\x00"
USUAL = msgspec.msgpack.encode({"plan": 1, "format": FORMAT, "schedule": 1, "steady": True})[1:]
"""A real node learns the few standings that are usual from batches that it has decoded in full."""
decode = msgspec.msgpack.Decoder(Report).decode


def column(values, kind, size):
    return np.fromiter(values, kind, size)


def spans(starts, sizes, step=1):
    """The places of these ranges, end to end."""
    ends = step * sizes.cumsum()
    return np.repeat(starts - ends + step * sizes, sizes) + np.arange(0, ends[-1] if len(ends) else 0, step)


class Table:
    """One sensor list. A gateway is its place in the list."""

    def __init__(self, folder: Path) -> None:
        self.site, rows, self.cells, self.made = pickle.loads((folder / "city.pickle").read_bytes())
        self.names, digests, self.rosters, self.tokens, self.links = map(list, zip(*rows, strict=True))
        self.proofs = list(map(token_proof, self.tokens))
        self.digest = np.array(digests, np.int64)
        self.size = np.array(list(map(len, self.rosters)))
        self.start = self.size.cumsum() - self.size
        self.kind = np.frombuffer(b"".join(self.rosters), np.uint8)
        self.has_leq = has_leq(Kinds())[self.kind]
        self.leqs = np.add.reduceat(self.has_leq.astype(int), self.start)
        encoded = np.array(
            list(map(msgspec.msgpack.encode, self.names)), "S8"
        )  # Longer names need more words.
        self.name_bytes, self.name_word = np.strings.str_len(encoded), encoded.view("<u8")
        self.name_mask = ~np.uint64(0) >> (64 - 8 * self.name_bytes).astype(np.uint64)
        number = {name: at for at, name in enumerate(self.names)}
        self.own, self.halo = np.zeros((2, len(self.cells), len(rows)), bool)
        for at, (_, own, halo, _) in enumerate(self.cells):
            self.own[at, [number[name] for name in own]] = True
            self.halo[at, [number[name] for name in halo]] = True

    def report(self, number: int, window: int) -> bytes:
        lent = self.made[self.rosters[number]]
        ours = {"gateway": self.names[number], "roster": int(self.digest[number]), "site": self.site}
        return msgspec.msgpack.encode(
            msgspec.structs.replace(lent[(number + window) % len(lent)], window=window, **ours)
        )


class Scanner:
    """Reads many MessagePack values side by side, with a place in each. One of another form loses its `ok`."""

    def __init__(self, data: bytes, starts: np.ndarray, ends: np.ndarray) -> None:
        self.bytes, self.at, self.ends = np.frombuffer(data + bytes(256), np.uint8), starts, ends
        self.ok = np.ones(len(starts), bool)

    def peek(self, kind: str) -> np.ndarray:
        size = np.dtype(kind).itemsize
        return np.ndarray(len(self.bytes) - size + 1, kind, self.bytes, strides=1)[
            np.minimum(self.at, self.ends)
        ]

    def take(self, kind: str) -> np.ndarray:
        values = self.peek(kind)
        self.at = self.at + values.itemsize
        return values

    def expect(self, text: bytes) -> None:
        self.ok &= self.take(f"S{len(text)}") == text

    def name(self, table: Table, gateways: np.ndarray) -> None:
        self.ok &= self.peek("<u8") & table.name_mask[gateways] == table.name_word[gateways]
        self.at = self.at + table.name_bytes[gateways]

    def blob(self) -> tuple[np.ndarray, np.ndarray]:
        word = self.peek(">u4").astype(np.intp)
        long = word >> 24 == 0xC5
        self.ok &= word >> 25 == 0xC4 >> 1
        starts, sizes = self.at + 2 + long, np.where(long, word >> 8 & 0xFFFF, word >> 16 & 0xFF)
        self.at = starts + sizes
        return starts, sizes


class Columns(NamedTuple):
    """For each of `FIELDS`: the reports' bytes end to end, and how many each has."""

    data: list[bytes]
    lengths: list[np.ndarray]

    @classmethod
    def of(cls, reports: list[Report]) -> "Columns":
        fields = [list(map(get, reports)) for get in _arrays]
        return cls(list(map(b"".join, fields)), [column(map(len, f), np.intp, len(f)) for f in fields])

    @classmethod
    def cut(cls, data: np.ndarray, fields: list[tuple[np.ndarray, np.ndarray]], kept) -> "Columns":
        found = []
        for (starts, sizes), unit in zip(fields, UNITS, strict=True):
            items, counts = np.ndarray(len(data) - unit + 1, f"V{unit}", data, strides=1), sizes[kept] // unit
            found.append(items[spans(starts[kept], counts, unit)].tobytes())
        return cls(found, [sizes[kept] for _, sizes in fields])


def scan_batches(table: Table, gateways: np.ndarray, bodies: list[bytes]):
    """Finds the batches that have one report and the usual standing, and so need no order, terms or status.

    Returns a scanner of their reports, `sent_s`, and the time of `acknowledged`. Others take today's code.
    """
    ends = (sizes := column(map(len, bodies), np.intp, len(bodies))).cumsum()
    scanner = Scanner(b"".join(bodies), ends - sizes, ends)
    (
        scanner.expect(b"\xde\x00\x08\xa7gateway"),
        scanner.name(table, gateways),
        scanner.expect(b"\xa6sent_s\xcb"),
    )
    sent_s, _, (starts, sizes) = scanner.take(">f8"), scanner.expect(b"\xa7reports\x91"), scanner.blob()
    scanner.expect(USUAL + b"\xacacknowledged\x92\xce"), scanner.take(">u4"), scanner.expect(b"\xcb")
    acknowledged_s = scanner.take(">f8")
    scanner.ok &= scanner.at == ends
    scanner.at, scanner.ends = np.minimum(starts, ends), np.minimum(starts + sizes, ends)
    return scanner, sent_s, acknowledged_s


def scan_reports(table: Table, gateways: np.ndarray, scanner: Scanner):
    """Returns the windows, and where each of `FIELDS` is. A report with a rare field loses its `ok`."""
    scanner.expect(b"\xdc\x00\x11")
    formats, _, _ = scanner.take("u1"), scanner.name(table, gateways), scanner.expect(b"\xce")
    windows, marks, digests = scanner.take(">u4"), scanner.take("u1"), scanner.take(">i8")
    scanner.ok &= (digests == table.digest[gateways]) & (marks == np.where(digests < 0, 0xD3, 0xCF))
    fields = [scanner.blob() for _ in range(3)]
    scanner.expect(EMPTY)
    fields += [scanner.blob() for _ in range(2)]
    scanner.expect(EMPTY + msgspec.msgpack.encode(table.site))
    scanner.ok &= scanner.take("u1") | 1 == 0xC3
    scanner.expect(EMPTY * 3)
    fields.append(scanner.blob())
    scanner.ok &= (scanner.at == scanner.ends) & (formats >= 1) & (formats <= FORMAT)
    scanner.ok &= (fields[5][1] == 0) | (formats == FORMAT)
    return windows.astype(np.int64), fields


def check(table: Table, gateways: np.ndarray, scanner: Scanner) -> tuple[np.ndarray, np.ndarray]:
    """Which reports are surely sound, and their windows. The rest go to `find_faults`, which says why."""
    (windows, fields), sound, size = scan_reports(table, gateways, scanner), scanner.ok, table.size[gateways]
    counts, means, leqs, covariance, leq_sds, parts = (sizes for _, sizes in fields)
    sound &= (counts == 2 * size) & (means == 4 * size) & (leqs == 4 * table.leqs[gateways])
    sound &= (
        (covariance % 4 == 0)
        & (leq_sds % 4 == 0)
        & (parts % PART.itemsize == 0)
        & (windows < TIME_S_MAX / 10)
    )
    while len(at := sound.nonzero()[0]):
        if not len(wrong := _faults(table, gateways[at], Columns.cut(scanner.bytes, fields, at))):
            break
        sound[at[wrong]] = False
    return sound, windows


def _impossible(values, heard):
    return np.where(heard, ~np.isfinite(values), values == values)


def _faults(table: Table, gateways: np.ndarray, columns: Columns) -> np.ndarray:
    count, size = len(gateways), table.size[gateways]
    sensors, owner = spans(table.start[gateways], size), np.arange(count).repeat(size)
    counts, parts = np.frombuffer(columns.data[0], "<u2"), np.frombuffer(columns.data[5], PART)
    means, leqs, covariance, leq_sds = (np.frombuffer(each, "<f4") for each in columns.data[1:5])
    heard, loud = counts > 0, table.has_leq[sensors]
    part = (heard & (counts < READINGS)).nonzero()[0]
    triangle, sizes = np.unique(owner[part] * 256 + table.kind[sensors[part]], return_counts=True)
    entries, placed = sizes * (sizes + 1) // 2, part[columns.lengths[5][owner[part]] > 0]
    misfit = 4 * np.bincount(triangle >> 8, entries, count) != columns.lengths[3]
    misfit |= 4 * np.bincount(owner[part], loud[part], count) != columns.lengths[4]
    misfit |= PART.itemsize * np.bincount(owner[placed], minlength=count) != columns.lengths[5]
    if misfit.any():
        return misfit.nonzero()[0]
    first, numbers = entries.cumsum() - entries, covariance.astype(float)
    singular, two = ~(numbers[first] > 0), (sizes == 2).nonzero()[0]
    singular[two] |= ~(numbers[first[two]] * numbers[first[two] + 2] > numbers[first[two] + 1] ** 2)
    for at in (sizes > 2).nonzero()[0].tolist():
        singular[at] = dpptrf(sizes[at], numbers[first[at] : first[at] + entries[at]])[1]
    odd_parts = ~np.isfinite(parts["mean"]) | _impossible(parts["leq"], loud[placed])
    return np.concatenate(
        [
            owner[(counts > READINGS) | _impossible(means, heard)],
            owner[loud][_impossible(leqs, heard[loud])],
            (triangle >> 8)[singular],
            (triangle >> 8).repeat(entries)[~np.isfinite(numbers)],
            owner[part[loud[part]]][~((leq_sds > 0) & np.isfinite(leq_sds))],
            owner[placed][odd_parts | ~parts["periods"].any(axis=1)],
        ]
    )


def ids_of(bodies: list[bytes]) -> np.ndarray:
    """The same ids as `StoredReport.of` gives."""
    return np.frombuffer(b"".join([blake2b(body, digest_size=8).digest() for body in bodies]), "<u8")


class Pack:
    """One cell's reports of one window, as one value. It is stored, copied and built from as it is."""

    HEAD = struct.Struct("<HHIq")

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.cell, self.via, count, self.window = self.HEAD.unpack_from(data)
        self.ids = np.frombuffer(data, "<u8", count, 16)
        self.gateways, self.lengths = np.frombuffer(data, "<u4", 2 * count, 16 + 8 * count).reshape(2, -1)

    @classmethod
    def of(cls, cell: int, via: int, window: int, gateways, ids, bodies: list[bytes]) -> "Pack":
        head, lengths = cls.HEAD.pack(cell, via, len(ids), window), column(map(len, bodies), "<u4", len(ids))
        return cls(
            b"".join([head, ids.tobytes(), gateways.astype("<u4").tobytes(), lengths.tobytes(), *bodies])
        )


def gather(table: Table, packs: list[Pack], wanted: np.ndarray) -> tuple[np.ndarray, Columns]:
    """The gateways and columns of the `wanted` gateways' reports, each once."""
    offsets = np.cumsum([0] + [len(pack.data) for pack in packs])
    ends = np.concatenate(
        [at + 16 * (len(p.ids) + 1) + p.lengths.cumsum(dtype=int) for at, p in zip(offsets, packs)]
    )
    ids, gateways, sizes = (
        np.concatenate(list(map(attrgetter(n), packs))) for n in ("ids", "gateways", "lengths")
    )
    at = wanted[gateways].nonzero()[0]
    at = at[np.sort(np.unique(ids[at], return_index=True)[1])]
    scanner = Scanner(b"".join([pack.data for pack in packs]), ends[at] - sizes[at], ends[at])
    _, fields = scan_reports(table, gateways := gateways[at], scanner)
    return gateways[scanner.ok], Columns.cut(scanner.bytes, fields, scanner.ok)


def fill(table: Table, gateways: np.ndarray, columns: Columns, into: np.ndarray, errors: bool) -> int:
    """Writes count, mean, Leq, sd and the Leq's sd for each sensor. Returns how many are out of range."""
    size = table.size[gateways]
    sensors, counts = spans(table.start[gateways], size), np.frombuffer(columns.data[0], "<u2")
    means, leqs, covariance, leq_sds = (np.frombuffer(each, "<f4") for each in columns.data[1:5])
    loud = table.has_leq[sensors]
    into[0, sensors], into[1, sensors], into[2, sensors[loud]] = counts, means, leqs
    if errors:
        part = ((counts > 0) & (counts < READINGS)).nonzero()[0]
        group = np.searchsorted(size.cumsum(), part, "right") * 256 + table.kind[sensors[part]]
        order = group.argsort(kind="stable")
        rows = 1 + np.arange(len(part)) - group[order].searchsorted(group[order])
        into[3, sensors[part[order]]] = np.sqrt(covariance[rows.cumsum() - 1])
        into[4, sensors[part[loud[part]]]] = leq_sds
    return int(((means < -1e3) | (means > 1e4)).sum())
