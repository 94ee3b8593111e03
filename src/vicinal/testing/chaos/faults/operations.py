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

from vicinal.core.quorums import Quorum
from vicinal.live.schedule import sleep_until
from vicinal.recording.list_columns import TERMS
from vicinal.recording.row_changes import ACTION
from vicinal.recording.sensors import write_sensors
from vicinal.site import paths
from vicinal.site.placement import REPLICAS
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.testing.chaos.city import spare_sensors
from vicinal.testing.chaos.cluster import VICINAL
from vicinal.testing.chaos.faults import steps
from vicinal.testing.chaos.faults.healing import present_replicas
from vicinal.testing.chaos.history import Fault
from vicinal.testing.chaos.nemesis import Nemesis

AHEAD_S = 15
"""A change returns at once, so the next fault or two strike around its first window."""
START_S = 30
"""A node answers the operator within this time of its start."""
METRE_DEGREES = 1e-5


def run_command(*arguments: object) -> str:
    """Runs a command, and returns its complaint if it failed."""
    done = subprocess.run([*VICINAL, *map(str, arguments)], capture_output=True, text=True)
    return f"vicinal {arguments[0]}: {' '.join(done.stderr.split())}" if done.returncode else ""


def restore(s: Nemesis) -> Fault:
    """A running node is backed up. Then one loses its disk, and gets any backup so far that it can use."""
    cluster, start_s = s.cluster, time.time()
    replicas = {**cluster.site.membership.replicas, **present_replicas(cluster, cluster.nodes)}
    cells = {cell for cell, nodes in replicas.items() if s.node in nodes}
    sources = [node for node in cluster.nodes if any(node in replicas[cell] for cell in cells)]
    if not sources:
        return Fault("", start_s, start_s)
    source, out = s.random.choice(sources), cluster.data / "backups" / str(len(s.backups))
    linked = ["--link-to", s.backups[-1]] if s.backups else []
    if failure := run_command("backup", *cluster.node_options(source), "--out", out, *linked):
        return Fault(s.kind, start_s, time.time(), stuck=failure)
    s.backups.append(out)
    time.sleep(s.length_s)
    backup = s.random.choice([b for b in s.backups if any((b / "cells" / cell).exists() for cell in cells)])
    cluster.kill_node(s.node)
    start_s, failure = time.time(), _put_back(s, s.node, backup)
    cluster.start_node(s.node)
    note = f"backup {backup.name}; {out.name} is of {source}"
    return Fault(s.kind, start_s, time.time(), (s.node,), stuck=failure, note=note)


def restore_all(s: Nemesis) -> Fault:
    """Every node is killed and moved through a backup, so no peer can make up for what one leaves out.

    They then wait for `vicinal apply`, and the time to recover counts from before it.
    """

    def move(node: str) -> str:
        out = s.cluster.data / "backups" / node
        if not s.cluster.site.cells_of(node):
            return ""
        failure = run_command("backup", *s.cluster.node_options(node), "--out", out) or _put_back(
            s, node, out
        )
        shutil.rmtree(out, ignore_errors=True)
        return failure

    s.cluster.supervisor.signal(s.cluster.nodes, signal.SIGKILL)
    start_s = time.time()
    with ThreadPoolExecutor() as pool:
        failures = "; ".join(filter(None, pool.map(move, s.cluster.nodes)))
    fault = Fault(s.kind, start_s, time.time(), tuple(s.cluster.nodes), majority=False, stuck=failures)
    for node in s.cluster.nodes:
        s.cluster.restart_node(node)
    while (failure := _apply(s)) and time.time() < fault.end_s + START_S:
        time.sleep(1)
    return replace(fault, stuck=failures or failure)


def _put_back(s: Nemesis, node: str, backup: Path) -> str:
    s.cluster.replace_disk(node, None)
    return run_command("restore", *s.cluster.node_options(node), backup)


def add_nodes(s: Nemesis) -> Fault:
    """One or two, and the city is cut to use them all."""
    start_s, count = _await_plan(s), s.random.choice((1, 2))
    options = [word for address in loopback_addresses(count) for word in ("--add-node", address)]
    options += _cut(s, len(_placed(s)) + count)
    failure = _apply(s, *options)
    s.cluster.follow_site()
    return _changed(s, start_s, _apply(s, *options) if "start those nodes" in failure else failure)


def retire_node(s: Nemesis) -> Fault:
    """A node is retired. It keeps running, and is still read and struck by faults."""
    if len(placed := _placed(s)) <= REPLICAS:
        return Fault("", time.time(), time.time())
    start_s = _await_plan(s)
    return _changed(s, start_s, _apply(s, "--retire-node", s.random.choice(placed)))


def recut(s: Nemesis) -> Fault:
    start_s = _await_plan(s)
    return _changed(s, start_s, _apply(s, *_other_cut(s)))


def kill_in_change(s: Nemesis) -> Fault:
    """A node dies as the change reaches it, perhaps loses its disk, and is down until the command ends."""
    _await_plan(s)
    node, wiped = s.random.choice(_placed(s)), s.random.random() < 0.5
    seal = s.cluster.node_data(node) / paths.LEARNED / "seal"
    before = _content(seal)
    with ThreadPoolExecutor() as pool:
        applying = pool.submit(_apply, s, *_other_cut(s))
        while not applying.done() and _content(seal) == before:
            time.sleep(0.0005)
        time.sleep(s.random.choice((0, 0.002, 0.005, 0.015)))
        s.cluster.kill_node(node)
        start_s = time.time()
        if wiped:
            s.cluster.replace_disk(node, None)
    s.cluster.start_node(node)
    fault = _changed(s, start_s, _apply(s))
    note = f"{fault.note}; {'wiped' if wiped else 'killed'}; {applying.result() or 'applied'}"
    return replace(fault, nodes=(node,), note=note)


def edit(s: Nemesis) -> Fault:
    """The spare sensors are retired or brought back, and another sensor is moved by a metre."""
    start_s = _await_plan(s)
    fault = _changed(s, start_s, _apply(s, *_edited_list(s)))
    return replace(fault, confirmed_s=fault.end_s)


def edit_one_down(s: Nemesis) -> Fault:
    """A node is down when an edit begins.

    If the edit needs that node, the node dies just after it, and a second one must be refused.
    """
    _await_plan(s)
    registrars = Quorum.of_registrars(s.cluster.site.registrars)
    needed = not registrars.is_met_by(s.cluster.others(s.node))
    if not needed:
        s.cluster.kill_node(s.node)
    fault = edit(s)
    if needed:
        s.cluster.kill_node(s.node)
        number, refusal = s.cluster.site.newest.number, _apply(s, *_edited_list(s))
        s.cluster.follow_site()
        if "the plan is unchanged" not in refusal or s.cluster.site.newest.number != number:
            fault = replace(fault, stuck=f"an edit was not refused with {s.node} down: {refusal}")
    time.sleep(s.length_s)
    s.cluster.start_node(s.node)
    return replace(fault, end_s=time.time(), nodes=(s.node,))


def blackout_in_edit(s: Nemesis) -> Fault:
    """Every node dies just as an edit reaches the disk of one. All but one return, and must publish."""
    cluster, options = s.cluster, _edited_list(s)
    _await_plan(s)
    folders = [cluster.node_data(node) / paths.LEARNED for node in cluster.nodes]
    before = _stamps(folders)
    with ThreadPoolExecutor() as pool:
        applying = pool.submit(_apply, s, *options)
        while not applying.done() and _stamps(folders) == before:
            time.sleep(0.0005)
        time.sleep(s.random.choice((0, 0.002, 0.005, 0.015)))
        began_s = time.time()
        cluster.kill_jobs(cluster.nodes)
        # They stay down for long enough that the edit's first window is one of those that they owe.
        fault = s.last(cluster.nodes, at_least_s=AHEAD_S + s.window_s, majority=False, began_s=began_s)
        for node in cluster.others(s.node):
            cluster.start_node(node)
        asyncio.run(steps.await_publishing(cluster, cluster.others(s.node), fault.end_s))
        cluster.start_node(s.node)
        fault = replace(fault, undone_s=time.time())
    cluster.wait_ready(cluster.nodes)
    failure, note = _apply(s), f"{s.node} returned last; {applying.result() or 'applied'}"
    cluster.follow_site()
    return replace(fault, confirmed_s=time.time(), stuck=failure, note=note)


def _edited_list(s: Nemesis) -> list[str]:
    """A run with an odd seed gives only the rows that change."""
    site, path = s.cluster.site, s.cluster.data / "sensors.csv"
    whole = site.plans[0].city
    spares = spare_sensors(s.cluster.story, whole)
    retired = spares if len(site.newest.city) == len(whole) else []
    write_sensors(whole, path)
    with path.open(newline="") as file:
        rows = [row for row in csv.DictReader(file) if row["sensor_id"] not in retired]
    terms = {each.sensor: (each.gain, each.offset, each.humidity_gain) for each in site.plans[0].calibrations}
    for row in rows if terms else ():
        own = row["kind"] == "pm25" and terms.get(row["sensor_id"])
        row.update(zip(TERMS, own or ("", "", ""), strict=True))
    moved = s.random.choice(rows)
    moved["lat"] = float(moved["lat"]) + METRE_DEGREES
    headings = list(moved)
    if by_row := s.cluster.story.seed % 2:
        rows = [row for row in rows if row is moved or row["sensor_id"] in spares]
        rows += [{"sensor_id": name, ACTION: "retire"} for name in retired]
        headings.append(ACTION)
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, headings)
        writer.writeheader()
        writer.writerows(rows)
    return ["--changes" if by_row else "--sensors", str(path)]


def _stamps(folders: list[Path]) -> list[tuple[Path, int]] | None:
    with contextlib.suppress(FileNotFoundError):
        return [(path, path.stat().st_mtime_ns) for folder in folders for path in sorted(folder.rglob("*"))]
    return None


def _content(path: Path) -> bytes:
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()
    return b""


def _placed(s: Nemesis) -> list[str]:
    return [node.name for node in s.cluster.site.plans[-1].nodes]


def _cut(s: Nemesis, cells: int) -> list[str]:
    return ["--cell-sensors", str(len(s.cluster.site.plans[0].city) // cells + 1)]


def _other_cut(s: Nemesis) -> list[str]:
    return _cut(s, 1 if len(s.cluster.site.plans[-1].cells) > 1 else len(_placed(s)))


def _await_plan(s: Nemesis) -> float:
    """One change must have begun before the next."""
    sleep_until(s.cluster.story.timing.close_s(s.cluster.site.newest.first_window) + 2)
    return time.time()


def _apply(s: Nemesis, *options: str) -> str:
    return run_command("apply", s.cluster.site.path, "--in-seconds", AHEAD_S, *options)


def _changed(s: Nemesis, start_s: float, failure: str) -> Fault:
    s.cluster.follow_site()
    plan = s.cluster.site.newest
    at_s = s.cluster.story.timing.start_s(plan.first_window) - s.cluster.story.start_s
    note = f"plan {plan.number} from {at_s} s: {len(plan.cells)} cells on {' '.join(_placed(s))}"
    return Fault(s.kind, start_s, time.time(), stuck=failure, note=note)
