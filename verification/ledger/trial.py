"""What both runs share: a site under load, its audits, and the loss of all its nodes."""

import asyncio
import csv
import random
import re
import threading
import time
import traceback
from collections.abc import Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from verification.blackbox.clients import serve_webhook
from verification.blackbox.deployment import Release
from verification.blackbox.record import Record
from verification.ledger.editor import Editor
from verification.ledger.faults import Faults
from verification.ledger.readers import FIELDS, Readers
from verification.ledger.senders import Senders
from verification.ledger.site import NODES, Site
from verification.ledger.town import DISTRICTS, GATEWAYS, WINDOW_S, Sensors, window_of

SETTLE_S = 60
"""Longer than any reading is held back, and than a gateway waits to offer a report again."""


class Trial:
    """As a context, it ends all processes, and turns a step that failed into a note in the record."""

    def __init__(self, folder: Path, release: Release, sensors: Sensors, seed: int) -> None:
        folder.mkdir(parents=True)
        self.record = Record(folder / "record.jsonl.gz")
        self.record.add("begin", sensors=sensors)
        self.site = Site(folder.resolve(), self.record, release)
        self.senders = Senders(self.site, self.record, sensors, seed)
        self.readers = Readers(self.site, self.record, self.senders, seed)
        self.faults = Faults(self.site, self.record, seed)
        self.editor = Editor(self.site, self.record, self.senders, self.faults, seed)
        self.calm = threading.Event()
        self._chance = random.Random(f"trial {seed}")
        self._loop, self._pool = asyncio.new_event_loop(), ThreadPoolExecutor(8)
        self._lanes: list[Future[None]] = []
        self._clients: list[Future[Any]] = []
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def __enter__(self) -> "Trial":
        return self

    def __exit__(self, kind: object, error: BaseException | None, _: object) -> bool:
        self.calm.set()
        for failure in [error, *(each.exception() for each in self._clients if each.done())]:
            if failure:
                self.record.add("failure", text="".join(traceback.format_exception(failure)))
        self.record.say(self.site.run("status", self.site.site, check=False))
        self.senders.is_ended = True
        self._pool.shutdown()
        ended = [name for name, process in self.site.processes.items() if process.poll() is not None]
        self.record.add("end", ended=ended)
        self.record.close()
        for client in self._clients[1:]:
            client.cancel()
        self.site.close()
        for node in NODES:
            if self.site.data(node).exists():
                self.site.copy_data(node, self.site.folder / "last-disks" / node)
        return isinstance(error, Exception)

    def _submit(self, work: Coroutine[Any, Any, Any]) -> Future[Any]:
        return asyncio.run_coroutine_threadsafe(work, self._loop)

    def start(self, *options: object) -> None:
        self.site.make(self.senders.sensors, serve_webhook(self.record), *options)
        self.site.start(*NODES, *GATEWAYS)
        self.site.await_safe(*NODES)
        if "--hubs" in options:
            self.site.start_hubs()
        time.sleep(5)  # The broker keeps nothing for a gateway that has never subscribed.
        self._clients.append(self._submit(self.senders.run()))
        time.sleep(3 * WINDOW_S)
        self._clients.append(self._submit(self.readers.run()))

    def beside(self, lane: Callable[..., None], *arguments: object) -> None:
        self._lanes.append(self._pool.submit(lane, *arguments))

    def calm_down(self) -> None:
        self.calm.set()
        while self._lanes:
            self._lanes.pop().result()
        self.calm.clear()

    def audit(self, title: str) -> None:
        """Lets all that was sent arrive, and then reads every window from every node."""
        self.record.say(f"audit: {title}")
        self.senders.is_orderly, stop, began = True, window_of(time.time()), time.time()
        self.site.await_safe(*NODES, *self.site.hubs)
        time.sleep(SETTLE_S)
        self.record.add("audit", title=title, first=self.readers.first, stop=stop, promised_by=began + 45)
        self.read_all(stop)
        self._read_archive()
        self.editor.compare_list()
        self.record.add("audited", datagrams=sum(map(self._datagrams_taken, NODES)))
        self.senders.is_orderly = False

    def read_all(self, stop: int) -> None:
        windows = [*sorted(self.senders.past), *range(self.readers.first, stop, WINDOW_S)]
        edited = sorted(self.senders.edited)
        names = [
            DISTRICTS[0],
            *self._chance.sample(edited, min(8, len(edited))),
            *list(self.senders.sensors)[::150],
        ]

        async def read_node(node: str) -> None:
            for window in windows:
                path = f"/v1/windows/{window}?stat=avg&format=arrow"
                await self.readers.read(node, path, "audit", window=window)
            for name in names:
                await self.readers.history(node, name, windows[0], stop, "arrow")

        for reading in [self._submit(read_node(node)) for node in NODES]:
            reading.result()

    def _read_archive(self) -> None:
        columns = f"id, kind, epoch(window_start)::BIGINT, {', '.join(FIELDS)}"
        printed = self.site.run("sql", self.site.site, f"SELECT {columns} FROM windows WHERE stat = 'avg'")
        rows = [
            [
                name,
                kind,
                int(window),
                int(version),
                status,
                *(float(each) if each else None for each in numbers),
            ]
            for name, kind, window, version, status, *numbers in list(csv.reader(printed.splitlines()))[1:]
        ]
        self.record.add("sql", rows=rows, past=sorted(self.senders.past))

    def _datagrams_taken(self, node: str) -> float:
        found = re.search(
            r"^vicinal_link_datagrams_taken_total\S* (\S+)", self.site.get(node, "/metrics")[1], re.M
        )
        return float(found[1]) if found else 0

    def back_up(self, name: str) -> Path:
        folder = self.site.folder / "backups" / name
        self.site.await_safe(*NODES)
        self.record.add("backup", name=name)
        for node in NODES:
            self.site.back_up(node, folder / node)
        return folder

    def restore_all(self, backups: Path) -> None:
        """As the manual says, for a site that has lost every node's disk."""
        site = self.site
        with self.faults.noted("operator", "restore all", NODES):
            site.kill(*NODES)
            for node in NODES:
                site.renew_bundle(node)
                site.restore(node, backups / node)
            site.start(*NODES)
            site.insist("apply", site.site)
            site.await_safe(*NODES)
