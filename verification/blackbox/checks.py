"""Holds a record to the promises.

python -m verification.blackbox.checks FOLDER/record.jsonl.gz
"""

import json
import math
import sys
import time
from collections import Counter, defaultdict
from datetime import datetime
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import parse_qs, urlsplit

import numpy as np

from verification.blackbox.city import (
    CYCLE,
    HOUR,
    KINDS,
    OUTAGE,
    OUTAGE_CYCLE,
    SENSORS,
    SPELL,
    City,
    close_s,
    window_at,
)
from verification.blackbox.record import Entry, entries

DEADLINE_S, RESUME_S = 15, 30
OUTAGE_HOLD = 4
"""The windows after which an outage counts, or is over."""
PROMISES = (
    "The run reached its end",
    "Every window is readable within 15 s",
    "Publishing resumes within 30 s of a majority's return",
    "A read is answered, or refused with 503",
    "A window has every sensor and district, once",
    "A result is exact, partial with a bound, or unknown",
    "Bounds hold the requested share, minus 2 points",
    "An exact result is the truth",
    "An exact hour is the truth",
    "Nothing counts twice",
    "No acknowledged report is lost",
    "No acknowledged backlog is lost",
    "Every reading counts in the end",
    "Late data replaces an estimate under a higher version",
    "One version has one value",
    "No version goes back",
    "The newest window never goes back",
    "The feed brings each result's last version",
    "An alert comes within 15 s",
    "An alert ends when its hazard has",
    "No alert or all-clear is false",
    "No alert vanishes",
    "One version of an alert has one value",
    "No confirmed alert's version goes back",
    "Only a named district's alert is unconfirmed",
    "A webhook's key names one message",
    "No message tells of the future",
)
"""No run passes unless it has checked each of these."""
FAULTS_PROMISES = (
    "An outage's start and end are told",
    "A partial answer names the districts that it leaves out",
    "One version has one likely range, within its bound",
)
UPGRADE_PROMISES = ("A backup restores what had been read",)
Row = dict[str, Any]


class Result(NamedTuple):
    window: int
    scope: str
    id: str
    kind: str
    stat: str


@cache
def seconds(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def clock(time_s: float) -> str:
    return time.strftime("%T", time.localtime(time_s))


@cache
def truth(city: City, result: Result) -> tuple[float, float]:
    """A sensor's or a district's true value, and the share of its readings that were sent."""
    if result.scope == "sensor":
        gateway, index = map(int, result.id[1:].split("-"))
        gateways, rows = [gateway], slice(index, index + 1)
    else:
        gateways, rows = city.members(int(result.id[1:])), slice(KINDS.index(result.kind), None, len(KINDS))
    values = np.array([city.readings(each, result.window)[rows] for each in gateways], float)
    sent = 1 - np.mean([city.lost(each, result.window)[rows] for each in gateways])
    return float(values.sum() if result.stat == "sum" else values.mean()), float(sent)


class Rising:
    """Numbers that may not fall: a read must not get less than one that had ended before it began."""

    def __init__(self) -> None:
        self._highs: dict[Any, list[tuple[float, int]]] = defaultdict(list)

    def holds(self, key: Any, number: int, entry: Entry) -> bool:
        highs = self._highs[key]
        if not highs or number > highs[-1][1]:
            highs.append((entry["time"], number))
        return not any(high > number and ended < entry.get("asked", 0) for ended, high in highs)


class Judge:
    """Takes a record's entries in order."""

    def __init__(self, city: City) -> None:
        self.checked: Counter[str] = Counter()
        self.broken: dict[str, list[str]] = defaultdict(list)
        self.figures: dict[str, object] = {}
        self._city = city
        self._rising = Rising()
        self._values: dict[Any, Any] = {}
        self._held: dict[tuple[Result, int], bool] = {}
        self._first_estimates: dict[Result, tuple[int, float]] = {}
        self._readable_s: dict[int, float] = {}
        self._exact_at_first: set[tuple[int, str]] = set()
        self._acknowledged: set[tuple[int, int]] = set()
        self._streamed: dict[Result, int] = {}
        self._whole: dict[str, dict[Result, Row]] = {"final": {}, "backed up": {}, "restored": {}}
        self._messages: list[tuple[float, Row]] = []
        self._no_majority: list[tuple[float, float]] = []
        self._unheard: set[tuple[int, int]] = set()
        self._outage_messages: list[tuple[float, Row]] | None = None
        self._unconfirmed: Counter[bool] = Counter()
        self._windows = range(0)
        self._own_promises: tuple[str, ...] = UPGRADE_PROMISES

    def expect(self, promise: str, kept: bool, *evidence: object) -> None:
        self.checked[promise] += 1
        if not kept:
            self.broken[promise].append(" ".join(map(str, evidence)))

    def take(self, entry: Entry) -> None:
        match entry["type"]:
            case "read":
                self._read(entry)
            case "change":
                for row in json.loads(entry["body"]).get("results", []):
                    result = self._row(row, "read", entry)
                    self._streamed[result] = max(row["version"], self._streamed.get(result, 0))
            case "reports":
                outcomes = zip(entry["windows"], entry["outcomes"], strict=False)
                self._acknowledged |= {
                    (entry["gateway"], window) for window, each in outcomes if each == "stored"
                }
            case "webhook":
                self._message(entry["time"], entry["message"])
            case "outages are told":
                self._outage_messages, self._own_promises = [], FAULTS_PROMISES
            case "overload":
                self._own_promises = ()
            case "no majority":
                self._no_majority.append((entry["since"], entry["time"]))
            case "gateway down":
                windows = range(window_at(entry["since"]), window_at(entry["time"]) + 1)
                self._unheard |= {(entry["gateway"], window) for window in windows}
            case "failure":
                self.expect("Every step succeeds", False, entry["text"])
            case "end":
                self._windows = range(entry["first"], entry["stop"])

    def _read(self, entry: Entry) -> None:
        where = clock(entry["time"]), entry["node"], entry["path"]
        expected = entry["status"] in (0, 200, 503) or "not_published" in entry["body"]
        self.expect("A read is answered, or refused with 503", expected, *where, entry["body"][:200])
        if entry["status"] != 200:
            return
        body, purpose = json.loads(entry["body"]), entry["purpose"]
        query = parse_qs(urlsplit(entry["path"]).query)
        view = query.get("view", ["read"])[0]
        rows = {self._row(row, view, entry): row for row in body.get("results", [])}
        if purpose == "newest":
            for result in rows:
                kept = self._rising.holds(result.id, result.window, entry)
                self.expect("The newest window never goes back", kept, *where, result)
        elif purpose == "deadline":
            whole = len(rows) == self._city.gateways * SENSORS + self._city.districts * len(KINDS)
            self.expect(
                "A window has every sensor and district, once",
                whole and len(rows) == len(body["results"]),
                *where,
            )
            self._readable_s.setdefault(next(iter(rows)).window, entry["time"])
        elif "partial" in query:
            named = [*{result.id for result in rows}, *body["unavailable"]]
            whole = len(named) == len(set(named)) == self._city.districts
            self.expect("A partial answer names the districts that it leaves out", whole, *where, named)
        elif urlsplit(entry["path"]).path == "/v1/alerts":
            self._list(body, entry)
        elif purpose in self._whole and "step=hour" not in entry["path"]:
            self._whole[purpose] |= rows

    def _list(self, body: Row, entry: Entry) -> None:
        for alert in (alerts := body["open"] + body["past"]):
            self._alert(alert, entry, lost := alert["district"] in body["unavailable"])
            kept = not alert.get("unconfirmed") or lost or alert["district"] in body.get("incomplete", ())
            self.expect("Only a named district's alert is unconfirmed", kept, clock(entry["time"]), alert)
        if entry["purpose"] == "final":
            ids = {alert["id"] for alert in alerts}
            for time_s, message in self._messages:
                if message["event"] == "opened" and time_s < entry["asked"] - DEADLINE_S:
                    self.expect("No alert vanishes", message["alert"]["id"] in ids, entry["node"], message)

    def _row(self, row: Row, view: str, entry: Entry) -> Result:
        start_s, end_s = seconds(row["window_start"]), seconds(row["window_end"])
        result = Result(window_at(start_s), row["scope"], row["id"], row["kind"], row["stat"])
        where = clock(entry["time"]), entry["node"], entry.get("path"), row
        key = result, end_s, view, row["confidence"]
        value = row["status"], row["mean"], row["lo"], row["hi"], row["observed"]
        earlier = self._values.setdefault((key, row["version"]), value)
        self.expect("One version has one value", earlier == value, *where, "was", earlier)
        self.expect("No version goes back", self._rising.holds(key, row["version"], entry), *where)
        if row.get("likely_lo") is not None:
            low, high = likely = row["likely_lo"], row["likely_hi"]
            same = self._values.setdefault((key, row["version"], "likely"), likely) == likely
            kept = same and row["lo"] <= low <= high <= row["hi"]
            self.expect("One version has one likely range, within its bound", kept, *where)
        if earlier is not value:
            return result
        if row["status"] == "unknown":
            formed = row["mean"] is row["lo"] is row["hi"] is None
        else:
            formed = row["lo"] <= row["mean"] <= row["hi"] and (
                row["status"] == "partial" or row["lo"] == row["hi"]
            )
        self.expect("A result is exact, partial with a bound, or unknown", formed, *where)
        if view == "read" and end_s == close_s(result.window) and row["scope"] != "place":
            self._against_truth(result, row, where)
        elif view == "read" and row["status"] == "exact":
            windows = range(result.window, window_at(end_s))
            values = [truth(self._city, result._replace(window=each))[0] for each in windows]
            true = sum(values) if result.stat == "sum" else np.mean(values)
            self.expect("An exact hour is the truth", math.isclose(row["mean"], true, rel_tol=1e-5), *where)
        return result

    def _against_truth(self, result: Result, row: Row, where: tuple[object, ...]) -> None:
        value, sent = truth(self._city, result)
        self.expect("Nothing counts twice", row["observed"] <= sent + 1e-4, *where, "sent", sent)
        if row["status"] != "exact":
            self._first_estimates.setdefault(result, (row["version"], row["observed"]))
        if row["status"] == "exact":
            true = sent == 1 and math.isclose(row["mean"], value, rel_tol=1e-5)
            self.expect("An exact result is the truth", true, *where, "truth", value)
            if row["version"] == 1 and result.kind == "pm25" and result.scope == "district":
                self._exact_at_first.add((result.window, result.id))
        elif row["status"] == "partial" and result.stat == "avg" and row["confidence"] == 0.95:
            self._held[result, row["version"]] = row["lo"] <= value <= row["hi"]

    def _alert(self, alert: Row, entry: Entry, unavailable: bool = False) -> None:
        """The mark `unconfirmed` excuses a lower version only in a district that is `unavailable`."""
        if "version" in alert:
            value = [alert.get(field) for field in ("type", "state", "opened", "closed", "replaced_by")]
            earlier = self._values.setdefault((alert["id"], alert["version"]), value)
            where = clock(entry["time"]), entry.get("node"), alert["id"], alert["version"], value
            self.expect("One version of an alert has one value", earlier == value, *where, "was", earlier)
            rose = self._rising.holds(alert["id"], alert["version"], entry)
            if unavailable and alert.get("unconfirmed"):
                self._unconfirmed[rose] += 1
            else:
                self.expect("No confirmed alert's version goes back", rose, *where)

    def _message(self, time_s: float, message: Row) -> None:
        alert, event = message.get("alert") or {}, message["event"]
        subject = event, alert.get("id")
        earlier = self._values.setdefault(message["key"], subject)
        self.expect("A webhook's key names one message", earlier == subject, message["key"])
        self.expect("No message tells of the future", seconds(message["time"]) < time_s + 1, message)
        if "outage" in message:
            self._outage_messages.append((time_s, message))
        if alert.get("rule") == "haze":
            self._alert(alert, {"time": time_s})
            if earlier is subject:
                self._messages.append((time_s, message))
            if event in ("opened", "cleared"):
                hazy = self._city.hazy(int(alert["district"][1:]), window_at(seconds(message["time"])) - 1)
                self.expect(
                    "No alert or all-clear is false", hazy == (event == "opened"), clock(time_s), message
                )

    def finish(self) -> None:
        self.expect("The run reached its end", bool(self._windows))
        self._deadlines()
        self._final_results()
        self._alerts()
        if self._outage_messages is not None:
            self._outages()
        for result, row in self._whole["backed up"].items():
            restored = self._whole["restored"].get(result, {"version": 0})
            self.expect(
                "A backup restores what had been read", restored["version"] >= row["version"], row, restored
            )
        self.figures["Unconfirmed alerts that were out of date"] = (
            f"{self._unconfirmed[False]} of {self._unconfirmed.total()}"
        )
        if held := list(self._held.values()):
            self.figures["Coverage at 95%"] = f"{np.mean(held):.1%} of {len(held)} estimates"
            self.expect("Bounds hold the requested share, minus 2 points", np.mean(held) >= 0.93)

    def unchecked(self) -> list[str]:
        """The promises that this sort of run is meant to check, but for which the record has no case."""
        return [promise for promise in PROMISES + self._own_promises if not self.checked[promise]]

    def verdict(self) -> str:
        return "FAILED" if self.broken else "INCOMPLETE" if self.unchecked() else "PASSED"

    def _due_s(self, window: int) -> float:
        due_s = close_s(window) + DEADLINE_S
        for since, until in self._no_majority:
            if since < due_s:
                due_s = max(due_s, until + RESUME_S)
        return due_s

    def _had_majority(self, window: int) -> bool:
        return self._due_s(window) == close_s(window) + DEADLINE_S

    def _deadlines(self) -> None:
        waits = [0.0]
        for window in self._windows:
            wait_s = self._readable_s.get(window, math.inf) - close_s(window)
            allowed_s = self._due_s(window) - close_s(window)
            promise = "Publishing resumes within 30 s of a majority's return"
            if self._had_majority(window):
                promise = "Every window is readable within 15 s"
                waits.append(wait_s)
            self.expect(
                promise, wait_s <= allowed_s, clock(close_s(window)), f"{wait_s:.1f} s of {allowed_s:.1f}"
            )
        self.figures["Longest wait with a majority"] = f"{max(waits):.1f} s"

    def _final_results(self) -> None:
        final = self._whole["final"]
        for window in self._windows:
            for gateway in range(self._city.gateways):
                if (gateway, window) in self._unheard:
                    continue
                sent = 1 - self._city.lost(gateway, window).mean(axis=1)
                results = [
                    Result(window, "sensor", sensor, KINDS[index % len(KINDS)], "avg")
                    for index, sensor in enumerate(self._city.sensors(gateway))
                ]
                observed = [final[each]["observed"] if each in final else -1 for each in results]
                acknowledged = (gateway, window) in self._acknowledged
                promise = (
                    "No acknowledged report is lost" if acknowledged else "Every reading counts in the end"
                )
                self.expect(
                    promise,
                    np.allclose(observed, sent, atol=1e-4),
                    clock(close_s(window)),
                    f"g{gateway}",
                    np.mean(observed),
                )
        for gateway, window in self._acknowledged:
            if window < self._windows.start - HOUR:
                row = final.get(Result(window, "sensor", self._city.sensors(gateway)[0], KINDS[0], "avg"), {})
                self.expect(
                    "No acknowledged backlog is lost", row.get("status") == "exact", f"g{gateway}", row
                )
        for result, row in final.items():
            version, observed = self._first_estimates.get(result, (0, math.inf))
            if row["observed"] > observed:
                rose = row["version"] > version
                self.expect("Late data replaces an estimate under a higher version", rose, row)
            if result.scope == "district":
                kept = self._streamed.get(result, 0) >= row["version"]
                self.expect("The feed brings each result's last version", kept, row)
        self.figures["Results that late data revised"] = sum(row["version"] > 1 for row in final.values())

    def _alerts(self) -> None:
        """A spell owes an alert from its first window that was exact at once, and a calm an all-clear."""
        for district in range(self._city.districts):
            name = f"d{district}"
            told = [(time_s, each) for time_s, each in self._messages if each["alert"]["district"] == name]
            for start in range(self._windows.start - CYCLE, self._windows.stop):
                if not self._city.hazy(district, start) or self._city.hazy(district, start - 1):
                    continue
                sure = [each for each in range(start, start + CYCLE) if (each, name) in self._exact_at_first]
                live = [each for each in sure if each in self._windows and self._had_majority(each)]
                if over := [each for each in live if each < start + SPELL]:
                    kept = alerted(told, self._due_s(over[0]), spell_end_s=close_s(start + SPELL - 1))
                    self.expect("An alert comes within 15 s", kept, name, clock(close_s(over[0])))
                if set(live) >= set(range(start + CYCLE - 5, start + CYCLE)):
                    left = _open_at(told, close_s(start + CYCLE) - 1)
                    self.expect(
                        "An alert ends when its hazard has", not left, left, clock(close_s(start + CYCLE))
                    )

    def _outages(self) -> None:
        last = f"g{self._city.gateways - 1}"
        for start in self._windows[: -(OUTAGE + OUTAGE_HOLD)]:
            if start % OUTAGE_CYCLE or not all(
                map(self._had_majority, range(start, start + OUTAGE + OUTAGE_HOLD))
            ):
                continue
            for event, first in ("outage_started", start), ("outage_ended", start + OUTAGE):
                kept = any(
                    close_s(first) < time_s <= self._due_s(first + OUTAGE_HOLD - 1)
                    for time_s, each in self._outage_messages
                    if each["event"] == event and any(one["id"] == last for one in each["outage"]["gateways"])
                )
                self.expect("An outage's start and end are told", kept, event, clock(close_s(first)))


def _open_at(messages: list[tuple[float, Row]], time_s: float) -> set[str]:
    """The alerts that a receiver of these messages then took to be open."""
    ids = set()
    for received_s, message in messages:
        if received_s <= time_s and message["event"] == "opened":
            ids.add(message["alert"]["id"])
        elif received_s <= time_s and message["event"] in ("cleared", "withdrawn", "replaced"):
            ids.discard(message["alert"]["id"])
    return ids


def alerted(messages: list[tuple[float, Row]], due_s: float, spell_end_s: float) -> bool:
    """Whether an alert is open when it is due, or would be but for an all-clear from after the spell."""
    others = [
        (received_s, each)
        for received_s, each in messages
        if each["event"] != "cleared" or seconds(each["time"]) <= spell_end_s
    ]
    return bool(_open_at(others, due_s))


def check(path: Path) -> bool:
    """Prints each promise with its count of checks and of violations, and says whether the run passed."""
    record = entries(path)
    first = next(record)
    judge = Judge(City(first["gateways"], first["districts"]))
    for entry in record:
        if entry["type"] == "all restored":
            break
        judge.take(entry)
    # A restore of all nodes is outside the guarantees, so from here on versions may go back.
    for entry in record:
        if entry["type"] == "failure" or (
            entry.get("purpose") == "restored"
            and "/districts/" not in entry["path"]
            and "/alerts" not in entry["path"]
        ):
            judge.take(entry | {"asked": 0})
    judge.finish()
    for promise, count in judge.checked.items():
        broken = judge.broken.get(promise, [])
        print(f"{len(broken):>7} of {count:>9} broke: {promise}")
        for evidence in broken[:3] + broken[3:][-1:]:
            print(" " * 10, evidence[:700])
    for promise in judge.unchecked():
        print(f"{'never checked':>26}: {promise}")
    for name, figure in judge.figures.items():
        print(f"{name}: {figure}")
    print(judge.verdict(), flush=True)
    return judge.verdict() == "PASSED"


if __name__ == "__main__":
    sys.exit(not check(Path(sys.argv[1])))
