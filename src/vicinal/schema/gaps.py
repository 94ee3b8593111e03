"""The periods that a clean restart beside a dead replica has left unconfirmed."""

from datetime import datetime

import msgspec

from vicinal.core.timing import time_text

GAPS = b"gaps"
"""Their key in an Arrow table's metadata."""


class Gap(msgspec.Struct, frozen=True):
    start: datetime
    end: datetime

    def __str__(self) -> str:
        return f"{time_text(int(self.start.timestamp()))} to {time_text(int(self.end.timestamp()))}"


class Gaps(msgspec.Struct):
    gaps: list[Gap]
    """Oldest first."""
