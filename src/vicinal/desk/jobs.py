"""What the desk keeps up to date by itself: the validated files, the open data, and the table of devices.

Each has a thread, so that a void waits for neither of the others. One that fails is tried again.
"""

import logging
import threading
import time
from collections.abc import Callable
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
from vicinal.validated.builder import build
from vicinal.validated.files import PATIENCE_S, ValidatedFiles

log = logging.getLogger(__name__)
VALIDATED_S, DEVICES_S, RETRY_S, REST = 30.0, 600.0, 5.0, 5
"""The least time between rounds, after one that went well or failed; and that in times the round's length."""


class Job:
    def __init__(self, what: str, work: Callable[[], object], every_s: float) -> None:
        self._what, self._work, self._every_s = what, work, every_s
        self._woken, self._told = threading.Event(), ""

    def start(self) -> None:
        threading.Thread(target=self._run, name=self._what, daemon=True).start()

    def wake(self) -> None:
        self._woken.set()

    def _run(self) -> None:
        while True:
            self._woken.clear()
            began_s = time.monotonic()
            pause_s = self._every_s if self._succeeds() else RETRY_S
            self._woken.wait(max(pause_s, min(REST * (time.monotonic() - began_s), HOUR_S / 6)))

    def _succeeds(self) -> bool:
        """A failure that repeats itself is logged once."""
        try:
            self._work()
        except Exception as error:
            if self._told != (told := str(error)):
                is_bug = not isinstance(error, VicinalError | OSError)
                log.warning("cannot update %s: %s", self._what, error, exc_info=is_bug)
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

    def start(self) -> None:
        self._desk.on_amendment = self._validating.wake
        self._validating.start()
        Job("the table of devices", self.check_devices, DEVICES_S).start()
        if self._desk.settings.open_data:
            self._opening.start()

    def validate(self) -> None:
        desk, entries = self._desk, self._desk.entries()
        made = build(desk.book.store, desk.client, self._publishing, self._bundle, entries)
        if self._stamps != (stamps := {day_s: file.name for day_s, file in made.days.items()}):
            self._stamps = stamps
            self._opening.wake()

    def publish(self) -> None:
        desk, folder, chosen = self._desk, self._bundle, self._publishing
        files = ValidatedFiles(desk.book, PATIENCE_S)
        with shelf.opened(desk.settings.open_data, folder, chosen, paths.DESK_KEYS) as store:
            Publisher(folder, chosen, Published(desk.client)).publish(files, store, lambda *_: None)

    def check_devices(self) -> None:
        source = Published(self._desk.client)
        self.devices = source.end_s, source.devices().table()
