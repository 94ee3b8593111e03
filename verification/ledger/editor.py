"""The operator: edits of sensors, recuts and retractions."""

import csv
import random
import re
import threading
import time
from datetime import UTC, datetime

from verification.blackbox.record import Record
from verification.ledger.faults import Faults
from verification.ledger.readers import unix
from verification.ledger.senders import Senders
from verification.ledger.site import NODES, Site
from verification.ledger.town import (
    DISTRICTS,
    GATEWAYS,
    HUBS,
    WINDOW_S,
    Sensor,
    Sensors,
    window_of,
    write_changes,
    write_list,
)

EDITS = ["add", "retire", "calibrate", "shift", "rehome", "return", "add", "calibrate"]
RECUTS = ["recut", "far"]


def rfc3339(time_s: int) -> str:
    return datetime.fromtimestamp(time_s, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


class Editor:
    def __init__(self, site: Site, record: Record, senders: Senders, faults: Faults, seed: int) -> None:
        self._site, self._record, self._senders, self._faults = site, record, senders, faults
        self._chance = random.Random(f"editor {seed}")
        self._retired: Sensors = {}
        self._count = 0
        self._has_edited_rows = False
        """A whole list that takes back an edit by row counts as stale."""

    def run(self, calm: threading.Event, steps: list[str]) -> None:
        left: list[str] = []
        while not calm.wait(self._chance.uniform(2, 10)):
            left = left or self._chance.sample(steps, len(steps))
            if (step := left.pop()) == "retract":
                self.retract()
            else:
                self.edit(step)

    def retract(self) -> None:
        start = window_of(time.time() - self._chance.choice([20, 45]))
        period = ("--retract-from", rfc3339(start), "--retract-until", rfc3339(start + 2 * WINDOW_S))
        with self._faults.noted("operator", "retract", NODES):
            self._site.insist("time", "accept", self._site.site, *period)
            self._site.await_safe(*NODES)

    def edit(self, step: str) -> None:
        sensors, options = dict(self._senders.sensors), []
        if step == "recut":
            options = ["--recut", "--cell-sensors", int(len(sensors) * self._chance.choice([0.3, 0.6, 1.2]))]
        else:
            for _ in range(self._chance.choice([1, 4])):
                self._change_one(step, sensors)
        if step in (*RECUTS, "return"):
            options += ["--in-seconds", 15]
        self.apply(sensors, step, *options)

    def apply(self, sensors: Sensors, step: str, *options: object) -> None:
        before, site = self._senders.sensors, self._site
        changed = sorted(name for name in before | sensors if before.get(name) != sensors.get(name))
        if not changed and not options:
            return
        self._senders.edited.update(changed if len(changed) < 10 else ())
        self._record.say(f"operator: {step} {' '.join(changed[:10])}")
        self._record.add("edit", sensors=sensors)
        if changed and self._chance.random() < 0.7 and "--changes" in site.run("apply", "--help"):
            self._has_edited_rows = True
            rows = {name: sensors.get(name) for name in changed}
            options += ("--changes", write_changes(site.folder / "changes.csv", rows))
            options += ("--recut",) if "--in-seconds" in options else ()
        else:
            options += ("--sensors", write_list(site.folder / "sensors.csv", sensors))
            options += ("--overrule",) if self._has_edited_rows else ()
        printed = site.insist("apply", site.site, *options)
        times = re.findall(r"applies from (\d{4}-\d\d-\d\d[T ]\d\d:\d\d:\d\d)", printed)
        self._record.add("applied", start=unix(f"{times[-1]}Z") if times else time.time() + 62)
        self._senders.sensors = sensors

    def _change_one(self, step: str, sensors: Sensors) -> None:
        chance = self._chance
        on_hubs = bool(self._site.hubs) and chance.random() < 0.5
        name = chance.choice([name for name, each in sensors.items() if (each.gateway_id == HUBS) == on_hubs])
        sensor = sensors[name]
        match step:
            case "add":
                self._count += 1
                sensors[f"{name.partition('-')[0]}-new{self._count}"] = sensor._replace(lat=sensor.lat + 2e-4)
            case "retire":
                self._retired[name] = sensors.pop(name)
            case "return":
                sensors |= self._retired
                self._retired = {}
            case "calibrate":
                sensors[name] = sensor._replace(
                    gain=chance.choice([0.96875, 1.03125]), offset=chance.choice([-1, 1])
                )
            case "shift":
                sensors[name] = sensor._replace(lat=sensor.lat + chance.uniform(-2e-3, 2e-3))
            case "rehome":
                sensors[name] = sensor._replace(gateway_id=self._new_home(sensor))
            case "far":
                sensors[name] = sensor._replace(district_id=DISTRICTS[3 - int(sensor.district_id[1])])

    def _new_home(self, sensor: Sensor) -> str:
        homes = [gateway for gateway in GATEWAYS if gateway[1] == sensor.district_id[1]]
        if self._site.hubs and sensor.kind == "pm25":
            homes += [HUBS] * 3
        return self._chance.choice([home for home in homes if home != sensor.gateway_id])

    def compare_list(self) -> None:
        """Records how the site's list differs from the last one that was applied."""
        path = self._site.folder / f"listed-{time.time():.0f}.csv"
        self._site.insist("sensors", self._site.site, "--out", path)
        with path.open(encoding="utf-8-sig") as file:
            listed = {
                row["sensor_id"]: (row.get("gateway_id", ""), row["district_id"], float(row.get("gain") or 1))
                for row in csv.DictReader(file)
            }
        wanted = {name: (*each[:2], each.gain) for name, each in self._senders.sensors.items()}
        self._record.add("list", differences=sorted(listed.items() ^ wanted.items()))
