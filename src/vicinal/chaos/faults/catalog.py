"""The faults. Each strikes, lasts a while, undoes what it did, and returns what the judge must know."""

import asyncio
import contextlib
import resource
import signal
import time
from collections.abc import Callable

import psutil

from vicinal.chaos import fault_shim
from vicinal.chaos.cluster import SIDES, between
from vicinal.chaos.faults import clocks, helpers, load, operations
from vicinal.chaos.faults.clocks import boot_with_wrong_clock, fast_clock_one_down, gateway_clocks, node_clock
from vicinal.chaos.faults.links import (
    cut_gateways,
    cut_link,
    duplicates,
    isolate,
    lossy_links,
    one_way,
    partition,
    slow_links,
    split,
)
from vicinal.chaos.history import Fault
from vicinal.chaos.nemesis import Striker

SLOW_DISKS_S = 45.0


Strike = Callable[[Striker], Fault]


def kill(s: Striker) -> Fault:
    s.rig.kill_node(s.node)
    return _stay_down(s)


def _stay_down(s: Striker, note: str = "") -> Fault:
    fault = s.last([s.node], note=note)
    s.rig.start_node(s.node)
    return fault


def stop(s: Striker) -> Fault:
    s.rig.keeper.signal([s.node], signal.SIGTERM)
    fault = s.last([s.node])
    s.rig.restart_node(s.node)
    return fault


def pause(s: Striker) -> Fault:
    s.rig.pause_node(s.node)
    fault = s.last([s.node])
    s.rig.resume_node(s.node)
    return fault


def kill_child(s: Striker) -> Fault:
    return _signal_part(s, s.rig.processes(s.node)[1:], signal.SIGKILL)


def pause_part(s: Striker) -> Fault:
    """Any one process of the node, while the rest run on."""
    return _signal_part(s, s.rig.processes(s.node), signal.SIGSTOP)


def _signal_part(s: Striker, parts: list[psutil.Process], number: int) -> Fault:
    note = ""
    with contextlib.suppress(psutil.Error, IndexError):
        part = s.random.choice(parts)
        note = next((word for word in part.cmdline() if "vicinal." in word), "the main process")
        part.send_signal(number)
    fault = s.last([s.node], note=note)
    s.rig.resume_node(s.node)
    return fault


def empty_disk(s: Striker) -> Fault:
    s.rig.kill_node(s.node)
    s.rig.replace_disk(s.node, None)
    return _stay_down(s)


def old_disk(s: Striker) -> Fault:
    """As it was the last time this fault struck the node, or before the run."""
    s.rig.kill_node(s.node)
    old, s.copies[s.node] = s.copies.get(s.node), s.rig.copy_disk(s.node)
    s.rig.replace_disk(s.node, old)
    return _stay_down(s)


def forgetful_disk(s: Striker) -> Fault:
    """The node forgets its last moments, votes and acknowledgements included, and is back at once."""
    s.await_phase(-0.1 * s.window_s)
    start_s = time.time()
    s.rig.pause_node(s.node)
    copy = s.rig.copy_disk(s.node)
    s.rig.resume_node(s.node)
    s.await_phase(s.random.uniform(0.05, 1.2))
    s.rig.kill_node(s.node)
    s.rig.replace_disk(s.node, copy)
    s.rig.start_node(s.node)
    return Fault(s.kind, start_s, time.time(), (s.node,))


def damage(s: Striker) -> Fault:
    """A file is overwritten in places or cut short, under a running node or a dead one."""
    running = s.random.random() < 0.5
    if not running:
        s.rig.kill_node(s.node)
    note = helpers.damage_a_file(s.rig.node_data(s.node), s.random)
    fault = s.last([s.node], note=note + (" while running" if running else ""))
    # Damage that nobody has found would be a second lost disk during the next fault.
    s.rig.restart_node(s.node)
    asyncio.run(helpers.read_all_history(s.rig, s.node))
    return fault


def slow_disk(s: Striker) -> Fault:
    dial = s.rig.dials[s.node]
    dial[fault_shim.SLOWED], dial[fault_shim.SYNC_S] = 0, s.random.choice((0.1, 0.4, 1.5, 60))
    start_s = time.time()
    time.sleep(max(s.length_s, s.window_s))
    note = f"{dial[fault_shim.SLOWED]:.0f} commits delayed by {dial[fault_shim.SYNC_S]} s"
    dial[fault_shim.SYNC_S] = 0
    return Fault(s.kind if dial[fault_shim.SLOWED] else "", start_s, time.time(), (s.node,), note=note)


def slow_disks(s: Striker) -> Fault:
    """All three crawl for several windows, which are then committed late and in any order."""
    for node in s.rig.nodes:
        s.rig.dials[node][fault_shim.SYNC_S] = s.random.uniform(1, 6)
    fault = s.last(s.rig.nodes, at_least_s=SLOW_DISKS_S, majority=False, may_acknowledge=True)
    for node in s.rig.nodes:
        s.rig.dials[node][fault_shim.SYNC_S] = 0
    return fault


def full_disk(s: Striker) -> Fault:
    return _fill(s, [s.node])


def two_full_disks(s: Striker) -> Fault:
    return _fill(s, s.rig.others(s.node), majority=False)


def _fill(s: Striker, nodes: list[str], majority: bool = True) -> Fault:
    for node in nodes:
        s.rig.limit_files(node, 0)
    fault = s.last(nodes, at_least_s=s.window_s, majority=majority)
    for node in nodes:
        s.rig.limit_files(node, resource.getrlimit(resource.RLIMIT_FSIZE)[0])
    return fault


def lose_two(s: Striker) -> Fault:
    """Each is killed or paused."""
    lost = s.rig.others(s.node)
    for node in lost:
        s.random.choice((s.rig.kill_node, s.rig.pause_node))(node)
    fault = s.last(s.rig.nodes, at_least_s=s.window_s, alone=(s.node,), majority=False)
    for node in lost:
        s.rig.resume_node(node)
        s.rig.start_node(node)
    return fault


def blackout(s: Striker) -> Fault:
    """All three die. The third comes back only once the others publish, or have had well over their time."""
    s.rig.keeper.signal(s.rig.nodes, signal.SIGKILL)
    fault = s.last(s.rig.nodes, majority=False, note=f"{s.node} returned last")
    for node in s.rig.others(s.node):
        s.rig.start_node(node)
    asyncio.run(helpers.await_publishing(s.rig, s.rig.others(s.node), fault.end_s))
    s.rig.start_node(s.node)
    return fault


def kill_in_catch_up(s: Striker) -> Fault:
    """A node on an empty disk is killed just after it has begun to answer."""
    start_s = _start_empty(s)
    s.rig.restart_node(s.node)
    return Fault(s.kind, start_s, time.time(), (s.node,))


def kill_donor(s: Striker) -> Fault:
    """A node on an empty disk loses a peer that it is catching up from."""
    began_s, donor = _start_empty(s), s.random.choice(s.rig.others(s.node))
    s.rig.kill_node(donor)
    facts = {"majority": False, "may_acknowledge": True, "began_s": began_s}
    fault = s.last(s.rig.nodes, note=f"{s.node} lost {donor}", **facts)
    s.rig.start_node(donor)
    return fault


def _start_empty(s: Striker) -> float:
    start_s = time.time()
    s.rig.kill_node(s.node)
    s.rig.replace_disk(s.node, None)
    s.rig.start_node(s.node)
    asyncio.run(helpers.await_catching_up(s.rig, s.node))
    time.sleep(s.random.uniform(0, 0.2))
    return start_s


def kill_in_backlog(s: Striker) -> Fault:
    held = s.rig.steady[::2]
    s.rig.hold_uplinks(held)
    time.sleep(2.5 * s.window_s)
    s.await_phase(0.35 * s.window_s)
    s.rig.release_uplinks(held)
    time.sleep(s.random.uniform(0.05, 0.6))
    s.rig.kill_node(s.node)
    return _stay_down(s, f"{len(held)} gateways")


def kill_gateways(s: Striker) -> Fault:
    """Between spooling a report and its acknowledgement. The nodes may or may not have got it."""
    s.await_phase(-0.2)
    start_s, ways = time.time(), between(s.rig.nodes, SIDES)
    s.rig.network.impair(ways[s.random.randrange(2) :: 2])
    time.sleep(s.random.uniform(0.25, 0.5))
    s.rig.restart_gateways(s.rig.few)
    s.rig.network.heal()
    return Fault(s.kind, start_s, time.time(), strands=True)


_COMMON = (kill, pause)
_OTHERS = (
    *(stop, kill_child, pause_part, partition, isolate, one_way, cut_link, cut_gateways, split),
    *(lossy_links, slow_links, duplicates, empty_disk, old_disk, forgetful_disk, damage, slow_disk),
    *(lose_two, blackout, node_clock, boot_with_wrong_clock, gateway_clocks),
    *(kill_in_catch_up, kill_donor, kill_in_backlog, kill_gateways, slow_disks),
    *((full_disk, two_full_disks) if hasattr(psutil.Process, "rlimit") else ()),
    *(fast_clock_one_down, operations.restore, operations.restore_all),
    *(load.slow_node, load.stall, load.storm, clocks.boot_two_wrong_clocks, clocks.clocks_leap),
    *(operations.edit, operations.edit_one_down, operations.blackout_in_edit),
)
_CHANGES = (operations.add_nodes, operations.retire_node, operations.recut, operations.kill_in_change)
STRIKES: dict[str, Strike] = {
    strike.__name__.replace("_", "-"): strike for strike in _COMMON + _OTHERS + _CHANGES
}
DECK = (
    [kind for kind in STRIKES if STRIKES[kind] not in _CHANGES]
    + ["kill", "pause"] * 2
    + ["one-way", "damage"]
)
"""Shuffled and dealt, again and again. Changes of plan strike only when they are named."""
