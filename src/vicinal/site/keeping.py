"""What the operator has asked to keep, and where. Nothing is deleted or evicted except by `keeping`."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from vicinal.core.settings.archive_settings import ArchiveSettings
from vicinal.core.settings.configuration import Name, SharedSettings


class Keeping(NamedTuple):
    """For how many days. Infinity is for ever."""

    lateness_days: int
    hot_days: float
    window_days: float
    retention_days: float
    archive: ArchiveSettings | None
    """The table in force. Its store counts as `durable` only if no change to come says otherwise."""


class Decision(NamedTuple):
    """The operator's last word on one of the `periods`."""

    days: float | None
    configuration: Name
    made_s: float


def keeping(settings: Sequence[SharedSettings]) -> Keeping:
    """The most cautious of the settings in force, which come first, and of all that are to come.

    So a change keeps less from its date, but more at once.
    """
    lateness_days = max(each.lateness_days for each in settings)
    retention_days = longest([each.retention_days for each in settings])
    due, tables = settings[0].archive or None, [each.archive for each in settings if each.archive]
    if not due or len(tables) < len(settings):
        return Keeping(lateness_days, math.inf, math.inf, retention_days, due)
    hot_days = longest([each.hot_days for each in tables])
    window_days = longest([lateness_days, *(each.window_days for each in tables)])
    if any(each.stores != due.stores for each in tables):  # The operator may have made the copy already.
        hot_days = window_days = math.inf
    if any(each.time_zone != due.time_zone for each in tables):  # Its hours are made from the windows.
        window_days = math.inf
    archive = replace(due, durable=all(each.durable for each in tables))
    return Keeping(lateness_days, hot_days, window_days, retention_days, archive)


def longest(days: Sequence[float | None]) -> float:
    return max(math.inf if each is None else each for each in days)


def deleting_periods(settings: SharedSettings) -> dict[str, float | None]:
    window_days = settings.archive.window_days if settings.archive else None
    return {"window_days": window_days, "retention_days": settings.retention_days}


def periods(settings: SharedSettings) -> dict[str, float | None]:
    return deleting_periods(settings) | {"hot_days": settings.archive.hot_days if settings.archive else None}
