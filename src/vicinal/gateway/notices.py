"""What the operator should know. Notices go to the log, and to the central tier with every batch."""

import logging
import time
from collections import Counter

from vicinal.gateway.losses import Losses, sendable

LIFE_S = 600.0
NAMES_MAX = 3
GUESSES_MAX = 8
NAME_CHARACTERS_MAX = 48

_TROUBLES = {
    "unknown_sensor": "readings came from sensors that are not on this gateway's list",
    "too_early": "readings were dropped because they are stamped in the future",
    "too_old": "readings were dropped because they are stamped too long ago",
    "off_edge": "means were dropped because their stamps are not at a whole reading_period_s of UTC",
    "unfinished": "means were dropped because their periods have not ended, so check their reading_type",
    "across": "readings are only in uncounted.csv, as they may be means across a change of period or type",
    "impossible": "readings were outside their kind's range, and count as missing",
    "conflicts": "readings were dropped because another value has the same stamp",
    "gone": "readings were withheld in uncounted.csv, as their window's earlier ones have left the disk",
    "written_off": "readings are only in uncounted.csv, as the change that added their sensors was lost",
    "fast": "windows had more readings than periods, and their sums count one a period",
    "undated": "readings did not count because they have no time, and may have waited long",
    "full": "messages were dropped because the spool is full of undelivered reports",
    "old": "windows of over a day ago were given readings, so check these clocks",
    "flood": "readings or messages were dropped because a sensor sends too much",
    "unlisted_kind": "values were passed over because the sensor list lacks their kinds",
    "unauthorized": "messages were refused because they lack the token or key of inputs.toml",
}
DROPS = {
    event: text
    for event, text in _TROUBLES.items()
    if event not in ("fast", "old", "undated", "unlisted_kind", "unauthorized")
}
"""The troubles by which a reading does not count."""

log = logging.getLogger("vicinal.gateway")


class Notices:
    """One text for each topic. It lasts until it is withdrawn, or until `LIFE_S` after it was first heard."""

    def __init__(self, name: str, role: str = "gateway") -> None:
        self._owner = f"{role} {name!r}"
        self._texts: dict[str, str] = {}
        self._heard_s: dict[str, float] = {}
        self.guesses: list[str] = []
        """What its inputs take for granted. Each lasts until a restart, by which settings change."""

    def guess(self, text: str) -> None:
        if len(self.guesses) < GUESSES_MAX and (text := sendable(text)) not in self.guesses:
            log.info("%s: %s", self._owner, text)
            self.guesses.append(text)

    def tell(self, topic: str, text: str) -> None:
        if topic not in self._texts:
            log.warning("%s: %s", self._owner, text)
        self._texts[topic] = sendable(text)
        self._heard_s.pop(topic, None)

    def withdraw(self, topic: str) -> None:
        self._texts.pop(topic, None)
        self._heard_s.pop(topic, None)

    def current(self) -> dict[str, str]:
        for topic in [t for t, heard_s in self._heard_s.items() if time.monotonic() - heard_s > LIFE_S]:
            self.withdraw(topic)
        return dict(self._texts)

    def heard(self, topics: dict[str, str]) -> None:
        """Notes that the central tier has answered a batch that carried these notices."""
        for topic in topics.keys() & self._texts.keys():
            self._heard_s.setdefault(topic, time.monotonic())


class Tally:
    """Counts events since the start, and turns those that cost readings into notices that name sensors."""

    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.losses = Losses()
        self.drop = ""
        """The latest of `DROPS`, until its reader clears it."""
        self.drops = 0
        """How often any of them has been added."""
        self._sensors: dict[str, list[str]] = {}

    def add(self, event: str, sensor: str = "", count: int = 1, lost: bool = True) -> None:
        """Unless `lost` is cleared, one of `DROPS` makes the site unhealthy for an hour."""
        self.counts[event] += count
        if lost and event in DROPS:
            self.losses.add(DROPS[event], sensor, count)
        self.drop = event if event in DROPS else self.drop
        self.drops += event in DROPS
        named = self._sensors.setdefault(event, [])
        if len(named) < NAMES_MAX and sensor not in named:
            named.append(sensor)

    def retract(self, event: str, notices: Notices) -> None:
        self._sensors.pop(event, None)
        notices.withdraw(event)

    def tell(self, notices: Notices) -> None:
        """Makes a notice of each kind of trouble that has been counted since the last call."""
        for event in self._sensors.keys() & _TROUBLES.keys():
            notices.tell(event, f"{self.counts[event]:,} {_TROUBLES[event]}: {listed(self._sensors[event])}")
        self._sensors.clear()


def listed(names: list[str]) -> str:
    shown = ", ".join(repr(name[:NAME_CHARACTERS_MAX]) for name in names[:NAMES_MAX])
    return shown + (f" and {len(names) - NAMES_MAX} more" if len(names) > NAMES_MAX else "")
