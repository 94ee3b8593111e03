"""The files of one cell on one node, and their tables."""

from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from vicinal.storage.database import File, Schema
from vicinal.storage.datadir import CELLS, Stamp, owner_of

_HOT = Schema(
    {
        "reports": "window INTEGER, id BLOB, body BLOB, UNIQUE (window, id)",
        "votes": "window INTEGER, serial INTEGER, vote BLOB, UNIQUE (window, serial)",
    },
    shrinks=True,
    page_bytes=16384,
)
_HISTORY = Schema(
    {
        "summaries": "window INTEGER PRIMARY KEY, serial INTEGER, summary BLOB",
        "details": "window INTEGER PRIMARY KEY, serial INTEGER, used BLOB, detail BLOB",
    },
    tidy=(
        "DELETE FROM summaries WHERE (window, serial) NOT IN (SELECT window, serial FROM details)",
        "DELETE FROM details WHERE (window, serial) NOT IN (SELECT window, serial FROM summaries)",
    ),
)
_INDEX = Schema({"spans": "span INTEGER PRIMARY KEY, count INTEGER, digest INTEGER, packed BLOB, seal BLOB"})
_STUBS = Schema(
    {"stubs": "span INTEGER PRIMARY KEY, count INTEGER, digest INTEGER, packed BLOB, pointer BLOB"}
)


@dataclass(frozen=True)
class CellFiles:
    data_dir: Path
    cell: str

    @cached_property
    def _owner(self) -> Stamp:
        return owner_of(self.data_dir)

    def _file(self, path: Path, schema: Schema) -> File:
        return File(path, self.cell, schema, self._owner.site, self._owner.labelled)

    @cached_property
    def folder(self) -> Path:
        return self.data_dir / CELLS / self.cell

    @property
    def hot(self) -> File:
        """Reports and votes, which go once a block has absorbed them."""
        return self._file(self.folder / "hot.db", _HOT)

    @property
    def index(self) -> File:
        """What each history file holds. It can be rebuilt from them."""
        return self._file(self.folder / "index.db", _INDEX)

    @property
    def stubs(self) -> File:
        """The evicted spans. It is made with the first."""
        return self._file(self.folder / "stubs.db", _STUBS)

    def summaries(self, span: int) -> Path:
        """The file of an evicted span's summaries, kept while late data can still reach it."""
        return self.folder / "summaries" / str(span)

    @property
    def checkpoint(self) -> Path:
        return self.folder / "estimator.bin"

    @property
    def scrubbed(self) -> Path:
        """The span that the background check for damage has reached."""
        return self.folder / "scrubbed"

    @property
    def archive_scrubbed(self) -> Path:
        """The same, of the archive's objects."""
        return self.folder / "archive-scrubbed"

    def span_of(self, path: Path) -> int | None:
        """The span of a history file, or None for any other file."""
        return int(path.stem) if path.parent == self.folder / "history" else None

    def history(self, span: int) -> File:
        """The committed blocks of one span."""
        return self._file(self.folder / "history" / f"{span}.db", _HISTORY)

    def history_spans(self) -> list[int]:
        names = (path.stem for path in (self.folder / "history").glob("*.db"))
        return sorted(int(name) for name in names if name.isascii() and name.isdecimal())
