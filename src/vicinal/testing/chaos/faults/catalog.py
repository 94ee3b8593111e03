"""The faults. Each strikes, lasts a while, undoes what it did, and returns what the judge must know."""

import asyncio
import contextlib
import signal
import time
from collections.abc import Callable
from dataclasses import replace as replace_fields

import psutil
from msgspec.structs import replace

from vicinal.gateway.uplink import secrets
from vicinal.testing.chaos import fault_shim
from vicinal.testing.chaos.cluster import SIDES, between
from vicinal.testing.chaos.faults import archive, clocks, grey, healing, load, operations, rolls, steps
from vicinal.testing.chaos.faults.clocks import (
    boot_with_wrong_clock,
    fast_clock_one_down,
    gateway_clocks,
    node_clock,
)
from vicinal.testing.chaos.faults.links import (
    ROUGH,
    block_datagrams,
    block_some_datagrams,
    cut_gateways,
    cut_link,
    duplicates,
    isolate,
    lossy_links,
    one_way,
    partition,
    rough_datagrams,
    slow_links,
    split,
)
from vicinal.testing.chaos.history import Fault
from vicinal.testing.chaos.nemesis import Nemesis

SLOW_DISKS_S = 45.0


Strike = Callable[[Nemesis], Fault | list[Fault]]


def kill(s: Nemesis) -> Fault:
    s.cluster.kill_node(s.node)
    return _stay_down(s)


def _stay_down(s: Nemesis, note: str = "") -> Fault:
    fault = s.last([s.node], note=note)
    s.cluster.start_node(s.node)
    return fault


def stop(s: Nemesis) -> Fault:
    s.cluster.supervisor.signal([s.node], signal.SIGTERM)
    fault = s.last([s.node])
    s.cluster.restart_node(s.node)
    return fault


def pause(s: Nemesis) -> Fault:
    s.cluster.pause_node(s.node)
    fault = s.last([s.node])
    s.cluster.resume_node(s.node)
    return fault


def kill_child(s: Nemesis) -> Fault:
    return _signal_part(s, s.cluster.processes(s.node)[1:], signal.SIGKILL)


def pause_part(s: Nemesis) -> Fault:
    """Any one process of the node, while the rest run on."""
    return _signal_part(s, s.cluster.processes(s.node), signal.SIGSTOP)


def _signal_part(s: Nemesis, parts: list[psutil.Process], number: int) -> Fault:
    note = ""
    with contextlib.suppress(psutil.Error, IndexError):
        part = s.random.choice(parts)
        note = next((word for word in part.cmdline() if "vicinal." in word), "the main process")
        part.send_signal(number)
    fault = s.last([s.node], note=note)
    s.cluster.resume_node(s.node)
    return fault


def empty_disk(s: Nemesis) -> Fault:
    s.cluster.kill_node(s.node)
    s.cluster.replace_disk(s.node, None)
    return _stay_down(s)


def old_disk(s: Nemesis) -> Fault:
    """A node returns with its disk as it was when this fault last struck it, or before the run."""
    s.cluster.kill_node(s.node)
    old, s.copies[s.node] = s.copies.get(s.node), s.cluster.copy_disk(s.node)
    s.cluster.replace_disk(s.node, old)
    return _stay_down(s)


def forgetful_disk(s: Nemesis) -> Fault:
    """The node forgets its last moments, votes and acknowledgements included, and is back at once."""
    s.await_phase(-0.1 * s.window_s)
    start_s = time.time()
    s.cluster.pause_node(s.node)
    copy = s.cluster.copy_disk(s.node)
    s.cluster.resume_node(s.node)
    s.await_phase(s.random.uniform(0.05, 1.2))
    s.cluster.kill_node(s.node)
    s.cluster.replace_disk(s.node, copy)
    s.cluster.start_node(s.node)
    return Fault(s.kind, start_s, time.time(), (s.node,))


def damage(s: Nemesis) -> Fault:
    """A file is overwritten in places or cut short, under a running node or a dead one."""
    running = s.random.random() < 0.5
    if not running:
        s.cluster.kill_node(s.node)
    note = steps.damage_a_file(s.cluster.node_data(s.node), s.random)
    fault = s.last([s.node], note=note + (" while running" if running else ""))
    # Damage that nobody has found would be a second lost disk during the next fault.
    s.cluster.restart_node(s.node)
    asyncio.run(steps.read_all_history(s.cluster, s.node))
    return fault


def slow_disk(s: Nemesis) -> Fault:
    dial = s.cluster.dials[s.node]
    dial[fault_shim.SLOWED], dial[fault_shim.SYNC_S] = 0, s.random.choice((0.1, 0.4, 1.5, 60))
    start_s = time.time()
    time.sleep(max(s.length_s, s.window_s))
    note = f"{dial[fault_shim.SLOWED]:.0f} commits delayed by {dial[fault_shim.SYNC_S]} s"
    dial[fault_shim.SYNC_S] = 0
    return Fault(s.kind if dial[fault_shim.SLOWED] else "", start_s, time.time(), (s.node,), note=note)


def slow_disks(s: Nemesis) -> Fault:
    """All three crawl for several windows, which are then committed late and in any order."""
    for node in s.cluster.nodes:
        s.cluster.dials[node][fault_shim.SYNC_S] = s.random.uniform(1, 6)
    fault = s.last(s.cluster.nodes, at_least_s=SLOW_DISKS_S, majority=False, may_acknowledge=True)
    for node in s.cluster.nodes:
        s.cluster.dials[node][fault_shim.SYNC_S] = 0
    return fault


def full_disk(s: Nemesis) -> Fault:
    return _fill(s, [s.node])


def two_full_disks(s: Nemesis) -> Fault:
    return _fill(s, s.cluster.others(s.node), majority=False)


def _fill(s: Nemesis, nodes: list[str], majority: bool = True) -> Fault:
    for node in nodes:
        s.cluster.limit_files(node, 0)
    fault = s.last(nodes, at_least_s=s.window_s, majority=majority)
    for node in nodes:
        s.cluster.mend_disk(node)
    return fault


def lose_two(s: Nemesis) -> Fault:
    """Two nodes are each killed or paused."""
    lost = s.cluster.others(s.node)
    for node in lost:
        s.random.choice((s.cluster.kill_node, s.cluster.pause_node))(node)
    fault = s.last(s.cluster.nodes, at_least_s=s.window_s, alone=(s.node,), majority=False)
    for node in lost:
        s.cluster.resume_node(node)
        s.cluster.start_node(node)
    return fault


def blackout(s: Nemesis) -> Fault:
    """All three die. The third comes back only once the others publish, or have had well over their time."""
    s.cluster.supervisor.signal(s.cluster.nodes, signal.SIGKILL)
    fault = s.last(s.cluster.nodes, majority=False, note=f"{s.node} returned last")
    for node in s.cluster.others(s.node):
        s.cluster.start_node(node)
    asyncio.run(steps.await_publishing(s.cluster, s.cluster.others(s.node), fault.end_s))
    s.cluster.start_node(s.node)
    return replace(fault, undone_s=time.time())


def kill_in_catch_up(s: Nemesis) -> Fault:
    """A node on an empty disk is killed just after it has begun to answer."""
    start_s = _start_empty(s)
    s.cluster.restart_node(s.node)
    return Fault(s.kind, start_s, time.time(), (s.node,))


def kill_donor(s: Nemesis) -> Fault:
    """A node on an empty disk loses a peer that it is catching up from."""
    began_s, donor = _start_empty(s), s.random.choice(s.cluster.others(s.node))
    s.cluster.kill_node(donor)
    facts = {"majority": False, "may_acknowledge": True, "began_s": began_s}
    fault = s.last(s.cluster.nodes, note=f"{s.node} lost {donor}", **facts)
    s.cluster.start_node(donor)
    return fault


def _start_empty(s: Nemesis) -> float:
    start_s = time.time()
    s.cluster.kill_node(s.node)
    s.cluster.replace_disk(s.node, None)
    s.cluster.start_node(s.node)
    asyncio.run(steps.await_catching_up(s.cluster, s.node))
    time.sleep(s.random.uniform(0, 0.2))
    return start_s


def kill_in_backlog(s: Nemesis) -> Fault:
    held = s.cluster.steady[::2]
    s.cluster.hold_uplinks(held)
    held_s = time.time()
    time.sleep(2.5 * s.window_s)
    s.await_phase(0.35 * s.window_s)
    released_s = time.time()
    s.cluster.release_uplinks(held)
    time.sleep(s.random.uniform(0.05, 0.6))
    s.cluster.kill_node(s.node)
    fault = _stay_down(s, f"{len(held)} gateways")
    return replace(fault, holds_up=tuple(held), held_s=(held_s, released_s))


def kill_gateways(s: Nemesis) -> Fault:
    """Between spooling a report and its acknowledgement. The nodes may or may not have got it."""
    s.await_phase(-0.2)
    start_s, ways = time.time(), between(s.cluster.nodes, SIDES)
    s.cluster.network.impair(ways[s.random.randrange(2) :: 2])
    time.sleep(s.random.uniform(0.25, 0.5))
    s.cluster.restart_gateways(s.cluster.few)
    s.cluster.network.heal()
    return Fault(s.kind, start_s, time.time(), strands=True)


def replay_datagrams(s: Nemesis) -> Fault:
    """Copies of old datagrams keep coming, while a node returns on an old disk and gateways restart.

    Those gateways have the secrets that they had when this fault last struck, or none.
    """
    start_s, cluster = time.time(), s.cluster
    cluster.network.impair(between(cluster.nodes, SIDES), replace_fields(ROUGH, replay=1.0))
    time.sleep(2 * s.window_s)
    for gateway in cluster.few:
        path = cluster.gateway_data(gateway) / secrets.NAME
        old, s.secrets[gateway] = s.secrets.get(gateway, b""), path.read_bytes() if path.exists() else b""
        path.write_bytes(old)
    cluster.restart_gateways(cluster.few)
    fault = old_disk(s)
    cluster.network.heal()
    return replace(fault, start_s=start_s, strands=True)


_COMMON = (kill, pause)
_OTHERS = (
    *(stop, kill_child, pause_part, partition, isolate, one_way, cut_link, cut_gateways, split),
    *(lossy_links, slow_links, duplicates, empty_disk, old_disk, forgetful_disk, damage, slow_disk),
    *(lose_two, blackout, node_clock, boot_with_wrong_clock, gateway_clocks),
    *(kill_in_catch_up, kill_donor, kill_in_backlog, kill_gateways, slow_disks),
    *((full_disk, two_full_disks) if hasattr(psutil.Process, "rlimit") else ()),
    *(fast_clock_one_down, operations.restore, operations.restore_all),
    *(load.slow_node, load.stall, load.storm, clocks.boot_two_wrong_clocks, clocks.clocks_leap),
    clocks.clocks_jump,
    *(operations.edit, operations.edit_one_down, operations.blackout_in_edit),
)
_CHANGES = (operations.add_nodes, operations.retire_node, operations.recut, operations.kill_in_change)
_ROLLS = (rolls.roll, rolls.reimage, rolls.upgrade)
_DATAGRAMS = (block_datagrams, block_some_datagrams, rough_datagrams, replay_datagrams)
_HEALING = (
    *(healing.zone, healing.replace_, healing.replaced_returns),
    *(healing.replace_unwritable, healing.heir_fails, healing.no_disk_writes),
)
_ARCHIVE = (
    archive.store_down,
    archive.store_slow,
    archive.store_loses,
    archive.store_spoils,
    archive.kill_in_eviction,
)
STRIKES: dict[str, Strike] = {
    strike.__name__.strip("_").replace("_", "-"): strike
    for strike in _COMMON + _OTHERS + _CHANGES + _ROLLS + _HEALING + _ARCHIVE + _DATAGRAMS + grey.STRIKES
}
STORE_KINDS = [kind for kind in STRIKES if STRIKES[kind] in _ARCHIVE]
DATAGRAM_KINDS = [kind for kind in STRIKES if STRIKES[kind] in _DATAGRAMS]
DECK = (
    [kind for kind in STRIKES if STRIKES[kind] in _COMMON + _OTHERS]
    + ["kill", "pause"] * 2
    + ["one-way", "damage"]
)
"""Shuffled and dealt, again and again. The other kinds strike only when they are named."""
