"""How an operator steers and inspects a gateway: through files in its data folder, running or not."""

from pathlib import Path

import msgspec

from vicinal.core.errors import InputError
from vicinal.site.files import make_folder, sync, sync_with_name

HOLD = "hold"
TRUST_CLOCK = "trust-clock"
STATUS = "status.json"


class GatewayState(msgspec.Struct, frozen=True):
    gateway: str
    time_s: float
    held: bool
    clock_vouched: bool
    backlog: int
    withheld: int
    """Reports that were filed under a clock that was never verified."""
    refused: int
    spool_bytes: int
    counters: dict[str, int]
    """Since the process started."""
    notices: list[str]
    last_error: str
    format: int = 1


def hold(data_dir: Path) -> None:
    """The gateway sends nothing until `resume`. It goes on closing and spooling windows."""
    make_folder(data_dir)
    _raise_flag(data_dir / HOLD)


def _raise_flag(path: Path) -> None:
    path.touch()
    sync_with_name(path)


def _lower_flag(path: Path) -> None:
    if path.exists():
        path.unlink(missing_ok=True)
        sync(path.parent)


def resume(data_dir: Path) -> None:
    _lower_flag(data_dir / HOLD)


def is_held(data_dir: Path) -> bool:
    return (data_dir / HOLD).exists()


def trust_clock(data_dir: Path) -> None:
    """Releases the reports that earlier clocks filed, on the operator's word that those were right."""
    _raise_flag(data_dir / TRUST_CLOCK)


def take_trust_clock(data_dir: Path) -> bool:
    asked = (data_dir / TRUST_CLOCK).exists()
    if asked:
        _lower_flag(data_dir / TRUST_CLOCK)
    return asked


def write_status(data_dir: Path, status: GatewayState) -> None:
    draft = data_dir / f"{STATUS}.new"
    draft.write_bytes(msgspec.json.format(msgspec.json.encode(status)))
    draft.replace(data_dir / STATUS)


def read_status(data_dir: Path) -> GatewayState:
    """A running gateway rewrites it every half minute, and when it stops."""
    try:
        return msgspec.json.decode((data_dir / STATUS).read_bytes(), type=GatewayState)
    except (FileNotFoundError, msgspec.DecodeError):
        raise InputError(f"no gateway has written its status in {data_dir} yet") from None
