"""Reports and votes."""

import sqlite3
from binascii import unhexlify
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from vicinal.replication.store import StoredReport, Vote
from vicinal.storage.database import ROWS_PER_STATEMENT, Database, Row, explained, insert

FREE_PAGES_KEPT = 4096
FREE_PAGES_RETURNED = 512
"""After a backlog, each drop gives this many pages back to the file system."""

_VOTE = msgspec.msgpack.Decoder(Vote)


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
    """In order, as one transaction. Returns how each window's number of reports changed."""
    gained: Counter[int] = Counter()
    arrivals: defaultdict[int, list[Row]] = defaultdict(list)
    synced = any(isinstance(change, Addition) for change in changes)
    with hot.writing(synced) as connection:
        for change in changes:
            match change:
                case AddReports(reports):
                    for report in reports:
                        arrivals[report.window].append((report.window, report.id, report.body))
                case DropReports(window, ids):
                    gained[window] += insert(connection, "reports", arrivals.pop(window, []), "IGNORE")
                    gained[window] -= _drop_reports(connection, window, ids)
                case SaveVote(vote):
                    row = (vote.window, vote.serial, msgspec.msgpack.encode(vote))
                    insert(connection, "votes", [row], "REPLACE")
                case DropVotes(window, serial):
                    connection.execute("DELETE FROM votes WHERE window = ? AND serial <= ?", (window, serial))
        for window, rows in arrivals.items():
            gained[window] += insert(connection, "reports", rows, "IGNORE")
    return gained


def _drop_reports(connection: sqlite3.Connection, window: int, ids: list[bytes]) -> int:
    dropped = 0
    for at in range(0, len(ids), ROWS_PER_STATEMENT):
        part = ids[at : at + ROWS_PER_STATEMENT]
        statement = f"DELETE FROM reports WHERE window = ? AND id IN ({','.join('?' * len(part))})"
        dropped += connection.execute(statement, (window, *part)).rowcount
    if connection.execute("PRAGMA freelist_count").fetchall()[0][0] > FREE_PAGES_KEPT:
        for _ in range(FREE_PAGES_RETURNED):
            connection.execute("PRAGMA incremental_vacuum(1)").fetchall()
    return dropped


def reports(hot: Database, window: int) -> list[StoredReport]:
    """As a single row of text: a thread must win back the GIL for each row, which a busy loop makes slow."""
    query = "SELECT group_concat(printf('%d %s %s', crc, hex(id), hex(body))) FROM reports WHERE window = ?"
    with explained(hot.file.path):
        text = hot.connection.execute(query, (window,)).fetchall()[0][0]
    rows = (row.split(b" ") for row in text.split(b",")) if text else ()
    return [
        StoredReport(*hot.checked("reports", (int(crc), window, unhexlify(id_), unhexlify(body))))
        for crc, id_, body in rows
    ]


def votes(hot: Database) -> list[Vote]:
    return [_VOTE.decode(row[2]) for row in hot.scan("votes", "1 ORDER BY window, serial")]


def pending(hot: Database) -> dict[int, int]:
    with explained(hot.file.path):
        return dict(hot.connection.execute("SELECT window, count(*) FROM reports GROUP BY window"))
