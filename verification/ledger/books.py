"""What a record says was sent, confirmed, listed and broken, and so what each result may be."""

import itertools
import math
from collections import defaultdict
from dataclasses import dataclass
from functools import cache

from verification.blackbox.record import Entry
from verification.ledger.town import PERIOD_S, SLOTS, WINDOW_S, Sensor, Sensors, slots_of, value, window_of

TICK_S = 0.3
"""How far a hub's date for an undated message may be from when it was on its way."""
CANDIDATES_MAX = 13
"""With more readings that may be in a window, almost any mean fits some of them."""


@dataclass(eq=False)
class Reading:
    name: str
    slot: int
    value: float
    is_dated: bool
    sent: float
    answered: float = math.inf
    status: int = 0
    gateway: str | None = None
    by_mqtt: bool = False

    def windows(self) -> range:
        """Those in which it may count."""
        if self.is_dated:
            return range(window_of(self.slot), window_of(self.slot) + 1)
        last = min(self.answered, self.sent + 300) + TICK_S
        return range(window_of(self.sent - TICK_S), window_of(last) + 1, WINDOW_S)

    def has_its_own_period(self) -> bool:
        return self.is_dated or self.answered + TICK_S < self.slot + PERIOD_S


@dataclass
class Listing:
    sensors: Sensors
    earliest: float
    latest: float = math.inf
    """It applies from some window between the two."""


class Books:
    def __init__(self, entries: list[Entry]) -> None:
        self.readings: dict[tuple[str, int], Reading] = {}
        self.listings: list[Listing] = []
        self.too_crowded: set[tuple[str, int]] = set()
        self.faults = [entry for entry in entries if entry["type"] == "fault"]
        for entry in entries:
            self._take(entry)
        self.lists_at, self.rows_at = cache(self._lists_at), cache(self._rows_at)
        self.candidates: dict[tuple[str, int], list[Reading]] = defaultdict(list)
        for reading in self.readings.values():
            for window in reading.windows():
                self.candidates[reading.name, window].append(reading)
        self._wiped = {
            fault["names"][0]: fault["time"]
            for fault in self.faults
            if fault["lane"] == "gateways" and fault["fault"] in ("empty", "old")
        }

    def _take(self, entry: Entry) -> None:
        match entry["type"]:
            case "begin" | "edit":
                sensors = {name: Sensor(*fields) for name, fields in entry["sensors"].items()}
                times = (entry["time"] - WINDOW_S,) if self.listings else (0, 0)
                self.listings.append(Listing(sensors, *times))
            case "applied":
                self.listings[-1].latest = entry["start"]
            case "sent":
                for name, slot, read in entry["readings"]:
                    self.readings.setdefault(
                        (name, slot), Reading(name, slot, read, entry["dated"], entry["time"])
                    )
            case "answered":
                for name, slot, _ in entry["readings"]:
                    if (reading := self.readings[name, slot]).status != 202:
                        reading.answered, reading.status = entry["time"], entry["status"]
                        reading.gateway, reading.by_mqtt = entry["gateway"], entry["mqtt"]

    def _lists_at(self, window: int) -> list[Sensors]:
        """Those that may be in force. Once `apply` has named a window, only its list is from then on."""
        settled = max(index for index, each in enumerate(self.listings) if each.latest <= window)
        return [each.sensors for each in self.listings[settled:] if each.earliest <= window]

    def _rows_at(self, name: str, window: int) -> set[Sensor | None]:
        return {sensors.get(name) for sensors in self.lists_at(window)}

    def is_at_home(self, reading: Reading) -> bool:
        rows = set().union(*(self.rows_at(reading.name, window) for window in reading.windows()))
        return all(row and row.gateway_id == reading.gateway for row in rows)

    def must_count(self, reading: Reading, by_s: float) -> bool:
        """A broker confirms even what nobody takes, and a gateway's disk is the only copy of what it has."""
        if reading.status != 202 or reading.answered > by_s:
            return False
        window, wiped_s = window_of(reading.slot), self._wiped.get(reading.gateway or "", 0)
        if any(each.sent < wiped_s for each in self.candidates[reading.name, window]):
            return False
        if reading.by_mqtt or not reading.is_dated:
            return self.is_at_home(reading)
        return None not in self.rows_at(reading.name, window)

    def counted(self, name: str, window: int, mean: float, by_s: float) -> list[set[Reading]]:
        """The sets of readings of which a result is the mean. Among many readings, several can fit."""
        sent = [each for each in self.candidates.get((name, window), ()) if each.sent <= by_s]
        if len(sent) > CANDIDATES_MAX:
            self.too_crowded.add((name, window))
            return [{*sent}, {each for each in sent if each.has_its_own_period()}]
        rows = self.rows_at(name, window) - {None}
        reads = [((mean - row.offset) / row.gain) for row in rows]
        return [
            {*chosen}
            for size in range(1, len(sent) + 1)
            for chosen in itertools.combinations(sent, size)
            if any(
                math.isclose(sum(each.value for each in chosen) / size, read, rel_tol=3e-7) for read in reads
            )
        ]

    @staticmethod
    def truth(name: str, row: Sensor, window: int) -> float:
        return sum(value(name, row.kind, slot) for slot in slots_of(window)) / SLOTS * row.gain + row.offset

    def failing(self, start_s: float, stop_s: float) -> set[str]:
        """The parties that had a fault then. One of datagrams excuses nothing."""
        return {
            name
            for fault in self.faults
            if fault["lane"] != "datagrams" and fault["began"] < stop_s and start_s < fault["time"]
            for name in fault["names"]
        }

    def lacked_majority(self, start_s: float, stop_s: float) -> bool:
        return any(
            fault["lane"] in ("nodes", "operator") and len(fault["names"]) > 1
            for fault in self.faults
            if fault["began"] < stop_s and start_s < fault["time"]
        )

    def took_back(self, start_s: float, stop_s: float) -> bool:
        """Whether results may have been retracted, or lost with all nodes, in that time."""
        return any(
            f["lane"] == "operator" and f["began"] < stop_s and start_s < f["time"] for f in self.faults
        )
