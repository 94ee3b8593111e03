"""A replayed hour, and sites that hold it many times over."""

import os
import pickle
import statistics
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, suppress
from http.client import HTTPConnection
from pathlib import Path

import msgspec

from vicinal.archive.tables.blocks import compressed, decompressed
from vicinal.core.settings.archive_settings import ArchiveSettings
from vicinal.core.timing import SPAN, Timing
from vicinal.replay.run import Replay, usual_workers
from vicinal.replication.store import ID_BYTES, Value
from vicinal.site.provisioning.create import create_site
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.site.settings import write_settings
from vicinal.site.site import Site
from vicinal.storage.disk import Disk
from vicinal.storage.files import CellFiles
from vicinal.synth.scenarios import build

CELL, SEED = "p1-c1", 3


class Hour:
    """Each window's newest block, by the real gateways and publisher. It is kept in `folder`."""

    def __init__(self, scenario: str, gateways: int, folder: Path) -> None:
        source, path = (
            build(scenario, gateways, minutes=60, seed=SEED),
            folder / f"{scenario}-{gateways}.pickle",
        )
        if not path.exists():
            newest = {}
            for each in Replay(source, Timing(), workers=usual_workers(source.city)):
                serial = newest[each.window].serial + 1 if each.previous else 1
                used = os.urandom(ID_BYTES * gateways)  # The ids of reports are hashes.
                newest[each.window] = Value(each.window, serial, used, each.summary, each.detail)
            path.write_bytes(pickle.dumps(list(newest.values())[:SPAN]))
        self.city, self._values = source.city, pickle.loads(path.read_bytes())

    def at(self, span: int) -> list[Value]:
        moved = []
        for window, value in enumerate(self._values, span * SPAN):
            fields = msgspec.msgpack.decode(decompressed(value.summary)[1:], type=list[msgspec.Raw])
            summary = compressed(value.summary[:1] + msgspec.msgpack.encode([window, *fields[1:]]))
            moved.append(Value(window, value.serial, value.used, summary, value.detail))
        return moved

    def site(self, folder: Path, nodes: int, spans: range) -> Site:
        site = create_site(folder / "site", self.city, loopback_addresses(nodes))
        for node in site.settings.nodes:
            disk = Disk(CellFiles(site.data_dir(node.name), CELL))
            for span in spans:
                disk.commit(self.at(span))
            disk.close()
        return site


def with_archive(site: Site, **settings) -> Site:
    write_settings(site.path, msgspec.structs.replace(site.settings, archive=ArchiveSettings(**settings)))
    return Site.open(site.path)


def span_ago(hours: int) -> int:
    return Timing().window_at(time.time()) // SPAN - hours


def size(folder: Path, pattern: str = "*") -> int:
    return sum(path.stat().st_size for path in folder.rglob(pattern) if path.is_file())


def until(condition) -> None:
    while True:
        with suppress(OSError, AssertionError):
            if condition():
                return
        time.sleep(0.2)


@contextmanager
def running(site: Site, *nodes: str):
    with ExitStack() as stack:
        for node in nodes:
            command = [sys.executable, "-m", "vicinal", "central", site.path, "--node", node]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        yield


def read(site: Site, path: str, node: str = "n1") -> int:
    """Follows every page, and returns the number of rows."""
    connection, rows = HTTPConnection(site.node(node).host, site.node(node).port), 0
    while path:
        connection.request("GET", path)
        answer = connection.getresponse()
        body = answer.read()
        assert answer.status == 200, body
        page = msgspec.json.decode(body, type=dict[str, msgspec.Raw])
        rows += len(msgspec.json.decode(page.get("results", b"[0]"), type=list[msgspec.Raw]))
        path = msgspec.json.decode(page.get("next", b"null"))
    return rows


def timed(title: str, jobs) -> None:
    """The first job may have to start a worker, so it is given apart."""
    times_s = []
    for job in jobs:
        began_s, rows = time.monotonic(), job()
        times_s.append(time.monotonic() - began_s)
    first_s, *rest = times_s
    spread = f"median {statistics.median(rest):.2f} s, worst {max(rest):.2f} s"
    print(f"{title}, {rows:,} rows: first {first_s:.2f} s, then {spread}", flush=True)
