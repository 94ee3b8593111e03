"""What the desk keeps up to date by itself: the validated files, the open data, and the table of devices.

Each has a thread, so that a void waits for neither of the others. One that fails is tried again.
"""

import logging
import math
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec
import pyarrow as pa

from vicinal.core.errors import VicinalError
from vicinal.core.timing import HOUR_S
from vicinal.desk.desk import Desk
from vicinal.opendata import settings, shelf
from vicinal.opendata.publisher import Publisher
from vicinal.quality.source import Published
from vicinal.site import paths
from vicinal.validated import currency
from vicinal.validated.builder import build
from vicinal.validated.files import PATIENCE_S, ValidatedFiles

log = logging.getLogger(__name__)
VALIDATED_S, DEVICES_S, RETRY_S, REST = 30.0, 600.0, 5.0, 5
"""The least time between rounds, after one that went well or failed; and that in times the round's length."""
FAILING_S, ROUND_S_MAX = 60.0, HOUR_S
"""A job is unhealthy once it has failed for so long, or one round has lasted so long."""


class Job:
    def __init__(self, what: str, work: Callable[[], object], every_s: float) -> None:
        self.what, self._work, self._every_s = what, work, every_s
        self._woken, self._told = threading.Event(), ""
        self._began_s = self._failing_since_s = math.inf
        self._has_succeeded = False

    @property
    def keeps_up(self) -> bool:
        """Whether its last round went well, and it is not stuck in another."""
        return self._has_succeeded and not self.is_unhealthy

    @property
    def is_unhealthy(self) -> bool:
        now_s = time.monotonic()
        return now_s - self._failing_since_s >= FAILING_S or now_s - self._began_s >= ROUND_S_MAX

    def start(self) -> None:
        threading.Thread(target=self._run, name=self.what, daemon=True).start()

    def wake(self) -> None:
        self._woken.set()

    def _run(self) -> None:
        while True:
            self._woken.clear()
            began_s = self._began_s = time.monotonic()
            self._has_succeeded, self._began_s = self._succeeds(), math.inf
            self._failing_since_s = (
                math.inf if self._has_succeeded else min(self._failing_since_s, time.monotonic())
            )
            pause_s = self._every_s if self._has_succeeded else RETRY_S
            self._woken.wait(max(pause_s, min(REST * (time.monotonic() - began_s), HOUR_S / 6)))

    def _succeeds(self) -> bool:
        """A failure that repeats itself is logged once."""
        try:
            self._work()
        except Exception as error:
            if self._told != (told := str(error)):
                is_bug = not isinstance(error, VicinalError | OSError)
                log.warning("cannot update %s: %s", self.what, error, exc_info=is_bug)
            self._told = told
            return False
        self._told = ""
        return True


class Jobs:
    def __init__(self, desk: Desk, bundle: Path) -> None:
        self._desk, self._bundle, own, chosen = desk, bundle, desk.settings, settings.load(bundle)
        self._publishing = msgspec.structs.replace(
            chosen,
            licence=own.licence or chosen.licence,
            endpoint=chosen.endpoint or own.endpoint,
            region=chosen.region or own.region,
        )
        self._stamps: dict[int, str] | None = None
        self.devices: tuple[float, pa.Table] | None = None
        """When the table of `vicinal devices` was made, and that table."""
        self._validating = Job("the validated files", self.validate, VALIDATED_S)
        self._opening = Job("the open data", self.publish, HOUR_S)
        self._jobs = [
            self._validating,
            Job("the heartbeat of the validated files", self._beat, currency.HEARTBEAT_S),
            Job("the table of devices", self.check_devices, DEVICES_S),
            *([self._opening] if own.open_data else []),
        ]

    def start(self) -> None:
        self._desk.on_amendment = self._validating.wake
        for job in self._jobs:
            job.start()

    def failing(self) -> list[str]:
        return [job.what for job in self._jobs if job.is_unhealthy]

    def _beat(self) -> None:
        if self._validating.keeps_up:
            currency.beat(self._desk.book.store)

    def validate(self) -> None:
        desk, entries = self._desk, self._desk.entries()
        made = build(desk.book.store, desk.client, self._publishing, self._bundle, entries)
        currency.beat(desk.book.store)
        if self._stamps != (stamps := {day_s: file.name for day_s, file in made.days.items()}):
            self._stamps = stamps
            self._opening.wake()

    def publish(self) -> None:
        desk, folder, chosen = self._desk, self._bundle, self._publishing
        files = ValidatedFiles(desk.book, PATIENCE_S, lag=partial(currency.lag_behind, desk.client))
        with shelf.opened(desk.settings.open_data, folder, chosen, paths.DESK_KEYS) as store:
            Publisher(folder, chosen, Published(desk.client)).publish(files, store, lambda *_: None)

    def check_devices(self) -> None:
        source = Published(self._desk.client)
        self.devices = source.end_s, source.devices().table()
