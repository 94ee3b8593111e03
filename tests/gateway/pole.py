"""A gateway's core, log and spool on a virtual machine, whose clocks, power and disk a test controls."""

import asyncio
import errno
import os
import time
from pathlib import Path

import numpy as np

from tests.gateway.street import make_file, make_roster
from vicinal.core.reports.report import Outcome, decode_report, part_filled, received_counts
from vicinal.gateway import clock, datagram, recovery
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.inputs.settings import UdpSettings
from vicinal.gateway.intake import Intake
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.disk import sync
from vicinal.gateway.spool.message_log import Readings
from vicinal.gateway.spool.spool import Spool
from vicinal.gateway.stamper import BY_SETTING

START = 1_800_000_000
ROSTER = make_roster(6)
KINDS = {sensor: ("temperature", "pm25", "noise")[row % 3] for row, sensor in enumerate(ROSTER.sensors)}


class Pole:
    """`true_s` is the real time. A power cut keeps of each file only what has been synced."""

    def __init__(self, folder, monkeypatch, timing):
        self.stamped_by, self.raw_error_s = None, 0.0
        self.folder, self.file = folder, make_file(ROSTER, timing)
        self.true_s, self.error_s, self._booted_s, self._boots = float(START), 0.0, START - 50.0, 0
        self.disk_full, self.receipts_lost, self.syncs = False, False, 0
        self.published = {}
        """By sensor and window: the count and the mean of the latest report that the centre has."""
        self.ranks, self._durable, open_file = {}, {}, Path.open

        def synced(descriptor):
            self.syncs += 1
            self._durable[str(Path(f"/proc/self/fd/{descriptor}").readlink())] = os.fstat(descriptor).st_size

        def opened(path, mode="r", *args, **options):
            if self.disk_full and "a" in mode:
                raise OSError(errno.ENOSPC, "No space left on device")
            if "a" in mode and not path.exists():
                self._durable.pop(str(path), None)
            return open_file(path, mode, *args, **options)

        def renamed(source, target, rename=os.replace):
            rename(source, target)
            self._durable[str(target)] = self._durable.pop(str(source), 0)

        monkeypatch.setattr(os, "replace", renamed)
        monkeypatch.setattr(os, "fsync", synced)
        monkeypatch.setattr(Path, "open", opened)
        monkeypatch.setattr(time, "time", lambda: self.true_s + self.error_s)
        monkeypatch.setattr(time, "monotonic", lambda: self.true_s - self._booted_s)
        monkeypatch.setattr(clock, "_raw_s", lambda: self.true_s - START + self.raw_error_s)
        monkeypatch.setattr(clock, "_boot_id", lambda: f"boot {self._boots}")
        self.start()

    def start(self):
        """Starts the process, after a crash unless `stop` came first."""
        notices = Notices("g")
        spool = Spool(self.folder, notices, site=self.file.site)
        self.core = GatewayCore(self.file, spool, notices, time.time())
        self.intake = Intake(self.core, lambda: None, UdpSettings(stamped_by=self.stamped_by))
        self.intake.adopt_draft()
        self.intake.replay(time.time())

    def declare(self, stamped_by):
        """Sets `stamped_by` for all inputs."""
        self.stamped_by = stamped_by
        self.start()

    def stop(self):
        self.core.spool_open_windows(time.time())
        self.core.filing.flush(time.time())
        self.tidy()
        sync(self.core.spool.take_unsynced())

    def cut_power(self, for_s=20.0, error_s=0.0):
        for path in [
            *self.folder.rglob("*.log"),
            *self.folder.rglob("*.spool"),
            *self.folder.rglob("*.sheets"),
            *self.folder.glob("frames"),
        ]:
            os.truncate(path, self._durable.get(str(path), 0))
        self.true_s += for_s
        self.error_s, self._booted_s, self._boots = error_s, self.true_s - 3, self._boots + 1
        self.start()

    def prove(self):
        """A node answers."""
        self.core.step(time.time())
        self.core.clock_check.judge(self.core.clock.origin, self.error_s)
        self.intake.follow_proof(time.time())

    def post(self, readings):
        """Takes (sensor, time, value) as HTTP does, and returns once it may be confirmed."""
        rows = [(name, KINDS[name], *rest) for name, *rest in readings]
        message = Readings.of(time.time(), rows, stampers=[BY_SETTING[self.stamped_by]] * len(rows))
        taken = self.intake.take(message, time.time(), kept=True)
        asyncio.run(self.intake.confirm([taken]))
        return taken

    def send(self, sensor, time_s, values, step_s=1.0):
        self.intake.hear(datagram.encode([sensor], time_s, np.array([values]), step_s), time.time())

    def tidy(self):
        asyncio.run(self.intake.tidy(self.core.spool.sync))

    def run(self, seconds, online=True):
        until_s = self.true_s + seconds
        while self.true_s < until_s:
            self.intake.follow_proof(time.time())
            _, again_s = self.core.step(time.time())
            sync(self.core.spool.take_unsynced())
            if online:
                self._deliver()
            self.true_s += min(max(again_s - time.time(), 0.01), 5.0, until_s - self.true_s + 0.001)

    def place_withheld(self):
        for entries in recovery.place_withheld(self.core):
            sync(self.core.spool.take_unsynced())
            self.core.spool.drop_refiled(entries)

    def _deliver(self):
        if (
            not (self.core.clock_check.verified or self.error_s or self.core.clock.error_s)
            and self.core.clock_check.steady
        ):
            self.prove()  # Its proof has lapsed only because this rig asks no node.
        while self.core.clock_check.verified and (entries := self.core.outbox.due(64, time.time(), set())):
            for report in (decode_report(entry.report) for entry in entries):
                [sensors] = {t.roster.sensors for t in self.file.terms if t.roster.digest() == report.roster}
                counts, means = np.frombuffer(report.counts, "<u2"), np.frombuffer(report.means, "<f4")
                whole = ~part_filled([report], counts, self.file.timing.readings)
                ranks = zip(received_counts([report]).tolist(), counts.tolist(), whole.tolist(), strict=True)
                for sensor, rank, mean in zip(sensors, ranks, means.tolist(), strict=True):
                    key = sensor, report.window
                    if rank > (self.ranks[key] if key in self.published else (0, 0, True)):
                        self.ranks[key], self.published[key] = rank, (rank[1], mean)
            if self.receipts_lost:
                return
            self.core.spool.settle([(entry, Outcome.STORED) for entry in entries], self.true_s)

    def result(self, sensor, time_s):
        return self.published.get((sensor, self.file.timing.window_at(time_s)))

    def log_bytes(self):
        return sum(path.stat().st_size for path in self.folder.glob("messages/*"))
