"""The periods that a history lacks for now."""

from datetime import datetime

import msgspec

from vicinal.core.timing import time_text

GAPS = b"gaps"
"""Their key in an Arrow table's metadata."""


class Gap(msgspec.Struct, frozen=True, omit_defaults=True):
    start: datetime
    end: datetime
    missed: bool = False
    """True if the nodes have yet to fill it in. Otherwise a restart has left it waiting for a dead node."""

    def __str__(self) -> str:
        return f"{time_text(int(self.start.timestamp()))} to {time_text(int(self.end.timestamp()))}"


class Gaps(msgspec.Struct):
    gaps: list[Gap]
    """Oldest first."""


def unfilled(gaps: list[Gap]) -> str:
    """Why a history that must be whole is refused."""
    return f"the nodes missed the windows from {gaps[0]}, and have yet to fill them in"
