"""Reports and votes.

A row holds the reports of one window that were written together. Its `id` is their ids, joined. Its `body`
is a MessagePack list of theirs, or the body itself if there is only one.
"""

import sqlite3
from binascii import unhexlify
from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from vicinal.replication.store import ID_BYTES, StoredReport, Vote, by_window, split_ids
from vicinal.storage.database import Database, Row, explained, insert

REPORTS_A_ROW_MAX = 400
FREE_PAGES_KEPT = 1024
FREE_PAGES_RETURNED = 128
"""After a backlog, each drop gives this many pages back to the file system."""

_VOTE = msgspec.msgpack.Decoder(Vote)
_BODIES = msgspec.msgpack.Decoder(list[bytes])


@dataclass(frozen=True)
class AddReports:
    reports: Sequence[StoredReport]


@dataclass(frozen=True)
class DropReports:
    window: int
    ids: list[bytes]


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
    arrivals: list[StoredReport] = []
    synced = any(isinstance(change, Addition) for change in changes)
    with hot.writing(synced) as connection:
        for change in changes:
            match change:
                case AddReports(reports):
                    arrivals += reports
                case DropReports(window, ids):
                    gained.update(_add_reports(connection, arrivals))
                    gained[window] -= _drop_reports(hot, window, set(ids))
                    arrivals = []
                case SaveVote(vote):
                    row = (vote.window, vote.serial, msgspec.msgpack.encode(vote))
                    insert(connection, "votes", [row], "REPLACE")
                case DropVotes(window, serial):
                    connection.execute("DELETE FROM votes WHERE window = ? AND serial <= ?", (window, serial))
        gained.update(_add_reports(connection, arrivals))
    return gained


def _add_reports(connection: sqlite3.Connection, reports: list[StoredReport]) -> dict[int, int]:
    """Returns how many of each window's were new."""
    pairs = [(report.id, report.body) for report in reports]
    new = {window: dict(some) for window, some in by_window(reports, pairs).items()}
    held: defaultdict[int, list[bytes]] = defaultdict(list)
    for window, joined in _ids_by_row(connection, new):
        held[window].append(joined)
    for window, rows in held.items():
        ids = np.sort(np.frombuffer(b"".join([*rows, *new[window]]), f"u{ID_BYTES}"))
        for repeated in split_ids(ids[1:][ids[1:] == ids[:-1]].tobytes()):
            new[window].pop(repeated, None)
    insert(connection, "reports", [row for window in new for row in _rows(window, new[window])], "ABORT")
    return {window: len(bodies) for window, bodies in new.items()}


def _drop_reports(hot: Database, window: int, ids: set[bytes]) -> int:
    connection, held = hot.connection, b"".join(row[1] for row in _ids_by_row(hot.connection, [window]))
    if ids.isdisjoint(held_ids := split_ids(held)):
        return 0
    kept = {} if ids.issuperset(held_ids) else {r.id: r.body for r in reports(hot, window) if r.id not in ids}
    connection.execute("DELETE FROM reports WHERE window = ?", (window,))
    insert(connection, "reports", _rows(window, kept), "ABORT")
    if connection.execute("PRAGMA freelist_count").fetchall()[0][0] > FREE_PAGES_KEPT:
        for _ in range(FREE_PAGES_RETURNED):
            connection.execute("PRAGMA incremental_vacuum(1)").fetchall()
    return len(held_ids) - len(kept)


def _rows(window: int, bodies_by_id: dict[bytes, bytes]) -> list[Row]:
    ids, bodies, rows = list(bodies_by_id), list(bodies_by_id.values()), []
    for at in range(0, len(ids), REPORTS_A_ROW_MAX):
        part = bodies[at : at + REPORTS_A_ROW_MAX]
        body = part[0] if len(part) == 1 else msgspec.msgpack.encode(part)
        rows.append((window, b"".join(ids[at : at + len(part)]), body))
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
    found = []
    for window, ids, body in hot.scan("reports", _among(windows)):
        bodies = [body] if len(ids) == ID_BYTES else _BODIES.decode(body)
        found += [StoredReport(window, *each) for each in zip(split_ids(ids), bodies, strict=True)]
    return found


def votes(hot: Database) -> list[Vote]:
    return [_VOTE.decode(row[2]) for row in hot.scan("votes", "1 ORDER BY window, serial")]


def pending(hot: Database) -> dict[int, int]:
    with explained(hot.file.path):
        query = f"SELECT window, sum(length(id)) / {ID_BYTES} FROM reports GROUP BY window"
        return dict(hot.connection.execute(query))
