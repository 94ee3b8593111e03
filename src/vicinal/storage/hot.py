"""Reports and votes.

A row is a pack of reports, or a part of one, without their gateways. Its `id` is their ids, joined. Its
`body` is a MessagePack list of theirs, or the body itself if there is only one.
"""

import sqlite3
from binascii import unhexlify
from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass

import msgspec

from vicinal.replication.pack import ID_BYTES, IdSet, Pack, StoredReport, merged, split_ids, unpacked
from vicinal.replication.store import Vote
from vicinal.storage.database import Database, Row, explained, insert

REPORTS_A_ROW_MAX = 400
FREE_PAGES_KEPT = 1024
FREE_PAGES_RETURNED = 128
"""After a backlog, each drop gives this many pages back to the file system."""

_VOTE = msgspec.msgpack.Decoder(Vote)
_BODIES = msgspec.msgpack.Decoder(list[bytes])


@dataclass(frozen=True)
class AddReports:
    packs: Sequence[Pack]


@dataclass(frozen=True)
class DropReports:
    window: int
    ids: bytes


@dataclass(frozen=True)
class SaveVote:
    vote: Vote


@dataclass(frozen=True)
class DropVotes:
    window: int
    serial: int


Addition = AddReports | SaveVote
Change = Addition | DropReports | DropVotes


def apply(hot: Database, changes: Sequence[Change]) -> Counter[int]:
    """Makes the changes in order, as one transaction. Returns how each window's number of reports changed."""
    gained: Counter[int] = Counter()
    arrivals: list[Pack] = []
    synced = any(isinstance(change, Addition) for change in changes)
    with hot.writing(synced) as connection:
        for change in changes:
            match change:
                case AddReports(packs):
                    arrivals += packs
                case DropReports(window, ids):
                    gained.update(_add_reports(connection, arrivals))
                    gained[window] -= _drop_reports(hot, window, IdSet(ids))
                    arrivals = []
                case SaveVote(vote):
                    row = (vote.window, vote.serial, msgspec.msgpack.encode(vote))
                    insert(connection, "votes", [row], "REPLACE")
                case DropVotes(window, serial):
                    connection.execute("DELETE FROM votes WHERE window = ? AND serial <= ?", (window, serial))
        gained.update(_add_reports(connection, arrivals))
    return gained


def _add_reports(connection: sqlite3.Connection, packs: list[Pack]) -> dict[int, int]:
    """Returns how many of each window's were new."""
    packs = merged(packs)
    held: defaultdict[int, list[bytes]] = defaultdict(list)
    for window, joined in _ids_by_row(connection, [pack.window for pack in packs]):
        held[window].append(joined)
    new = [pack.without(IdSet(b"".join(held[pack.window]))) for pack in packs]
    insert(connection, "reports", [row for pack in new for row in _rows(pack)], "ABORT")
    return {pack.window: len(pack) for pack in new}


def _drop_reports(hot: Database, window: int, ids: IdSet) -> int:
    """Returns how many it had of them."""
    connection = hot.connection
    held = IdSet(b"".join(joined for _, joined in _ids_by_row(connection, [window])))
    if len(left := held - ids) == len(held):
        return 0
    kept = Pack.joined(window, _packs(hot, [window]) if left else []).without(ids)
    connection.execute("DELETE FROM reports WHERE window = ?", (window,))
    insert(connection, "reports", _rows(kept), "ABORT")
    if connection.execute("PRAGMA freelist_count").fetchall()[0][0] > FREE_PAGES_KEPT:
        for _ in range(FREE_PAGES_RETURNED):
            connection.execute("PRAGMA incremental_vacuum(1)").fetchall()
    return len(held) - len(kept)


def _rows(pack: Pack) -> list[Row]:
    rows: list[Row] = []
    for at in range(0, len(pack), REPORTS_A_ROW_MAX):
        part = pack.bodies[at : at + REPORTS_A_ROW_MAX]
        body = part[0] if len(part) == 1 else msgspec.msgpack.encode(part)
        rows.append((pack.window, pack.ids[ID_BYTES * at : ID_BYTES * (at + len(part))], body))
    return rows


def _ids_by_row(connection: sqlite3.Connection, windows: Collection[int] | None) -> list[tuple[int, bytes]]:
    """Selects many rows as one text, since a thread must win back the GIL for each row that it steps to."""
    where = "1" if windows is None else _among(windows)
    query = f"SELECT group_concat(printf('%d %s', window, hex(id))) FROM reports WHERE {where}"
    text = connection.execute(query).fetchall()[0][0] if windows is None or windows else None
    rows = [row.split(b" ") for row in text.split(b",")] if text else []
    return [(int(window), unhexlify(ids)) for window, ids in rows]


def _among(windows: Collection[int]) -> str:
    return f"window IN ({','.join(map(str, windows))})"


def report_ids(hot: Database) -> dict[int, list[bytes]]:
    found: dict[int, list[bytes]] = {}
    with explained(hot.file.path):
        for window, joined in _ids_by_row(hot.connection, None):
            found.setdefault(window, []).extend(split_ids(joined))
    return found


def reports(hot: Database, *windows: int) -> list[StoredReport]:
    return unpacked(_packs(hot, windows))


def _packs(hot: Database, windows: Collection[int]) -> list[Pack]:
    return [
        Pack(window, ids, [body] if len(ids) == ID_BYTES else _BODIES.decode(body), [])
        for window, ids, body in hot.scan("reports", _among(windows))
    ]


def votes(hot: Database) -> list[Vote]:
    return [_VOTE.decode(row[2]) for row in hot.scan("votes", "1 ORDER BY window, serial")]


def pending(hot: Database) -> dict[int, int]:
    with explained(hot.file.path):
        query = f"SELECT window, sum(length(id)) / {ID_BYTES} FROM reports GROUP BY window"
        return dict(hot.connection.execute(query))
