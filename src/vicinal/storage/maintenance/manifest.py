"""A backup's manifest: what it holds, with a checksum for each file."""

from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged, InputError
from vicinal.site.files import SECRET, unwrap, wrap, write_new
from vicinal.site.site import Site
from vicinal.storage.datadir import CELLS, STAMP, Stamp

FORMAT, RECORDS_LEVEL = 4, 3
"""One with no `records` is written as format 3, or with no stubs either as 2, for the releases before."""
MANIFEST = "manifest"
_MAGIC = b"VICIBACK"


class SavedSpan(msgspec.Struct, frozen=True):
    windows: int
    digest: int
    sha256: str


class SavedCell(msgspec.Struct, frozen=True):
    hot_sha256: str
    spans: dict[int, SavedSpan]
    stubs_sha256: str = ""
    evicted_spans: int = 0
    """The backup has only their stubs."""

    @property
    def windows(self) -> int:
        return sum(span.windows for span in self.spans.values())


class Manifest(msgspec.Struct, frozen=True):
    stamp: Stamp
    taken_s: float
    """The backup holds all that the node had stored by this time."""
    cells: dict[str, SavedCell]
    credentials: bytes = b""
    """The list in force, which may be newer than the bundle of the node that is restored. From format 2."""
    records: dict[str, str] | msgspec.UnsetType = msgspec.UNSET
    """The SHA-256 of the timeline, the floor of retention, the settings and the changes, by their paths."""


def read_manifest(backup: Path, site: Site) -> Manifest:
    path = backup / MANIFEST
    if not path.exists() and ((backup / STAMP).exists() or not (backup / CELLS).is_dir()):
        raise InputError(f"{backup} is not a backup: it has no {MANIFEST}")
    try:
        data = path.read_bytes()
    except OSError as error:
        raise Damaged(f"{path} cannot be read ({error.strerror})") from None
    manifest = msgspec.json.decode(unwrap(_MAGIC, FORMAT, data, path), type=Manifest)
    if manifest.stamp.site != site.id:
        raise InputError(f"{backup} is a backup of another site")
    return manifest


def write_manifest(backup: Path, manifest: Manifest) -> None:
    has_stubs = any(cell.stubs_sha256 for cell in manifest.cells.values())
    format_ = FORMAT if manifest.records is not msgspec.UNSET else 3 if has_stubs else 2
    write_new(backup / MANIFEST, wrap(_MAGIC, format_, msgspec.json.encode(manifest)), SECRET)
