"""What a replica keeps of the spans that it has evicted: a row for each, and for a while its summaries."""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from vicinal.core.errors import Damaged
from vicinal.replication.store import Pointer, Stub
from vicinal.site.files import make_folder, unwrap, wrap, write_atomic
from vicinal.storage.database import Database, explained, insert
from vicinal.storage.files import CellFiles
from vicinal.storage.serials import Span

SUMMARIES_FORMAT = 1
_MAGIC = b"VICISUMS"
_POINTERS = msgspec.msgpack.Decoder(Pointer)


class Evicted(NamedTuple):
    """A `Stub` as it is stored."""

    span: Span
    pointer: Pointer

    @classmethod
    def of(cls, stub: Stub) -> "Evicted":
        return cls(Span.empty(stub.span).raised(stub.serials), stub.pointer)

    def stub(self, files: CellFiles) -> Stub:
        summaries = read_summaries(files, self) if self.pointer.summaries else {}
        pointer = msgspec.structs.replace(self.pointer, summaries=bool(summaries))
        return Stub(self.span.number, self.span.serials(), pointer, summaries)


class Held(NamedTuple):
    """All that a replica has of a span."""

    span: Span
    """Each window's highest serial."""
    local: Span
    """What the history file holds."""
    evicted: Evicted | None

    @classmethod
    def of(cls, local: Span, evicted: Evicted | None) -> "Held":
        if evicted is None or not local.count:
            return cls(evicted.span if evicted else local, local, evicted)
        higher = {w: serial for w, serial in local.serials().items() if serial > evicted.span.serial(w)}
        return cls(evicted.span.raised(higher), local, evicted)

    def is_on_disk(self, window: int) -> bool:
        return self.local.serial(window) == self.span.serial(window)


def select(stubs: Database, where: str = "1", *arguments: int) -> dict[int, Evicted]:
    rows = stubs.scan("stubs", where, *arguments)
    return {row[0]: Evicted(Span(*row[:4]), _POINTERS.decode(row[4])) for row in rows}


def write(stubs: Database, evicted: Iterable[Evicted], deleted: Iterable[int] = ()) -> None:
    rows = [(*msgspec.structs.astuple(span), msgspec.msgpack.encode(pointer)) for span, pointer in evicted]
    with stubs.writing() as connection:
        insert(connection, "stubs", rows, "REPLACE")
        connection.executemany("DELETE FROM stubs WHERE span = ?", [(number,) for number in deleted])


def write_summaries(files: CellFiles, stub: Stub) -> None:
    path = files.summaries(stub.span)
    with explained(path):
        make_folder(path.parent)
        body = msgspec.msgpack.encode((stub.pointer.generation, stub.summaries))
        write_atomic(path, wrap(_MAGIC, SUMMARIES_FORMAT, body))


def read_summaries(files: CellFiles, evicted: Evicted) -> dict[int, bytes]:
    """By window. There are none if the file is gone, damaged or of another generation."""
    path = files.summaries(evicted.span.number)
    try:
        body = unwrap(_MAGIC, SUMMARIES_FORMAT, path.read_bytes(), path)
    except (OSError, Damaged):
        return {}
    generation, held = msgspec.msgpack.decode(body, type=tuple[str, dict[int, bytes]])
    if generation != evicted.pointer.generation:
        return {}
    return {w: summary for w, summary in held.items() if evicted.span.serial(w)}
