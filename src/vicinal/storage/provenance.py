"""What a node knows of disks that have been replaced: its own, and those of its peers.

Once every replica of a cell has an empty disk, nothing in the cell shows that it had run. These notes do, so
that its earlier versions get a floor. See `vicinal.replication.recovery.floor_claim`.
"""

from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged
from vicinal.site.files import unwrap, wrap, write_atomic

FORMAT = 1
NAME = "provenance"
_MAGIC = b"VICIPROV"


class Provenance(msgspec.Struct, frozen=True):
    emptied_s: float = 0.0
    """When the node learned that its disk had taken the place of an earlier one, or zero."""
    sound_peers: tuple[str, ...] = ()
    """The nodes that it has heard with a sound disk. One of them that starts as new has been emptied."""


def read_provenance(data_dir: Path) -> Provenance:
    """A damaged note counts as an emptying when it was written, which at worst raises versions."""
    path = data_dir / NAME
    try:
        return msgspec.json.decode(unwrap(_MAGIC, FORMAT, path.read_bytes(), path), type=Provenance)
    except (FileNotFoundError, NotADirectoryError):
        return Provenance()
    except Damaged:
        return Provenance(path.stat().st_mtime)


def write_provenance(data_dir: Path, provenance: Provenance) -> None:
    write_atomic(data_dir / NAME, wrap(_MAGIC, FORMAT, msgspec.json.encode(provenance)))
