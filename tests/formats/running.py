"""Runs a copy of a released site, through nothing but the `vicinal` command and HTTP."""

import csv
import json
import os
import re
import signal
import subprocess
import sys
import tarfile
import time
import tomllib
import urllib.error
import urllib.request
from contextlib import contextmanager, suppress
from unittest.mock import patch

from tests.ports import free_ports
from vicinal.testing.minio import Minio

NODES, HUBS = ("n1", "n2", "n3"), ("h1", "h2")
VICINAL = (sys.executable, "-m", "vicinal")
CLOCK = """import time
real = time.time
time.time = lambda: real() + {shift_s!r}
time.time_ns = lambda: int(time.time() * 1e9)
"""
NUMBERS = ("mean", "lo", "hi", "confidence", "observed", "version")

_open = urllib.request.build_opener(urllib.request.ProxyHandler({})).open


def until(condition, what, seconds=90):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.2)
    return result


class Running:
    """The site in `root/site`, moved to free ports. Its processes' clocks start at `now_s`."""

    def __init__(self, root, now_s):
        self.root, self.site, self.processes = root, root / "site", {}
        self.releases = {}
        """By node, hub, gateway or subcommand: the `vicinal` that runs it, if not this Python's."""
        settings = self.site / "site.toml"
        text = re.sub(
            r"(?m)^((?:link_)?port = )\d+", lambda m: f"{m[1]}{free_ports(1)[0]}", settings.read_text()
        )
        settings.write_text(text)
        listed = tomllib.loads(text)
        self.ports = {each["name"]: each["port"] for each in listed["nodes"] + listed.get("hubs", [])}
        [self.spare_port] = free_ports(1)
        for file in self.site.glob("gateways/*.json"):
            [port] = free_ports(1)
            file.write_text(re.sub(r'"udp_port":\d+', f'"udp_port":{port}', file.read_text()))
            self.ports[file.stem] = port
        self._shift_s = now_s - time.time()
        (clock := root / "clock").mkdir(exist_ok=True)
        (clock / "sitecustomize.py").write_text(CLOCK.format(shift_s=self._shift_s))
        paths = filter(None, [str(clock), os.environ.get("PYTHONPATH")])
        self._environment = os.environ | {"PYTHONPATH": os.pathsep.join(paths)}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes.values():
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def now_s(self):
        return time.time() + self._shift_s

    def command(self, name, *arguments):
        is_service = name in ("central", "hub", "gateway")
        vicinal = self.releases.get(arguments[-1] if is_service else name, VICINAL)
        return [*vicinal, *name.split(), *map(str, [self.site, *arguments])]

    def run(self, *command):
        """What `vicinal COMMAND SITE ...` printed."""
        done = subprocess.run(self.command(*command), env=self._environment, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def start(self, *names):
        for name in names:
            command = (
                ("central", "--node") if name in NODES else ("hub" if name in HUBS else "gateway", "--id")
            )
            self.processes[name] = subprocess.Popen(
                self.command(*command, name), env=self._environment, start_new_session=True
            )

    def stop(self, *names):
        for name in names:
            self.processes[name].terminate()
        for name in names:
            self.processes[name].wait(60)
            del self.processes[name]

    def kill(self, name):
        self.processes[name].kill()
        self.processes.pop(name).wait()

    def get(self, path, node="n1"):
        """Waits while the node is starting or cannot confirm. Any other refusal is an error."""

        def attempt():
            assert self.processes[node].poll() is None, f"{node} has exited"
            try:
                with _open(f"http://127.0.0.1:{self.ports[node]}{path}", timeout=30) as answer:
                    return json.load(answer)
            except urllib.error.HTTPError as error:
                assert error.code == 503, f"{path}: {error.code} {error.read().decode()}"
            except OSError:
                pass
            return None

        return until(attempt, f"{node} to answer {path}")

    def rows(self, path, node="n1"):
        """Of every page."""
        found = []
        while path:
            page = self.get(path, node)
            found, path = found + page["results"], page.get("next")
        return found

    def is_exact(self, sensor, start_s):
        [row] = self.rows(f"/v1/sensors/{sensor}?stat=avg&at={start_s}")
        return row["status"] == "exact"

    def wait_until_exact(self, late):
        for sensor, start_s, _ in late:
            until(lambda s=sensor, at=start_s: self.is_exact(s, at), f"{sensor} to be exact at {start_s}")

    def alerts(self, node="n1"):
        def confirmed():
            answer = self.get("/v1/alerts?limit=1000", node)
            return not answer["unavailable"] and answer

        return until(confirmed, f"{node} to confirm its alerts")

    def exported(self, end_s):
        out = self.root / "export.csv"
        self.run("export", "--out", out, "--to", end_s, "--stat", "avg,leq")
        with out.open(encoding="utf-8-sig", newline="") as file:
            rows = list(csv.DictReader(file))
        return [row | {name: float(row[name]) if row[name] else None for name in NUMBERS} for row in rows]


@contextmanager
def with_store(root):
    """Serves `root/objects` as the site's archive, to the processes that are started meanwhile."""
    with Minio(root / "store" / "minio") as store, patch.dict(os.environ, AWS_ENDPOINT_URL=store.endpoint):
        store.write_keys(root / "site")
        bucket = store.bucket()
        for path in (path for path in root.glob("objects/**/*") if path.is_file()):
            bucket.put(str(path.relative_to(root / "objects")), path.read_bytes())
        yield store


def pack(root, path, now_s, *more):
    """Writes a fixture."""

    def anonymous(entry):
        entry.uid, entry.gid, entry.uname, entry.gname, entry.mtime = 0, 0, "", "", now_s
        return entry

    with tarfile.open(path, "w:xz", preset=8) as archive:
        for name in ("site", *(each.name for each in root.glob("backup")), "expected.json", *more):
            archive.add(root / name, name, filter=anonymous)


def key(row):
    return row["window_start"], row["scope"], row["id"], row["kind"], row["stat"]


def to_columns(rows):
    return {name: [row[name] for row in rows] for name in (rows[0] if rows else ())}


def to_rows(columns):
    return [dict(zip(columns, values, strict=True)) for values in zip(*columns.values(), strict=True)]
