"""Checks a record against the promises. It imports nothing of the product.

Usage: python -m verification.ledger.judge FOLDER/record.jsonl.gz
"""

import bisect
import math
import re
import sys
from collections import Counter, defaultdict
from datetime import UTC, datetime
from enum import Enum
from pathlib import Path
from typing import NamedTuple

from verification.blackbox.record import Entry, entries
from verification.ledger.books import Books
from verification.ledger.readers import unix
from verification.ledger.site import NODES
from verification.ledger.town import DISTRICTS, HUBS, PERIOD_S, SLOTS, THRESHOLD, WINDOW_S, smoke, window_of

RAISE_MIN = 1_000_000
UNJUDGED_SHARE_MAX = 0.02


class Promise(Enum):
    DEADLINE = "Every window is readable within 15 s while a majority runs"
    SOUND_NODE = "A node with no fault gives each window within 15 s"
    FORM = "A result is exact, partial or unknown, with its bound"
    BOUNDS = "Bounds hold 95% of truths, minus 2 points"
    EXACT = "An exact result is the mean of readings that were sent"
    DISTRICT = "A district is the mean of its sensors, and exact if they are"
    ONCE = "Nothing counts twice"
    KEPT = "Every confirmed reading counts"
    REPLACED = "A window whose readings were all confirmed ends exact"
    TAKEN = "A listed sensor's reading is taken in the end"
    ONE_VALUE = "One version has one value"
    RISING = "No reader sees a version go back"
    NEWEST = "No reader sees the newest window go back"
    GROWING = "A revision loses no reading"
    WHOLE = "No answer leaves out a published row"
    ANSWERS = "A read gets 200, 404 or 503, and 200 at an audit"
    FEED = "The feed misses no version"
    LISTED = "A window has the sensors of its list"
    SQL = "SQL gives each archived result once, and catches up"
    BACKUP = "A backup restores all that had been read before it"
    TRUE_ALERT = "An alert opens and clears only when the truth agrees"
    TIMELY_ALERT = "An alert comes within 15 s of being due"
    ONE_KEY = "Each step of an alert has one key"
    DIAGNOSIS = "Status names a full disk within 30 s"
    DATAGRAMS = "Reports travel as datagrams"
    RUNS = "Every step succeeds, and no process ends by itself"


class Row(NamedTuple):
    id: str
    kind: str
    window: int
    version: int
    status: str
    mean: float
    lo: float
    hi: float
    observed: float

    @property
    def key(self) -> tuple[str, str, int]:
        return self[:3]

    @property
    def count(self) -> int:
        return round(self.observed * SLOTS)

    def says_the_same(self, other: "Row") -> bool:
        numbers = zip(self[5:], other[5:], strict=True)
        return self.status == other.status and all(
            a == b or math.isclose(a, b, rel_tol=2e-5) for a, b in numbers
        )

    def is_had_in(self, rows: dict[tuple[str, str, int], "Row"]) -> bool:
        """A raise of all versions after a loss is no revision, so it is not sent or archived again."""
        had = rows.get(self.key)
        if had is None or had.version >= self.version:
            return had is not None
        return self.version - had.version >= RAISE_MIN and self.says_the_same(had)


class Sighting(NamedTuple):
    time: float
    row: Row


def clock(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, UTC).strftime("%T")


def describe(thing: object) -> str:
    if isinstance(thing, dict) and "type" in thing:
        return f"[{clock(thing['time'])} {thing.get('node', '')} {thing.get('path', thing['type'])}]"
    return f"{clock(thing.window)} {tuple(thing)}" if isinstance(thing, Row) else str(thing)


class Judge:
    def __init__(self, record: list[Entry]) -> None:
        self.checked: Counter[Promise] = Counter()
        self.broken: dict[Promise, list[str]] = defaultdict(list)
        self.figures: list[str] = []
        self._record, self._books = record, Books(record)
        self._values: dict[tuple[tuple[str, str, int], int], Row] = {}
        self._story: dict[tuple[str, str, int], list[Sighting]] = defaultdict(list)
        """Each result's versions, as they were first seen to rise."""
        self._newest: dict[str, list[tuple[float, int]]] = defaultdict(list)
        self._fed: dict[tuple[str, str, int], Row] = {}
        self._audit: Entry | None = None
        self._backup_s: float | None = None
        self._silence_s = min((each["time"] for each in self._of("silence")), default=math.inf)

    def _of(self, kind: str) -> list[Entry]:
        return [entry for entry in self._record if entry["type"] == kind]

    def expect(self, promise: Promise, holds: object, *evidence: object) -> None:
        self.checked[promise] += 1
        if not holds:
            self.broken[promise].append(" ".join(map(describe, evidence)))

    def run(self) -> "Judge":
        for entry in self._record:
            if take := getattr(self, f"_on_{entry['type']}", None):
                take(entry)
        self._check_deadlines()
        self._check_bounds()
        self._check_alerts()
        self._count_needless_estimates()
        lags_s = [each.sent - each.slot for each in self._books.readings.values() if not each.is_dated]
        self.figures.append(
            f"senders were up to {max(lags_s, default=0):.1f} s into a period of {PERIOD_S} s"
        )
        self.figures.append(
            f"results with too many possible readings to judge: {len(self._books.too_crowded)}"
        )
        return self

    def verdict(self) -> str:
        """Only an upgrade restores backups with the gateways stopped, and it may meet no full disk."""
        waived = Promise.DIAGNOSIS if self._of("silence") else Promise.BACKUP
        unjudged = len(self._books.too_crowded) / max(1, len(self._story))
        is_complete = unjudged <= UNJUDGED_SHARE_MAX and set(Promise) <= {waived, *self.checked}
        return "FAILED" if self.broken else "PASSED" if is_complete else "INCOMPLETE"

    def _on_failure(self, entry: Entry) -> None:
        self.expect(Promise.RUNS, False, entry["text"][-600:])

    def _on_end(self, entry: Entry) -> None:
        self.expect(Promise.RUNS, not entry["ended"], entry["ended"])

    def _on_list(self, entry: Entry) -> None:
        self.expect(Promise.LISTED, not entry["differences"], entry["differences"][:5])

    def _on_diagnosis(self, entry: Entry) -> None:
        self.expect(Promise.DIAGNOSIS, entry["named"], entry)

    def _on_unsubscribed(self, entry: Entry) -> None:
        self.expect(Promise.ANSWERS, entry["status"] == 503, entry, entry["error"])

    def _on_change(self, entry: Entry) -> None:
        for row in map(Row._make, entry["rows"]):
            self.expect(Promise.RISING, row.version >= self._fed.get(row.key, row).version, row, entry)
            self._fed[row.key] = row
            self._see(row, entry)

    def _on_read(self, entry: Entry) -> None:
        is_audit = entry["purpose"] == "audit"
        allowed = (200,) if is_audit and self._audit else (0, 200, 404, 503)
        self.expect(Promise.ANSWERS, entry["status"] in allowed, entry, entry["status"], entry["error"])
        rows = [Row(*row) for row in entry["rows"]]
        self.expect(Promise.ONCE, len({row.key for row in rows}) == len(rows), entry)
        for row in rows:
            if before := self._seen_by(row.key, entry["asked"]):
                self.expect(
                    Promise.RISING, row.version >= before.row.version, row, entry, "after", before.row
                )
            if entry["purpose"] == "newest":
                self._see_newest(row, entry)
            self._see(row, entry)
        if entry["purpose"] == "history" and entry["status"] == 200 and not entry["gaps"]:
            self._check_whole(entry, rows)
        if is_audit and self._audit and entry["status"] == 200:
            self._check_window(entry, rows)
        if is_audit and self._backup_s:
            self._check_restored(entry, rows)

    def _seen_by(self, key: tuple[str, str, int], time_s: float) -> Sighting | None:
        return next((each for each in reversed(self._story.get(key, ())) if each.time < time_s), None)

    def _see_newest(self, row: Row, entry: Entry) -> None:
        seen = self._newest[row.id]
        if place := bisect.bisect(seen, (entry["asked"],)):
            time_s, window = seen[place - 1]
            holds = row.window >= window or self._books.took_back(time_s, entry["time"])
            self.expect(Promise.NEWEST, holds, row, entry, "after", clock(window))
        if not seen or row.window > seen[-1][1]:
            seen.append((entry["time"], row.window))

    def _see(self, row: Row, entry: Entry) -> None:
        if (known := self._values.setdefault((row.key, row.version), row)) is not row:
            self.expect(Promise.ONE_VALUE, row.says_the_same(known), known, "then", row, entry)
            return
        self._check_value(row, entry)
        story = self._story[row.key]
        if not story or row.version > story[-1].row.version:
            if story and not self._books.took_back(story[-1].time, entry["time"]):
                self.expect(
                    Promise.GROWING, row.observed >= story[-1].row.observed, story[-1].row, "then", row
                )
            story.append(Sighting(entry["time"], row))

    def _check_value(self, row: Row, entry: Entry) -> None:
        if row.status == "unknown":
            is_well_formed = row.mean is row.lo is row.hi is None
        else:
            is_well_formed = row.lo <= row.mean <= row.hi and (row.status == "partial" or row.lo == row.hi)
        self.expect(Promise.FORM, is_well_formed, row, entry)
        if row.id in DISTRICTS:
            return
        sent = [
            each
            for each in self._books.candidates.get((row.id, row.window), ())
            if each.sent <= entry["time"]
        ]
        self.expect(Promise.ONCE, row.count <= len(sent), row, entry)
        if row.status == "exact":
            counted = self._books.counted(row.id, row.window, row.mean, entry["time"])
            self.expect(Promise.EXACT, any(len(each) >= SLOTS for each in counted), row, entry, sent)

    def _check_whole(self, entry: Entry, rows: list[Row]) -> None:
        have = {(row.kind, row.window) for row in rows}
        for window in range(entry["start"], entry["stop"], WINDOW_S):
            for kind in ("pm25", "temperature"):
                before = self._seen_by((entry["id"], kind, window), entry["asked"])
                if before and not self._books.took_back(before.time, entry["time"]):
                    self.expect(Promise.WHOLE, (kind, window) in have, before.row, entry)

    def _on_audit(self, entry: Entry) -> None:
        self._audit, self._uses, self._may_be_used = entry, defaultdict(set), set()

    def _check_window(self, entry: Entry, rows: list[Row]) -> None:
        window = entry["window"]
        sensors = {row.id: row for row in rows if row.id not in DISTRICTS}
        lists = self._books.lists_at(window)
        self.expect(Promise.LISTED, any(each.keys() == sensors.keys() for each in lists), entry, len(sensors))
        for row in sensors.values():
            self._check_sensor(row, entry)
        for row in (row for row in rows if row.id in DISTRICTS):
            choices = [
                [
                    sensors.get(name)
                    for name, each in listed.items()
                    if (each.district_id, each.kind) == row[:2]
                ]
                for listed in lists
            ]
            self.expect(Promise.DISTRICT, any(self._adds_up(row, each) for each in choices), row, entry)

    @staticmethod
    def _adds_up(district: Row, members: list[Row | None]) -> bool:
        if not all(each and each.status == "exact" for each in members):
            return district.status != "exact"
        mean = sum(each.mean for each in members) / len(members)
        return district.status == "exact" and math.isclose(district.mean, mean, rel_tol=2e-6)

    def _check_sensor(self, row: Row, entry: Entry) -> None:
        books, title = self._books, self._audit["title"]
        sent = books.candidates.get((row.id, row.window), [])
        owed = [each for each in sent if books.must_count(each, self._audit["promised_by"])]
        placed = [each for each in owed if each.has_its_own_period()]
        # With more readings than periods, `observed` is no count. The mean then tells which were counted.
        is_crowded = len(sent) > len(placed) and row.count
        counted = books.counted(row.id, row.window, row.mean, entry["time"]) if is_crowded else []
        fitting = [each for each in counted if each.issuperset(placed)]
        is_plain_mean = row.status == "exact" or all(each.gateway == HUBS for each in sent)
        is_kept = fitting if is_crowded and is_plain_mean else row.count >= len(placed)
        self.expect(Promise.KEPT, is_kept, title, row, entry, placed)
        if len(placed) == len(sent) == SLOTS and all(map(books.is_at_home, placed)):
            self.expect(Promise.REPLACED, row.status == "exact", title, row, entry)
        if fitting:
            self._may_be_used.update(*fitting)
            for reading in set.intersection(*fitting) if is_plain_mean else ():
                self._uses[reading].add(row.window)
        if row.window >= self._audit["first"] and (known := self._seen_by(row.key, self._audit["time"] - 15)):
            self.expect(Promise.FEED, known.row.is_had_in(self._fed), title, known.row)

    def _on_audited(self, entry: Entry) -> None:
        books, audit = self._books, self._audit
        self.expect(Promise.DATAGRAMS, entry["datagrams"], entry)
        for reading, windows in self._uses.items():
            self.expect(Promise.ONCE, len(windows) == 1, reading, sorted(windows))
        for reading in books.readings.values():
            if reading.windows()[-1] >= audit["stop"] or reading.sent > audit["stop"]:
                continue
            may_be_refused = not (reading.is_dated and books.is_at_home(reading))
            is_taken = reading.status == 202 or (reading.status == 422 and may_be_refused)
            self.expect(Promise.TAKEN, is_taken, clock(reading.sent), reading)
            is_audited = reading.windows()[0] >= audit["first"]
            if (
                is_audited
                and not reading.has_its_own_period()
                and books.must_count(reading, audit["promised_by"])
            ):
                self.expect(Promise.KEPT, reading in self._may_be_used, clock(reading.sent), reading)
        self._audit = None

    def _on_sql(self, entry: Entry) -> None:
        rows = {row.key: row for row in map(Row._make, entry["rows"])}
        self.expect(Promise.SQL, len(rows) == len(entry["rows"]), "rows come twice")
        for row in rows.values():
            self._see(row, entry)
        for key, story in self._story.items():
            if key[2] in entry["past"] and story[-1].time < self._audit["time"] - 30:
                self.expect(Promise.SQL, story[-1].row.is_had_in(rows), story[-1].row, rows.get(key))

    def _on_restored(self, entry: Entry) -> None:
        self._backup_s = next(each["time"] for each in self._of("backup") if each["name"] == entry["name"])

    def _on_compared(self, _: Entry) -> None:
        self._backup_s = None

    def _check_restored(self, entry: Entry, rows: list[Row]) -> None:
        have = {row.key: row for row in rows}
        names = {
            (name, each.kind)
            for listed in self._books.lists_at(entry["window"])
            for name, each in listed.items()
        }
        for name, kind in names:
            if before := self._seen_by((name, kind, entry["window"]), self._backup_s):
                row = have.get(before.row.key)
                self.expect(
                    Promise.BACKUP,
                    row and row.count >= before.row.count,
                    before.row,
                    row,
                    entry,
                    entry["error"],
                )

    def _check_deadlines(self) -> None:
        waits: dict[int, dict[str, float]] = defaultdict(lambda: dict.fromkeys(NODES, math.inf))
        for entry in self._of("read"):
            if entry["purpose"] == "deadline":
                came = entry["time"] - entry["window"] - WINDOW_S if entry["status"] == 200 else math.inf
                waits[entry["window"]][entry["node"]] = came
        timed, end_s = [], min(self._silence_s, self._record[-1]["time"])
        for window, by_node in waits.items():
            close_s = window + WINDOW_S
            if close_s + 20 < end_s and not self._books.lacked_majority(close_s, close_s + 15):
                timed.append(min(by_node.values()))
                self.expect(Promise.DEADLINE, timed[-1] <= 15, clock(window), by_node)
                for node in set(NODES) - self._books.failing(close_s, close_s + 15):
                    self.expect(Promise.SOUND_NODE, by_node[node] <= 15, clock(window), node, by_node)
        if timed:
            self.figures.append(
                f"waits: median {sorted(timed)[len(timed) // 2]:.1f} s, worst {max(timed):.1f} s"
            )

    def _check_bounds(self) -> None:
        held = [
            any(row.lo <= Books.truth(row.id, each, row.window) <= row.hi for each in listed)
            for row in self._values.values()
            if row.status == "partial" and (listed := self._books.rows_at(row.id, row.window) - {None})
        ]
        if held:
            self.figures.append(f"bounds held {sum(held):,} of {len(held):,} sensors' estimates")
            self.expect(Promise.BOUNDS, sum(held) >= 0.93 * len(held), self.figures[-1])

    def _check_alerts(self) -> None:
        told = [each | each["message"] for each in self._of("webhook") if "alert" in each["message"]]
        keys = defaultdict(set)
        came = {id(each["message"]): each["time"] for each in self._of("webhook")}
        steps = [(came[id(each["message"])], each) for each in told if each["alert"]["rule"] == "trial"]
        for _, step in steps:
            level = smoke(unix(step["time"]) - WINDOW_S / 2) + 2
            if step["event"] in ("opened", "cleared"):
                agrees = level > THRESHOLD - 2 if step["event"] == "opened" else level < THRESHOLD + 2
                self.expect(Promise.TRUE_ALERT, agrees, step["key"], step["time"], level)
            if not step.get("restated"):
                keys[step["alert"]["id"], step["event"], step["time"]].add(step["key"])
        for step, found in keys.items():
            self.expect(Promise.ONE_KEY, len(found) == 1, step, found)
        for due_s in self._dues():
            for district in DISTRICTS:
                if self._was_sure(district, due_s) and not self._books.lacked_majority(
                    due_s - 90, due_s + 15
                ):
                    opened = [
                        t for t, s in steps if (s["event"], s["alert"]["district"]) == ("opened", district)
                    ]
                    self.expect(
                        Promise.TIMELY_ALERT,
                        any(-30 < t - due_s <= 15 for t in opened),
                        district,
                        clock(due_s),
                    )

    def _dues(self) -> list[int]:
        """The closes at which each wave has been well over for a window more than the rule's hold."""
        closes = range(
            window_of(self._record[0]["time"]),
            int(min(self._silence_s, self._record[-1]["time"]) - 20),
            WINDOW_S,
        )
        wave = [False, True, True, True]
        return [
            close
            for close in closes
            if [smoke(close - back * WINDOW_S - 3) > THRESHOLD + 3 for back in (3, 2, 1, 0)] == wave
        ]

    def _was_sure(self, district: str, due_s: int) -> bool:
        firsts = [self._values.get(((district, "pm25", due_s - back * WINDOW_S), 1)) for back in (1, 2, 3)]
        return all(row and row.lo and row.lo > THRESHOLD + 1 for row in firsts)

    def _count_needless_estimates(self) -> None:
        """Not a promise: first results with no reading, though all came in time to a sound taker."""
        heard: Counter[tuple[str, bool]] = Counter()
        for (name, window), sent in self._books.candidates.items():
            row, close_s = self._values.get(((name, "pm25", window), 1)), window + WINDOW_S
            if (
                row
                and len(sent) == SLOTS
                and all(each.status == 202 and each.answered < close_s for each in sent)
            ):
                taker = sent[0].gateway
                is_excused = taker in self._books.failing(window - 15, close_s + 5)
                if not is_excused and not self._books.lacked_majority(window - 15, close_s + 15):
                    heard["hubs" if taker == HUBS else "gateways", row.count > 0] += 1
        for takers in ("gateways", "hubs"):
            missed = heard[takers, False]
            live = missed + heard[takers, True]
            self.figures.append(f"live but first estimated, on {takers}: {missed:,} of {live:,}")


def judge(path: Path) -> int:
    """Prints the verdict, and returns the exit status."""
    record = list(entries(path))
    judged = Judge(record).run()
    for promise in Promise:
        found = judged.broken.get(promise, [])
        print(f"{len(found):7,} of {judged.checked[promise]:9,}  {promise.value}")
        for evidence in found[:: max(1, len(found) // 3)][:4]:
            print(f"{'':12}{evidence[:700]}")
    logs = [log.name for log in path.parent.glob("*.log") if re.search("^Traceback", log.read_text(), re.M)]
    kinds = Counter(entry["type"] for entry in record)
    print(
        *judged.figures, f"{kinds['fault']} faults, {kinds['applied']} edits; tracebacks in {logs}", sep="\n"
    )
    print(verdict := f"FAILED: no fault excuses the tracebacks in {logs}" if logs else judged.verdict())
    return int(verdict != "PASSED")


if __name__ == "__main__":
    sys.exit(judge(Path(sys.argv[1])))
