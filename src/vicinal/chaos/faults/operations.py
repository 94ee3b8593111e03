"""An operator's chores, done with the real commands and judged like faults. See `faults`.

A command that fails with no other fault in force counts as a node that did not recover.
"""

import asyncio
import contextlib
import csv
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from vicinal.chaos.city import spare_sensors
from vicinal.chaos.cluster import VICINAL
from vicinal.chaos.faults import helpers
from vicinal.chaos.history import Fault
from vicinal.chaos.nemesis import Striker
from vicinal.live.schedule import sleep_until
from vicinal.recording.sensors import write_sensors
from vicinal.site import paths
from vicinal.site.cells import REPLICAS
from vicinal.site.port_allocation import loopback_addresses

AHEAD_S = 15
"""A change returns at once, so the next fault or two strike around its first window."""
METRE_DEGREES = 1e-5


def _run(*arguments: object) -> str:
    """Its complaint, if it failed."""
    done = subprocess.run([*VICINAL, *map(str, arguments)], capture_output=True, text=True)
    return f"vicinal {arguments[0]}: {' '.join(done.stderr.split())}" if done.returncode else ""


def restore(s: Striker) -> Fault:
    """A running node is backed up. Then one loses its disk, and gets any backup so far that it can use."""
    rig, start_s = s.rig, time.time()
    cells = {cell.id for cell in rig.site.cells_of(s.node)}
    sources = [node for node in rig.nodes if cells & {cell.id for cell in rig.site.cells_of(node)}]
    if not sources:
        return Fault("", start_s, start_s)
    source, out = s.random.choice(sources), rig.data / "backups" / str(len(s.backups))
    linked = ["--link-to", s.backups[-1]] if s.backups else []
    if failure := _run("backup", *rig.node_options(source), "--out", out, *linked):
        return Fault(s.kind, start_s, time.time(), stuck=failure)
    s.backups.append(out)
    time.sleep(s.length_s)
    backup = s.random.choice([b for b in s.backups if any((b / "cells" / cell).exists() for cell in cells)])
    rig.kill_node(s.node)
    start_s, failure = time.time(), _put_back(s, s.node, backup)
    rig.start_node(s.node)
    note = f"backup {backup.name}; {out.name} is of {source}"
    return Fault(s.kind, start_s, time.time(), (s.node,), stuck=failure, note=note)


def restore_all(s: Striker) -> Fault:
    """Every node is killed and moved through a backup, so no peer can make up for what one leaves out."""

    def move(node: str) -> str:
        out = s.rig.data / "backups" / node
        if not s.rig.site.cells_of(node):
            return ""
        failure = _run("backup", *s.rig.node_options(node), "--out", out) or _put_back(s, node, out)
        shutil.rmtree(out, ignore_errors=True)
        return failure

    s.rig.keeper.signal(s.rig.nodes, signal.SIGKILL)
    start_s = time.time()
    with ThreadPoolExecutor() as pool:
        failures = "; ".join(filter(None, pool.map(move, s.rig.nodes)))
    fault = Fault(s.kind, start_s, time.time(), tuple(s.rig.nodes), majority=False, stuck=failures)
    for node in s.rig.nodes:
        s.rig.restart_node(node)
    return fault


def _put_back(s: Striker, node: str, backup: Path) -> str:
    s.rig.replace_disk(node, None)
    return _run("restore", *s.rig.node_options(node), backup)


def add_nodes(s: Striker) -> Fault:
    """One or two, and the city is cut to use them all."""
    start_s, count = _await_plan(s), s.random.choice((1, 2))
    options = [word for address in loopback_addresses(count) for word in ("--add-node", address)]
    options += _cut(s, len(_placed(s)) + count)
    failure = _apply(s, *options)
    s.rig.follow_site()
    return _changed(s, start_s, _apply(s, *options) if "start those nodes" in failure else failure)


def retire_node(s: Striker) -> Fault:
    """It keeps running, and being read and struck."""
    if len(placed := _placed(s)) <= REPLICAS:
        return Fault("", time.time(), time.time())
    start_s = _await_plan(s)
    return _changed(s, start_s, _apply(s, "--retire-node", s.random.choice(placed)))


def recut(s: Striker) -> Fault:
    start_s = _await_plan(s)
    return _changed(s, start_s, _apply(s, *_other_cut(s)))


def kill_in_change(s: Striker) -> Fault:
    """A node dies as the change reaches it, perhaps loses its disk, and is down until the command ends."""
    _await_plan(s)
    node, wiped = s.random.choice(_placed(s)), s.random.random() < 0.5
    seal = s.rig.node_data(node) / paths.LEARNED / "seal"
    before = _content(seal)
    with ThreadPoolExecutor() as pool:
        applying = pool.submit(_apply, s, *_other_cut(s))
        while not applying.done() and _content(seal) == before:
            time.sleep(0.0005)
        time.sleep(s.random.choice((0, 0.002, 0.005, 0.015)))
        s.rig.kill_node(node)
        start_s = time.time()
        if wiped:
            s.rig.replace_disk(node, None)
    s.rig.start_node(node)
    fault = _changed(s, start_s, _apply(s))
    note = f"{fault.note}; {'wiped' if wiped else 'killed'}; {applying.result() or 'applied'}"
    return replace(fault, nodes=(node,), note=note)


def edit(s: Striker) -> Fault:
    """The spare sensors are retired or brought back, and another sensor is moved by a metre."""
    start_s = _await_plan(s)
    return _changed(s, start_s, _apply(s, *_edited_list(s)))


def edit_one_down(s: Striker) -> Fault:
    _await_plan(s)
    s.rig.kill_node(s.node)
    fault = edit(s)
    time.sleep(s.length_s)
    s.rig.start_node(s.node)
    return replace(fault, end_s=time.time(), nodes=(s.node,))


def blackout_in_edit(s: Striker) -> Fault:
    """Every node dies just as an edit reaches the disk of one. All but one return, and must publish."""
    rig, options = s.rig, _edited_list(s)
    _await_plan(s)
    folders = [rig.node_data(node) / paths.LEARNED for node in rig.nodes]
    before = _stamps(folders)
    with ThreadPoolExecutor() as pool:
        applying = pool.submit(_apply, s, *options)
        while not applying.done() and _stamps(folders) == before:
            time.sleep(0.0005)
        time.sleep(s.random.choice((0, 0.002, 0.005, 0.015)))
        began_s = time.time()
        rig.kill_jobs(rig.nodes)
        # They stay down for long enough that the edit's first window is one of those that they owe.
        fault = s.last(rig.nodes, at_least_s=AHEAD_S + s.window_s, majority=False, began_s=began_s)
        for node in rig.others(s.node):
            rig.start_node(node)
        asyncio.run(helpers.await_publishing(rig, rig.others(s.node), fault.end_s))
        rig.start_node(s.node)
    rig.wait_ready(rig.nodes)
    failure = _apply(s)
    rig.follow_site()
    return replace(fault, stuck=failure, note=f"{s.node} returned last; {applying.result() or 'applied'}")


def _edited_list(s: Striker) -> list[str]:
    site, path = s.rig.site, s.rig.data / "sensors.csv"
    whole = site.plans[0].city
    retired = spare_sensors(s.rig.story, whole) if len(site.newest.city) == len(whole) else []
    write_sensors(whole, path)
    with path.open(newline="") as file:
        rows = [row for row in csv.DictReader(file) if row["sensor_id"] not in retired]
    moved = s.random.choice(rows)
    moved["lat"] = float(moved["lat"]) + METRE_DEGREES
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([moved.keys(), *(row.values() for row in rows)])
    return ["--sensors", str(path)]


def _stamps(folders: list[Path]) -> list[tuple[Path, int]] | None:
    with contextlib.suppress(FileNotFoundError):
        return [(path, path.stat().st_mtime_ns) for folder in folders for path in sorted(folder.rglob("*"))]
    return None


def _content(path: Path) -> bytes:
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()
    return b""


def _placed(s: Striker) -> list[str]:
    return [node.name for node in s.rig.site.plans[-1].nodes]


def _cut(s: Striker, cells: int) -> list[str]:
    return ["--cell-sensors", str(len(s.rig.site.plans[0].city) // cells + 1)]


def _other_cut(s: Striker) -> list[str]:
    return _cut(s, 1 if len(s.rig.site.plans[-1].cells) > 1 else len(_placed(s)))


def _await_plan(s: Striker) -> float:
    """One change must have begun before the next."""
    sleep_until(s.rig.story.timing.close_s(s.rig.site.newest.first_window) + 2)
    return time.time()


def _apply(s: Striker, *options: str) -> str:
    return _run("apply", s.rig.site.path, "--in-seconds", AHEAD_S, *options)


def _changed(s: Striker, start_s: float, failure: str) -> Fault:
    s.rig.follow_site()
    plan = s.rig.site.newest
    at_s = s.rig.story.timing.start_s(plan.first_window) - s.rig.story.start_s
    note = f"plan {plan.number} from {at_s} s: {len(plan.cells)} cells on {' '.join(_placed(s))}"
    return Fault(s.kind, start_s, time.time(), stuck=failure, note=note)
