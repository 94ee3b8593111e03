"""Keeps a node's offset from its machine's monotonic clock, by which a later start sees a jump of time."""

from contextlib import suppress
from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged
from vicinal.core.process import boot_id, suspended_s
from vicinal.site.files import unwrap, wrap, write_atomic

FORMAT = 1
NAME = "uptime"
_MAGIC = b"VICIUPTM"


class _Uptime(msgspec.Struct, frozen=True):
    boot: str
    booted_s: float
    """When the machine was booted, by the time that the node last ran with."""


def save_offset(data_dir: Path, offset_s: float) -> None:
    """If it cannot, the gateways' monotonic clocks must do."""
    uptime = msgspec.json.encode(_Uptime(boot_id(), offset_s - suspended_s()))
    with suppress(OSError):
        write_atomic(data_dir / NAME, wrap(_MAGIC, FORMAT, uptime))


def read_offset_s(data_dir: Path) -> float | None:
    """None unless it was saved in this boot of the machine."""
    path = data_dir / NAME
    try:
        left = msgspec.json.decode(unwrap(_MAGIC, FORMAT, path.read_bytes(), path), type=_Uptime)
    except (OSError, Damaged):
        return None
    return left.booted_s + suspended_s() if left.boot == boot_id() else None
