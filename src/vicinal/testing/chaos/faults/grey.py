"""The faults in which a disk, a link or the cores half work, and `vicinal status` must name the cause."""

import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from msgspec.structs import replace

from vicinal.client import Client
from vicinal.client.survey import Survey, survey
from vicinal.schema.vitals import Cause
from vicinal.testing.chaos import fault_shim
from vicinal.testing.chaos.checkers.diagnoses import NAME_S
from vicinal.testing.chaos.cluster import between
from vicinal.testing.chaos.faults.load import RUN_S, SLOW_COMMIT_S, STOP_S
from vicinal.testing.chaos.history import Fault
from vicinal.testing.chaos.nemesis import Nemesis
from vicinal.testing.chaos.network import Way
from vicinal.testing.chaos.packets import Shape

ASK_S = 1.0
FORGET_S = 70.0
"""A node remembers a cause for up to a minute."""
HUNG_S = 3600.0
LEAST_BYTES_PER_S, BYTES_PER_SENSOR_S = 32_000, 6.25
"""The bandwidth that the manual asks for."""
HELD_WINDOWS = 3
NEEDED_S = 100
"""For the last cause to be forgotten, and for a fault and its end to be judged."""


def failed_disk(s: Nemesis) -> Fault:
    _await_no_diagnosis(s)
    s.cluster.limit_files(s.node, 0)
    fault = _until_named(s, Cause.DISK_FAILED, [s.node])
    s.cluster.mend_disk(s.node)
    return fault


def hung_disk(s: Nemesis) -> Fault:
    with _slow_syncs(s, [s.node], HUNG_S):
        return _until_named(s, Cause.DISK_FAILED, [s.node], also=[Cause.DISK_SLOW])


def crawling_disk(s: Nemesis) -> Fault:
    with _slow_syncs(s, [s.node], s.random.choice((SLOW_COMMIT_S, 1.5))):
        return _until_named(s, Cause.DISK_SLOW, [s.node])


def crawling_disks(s: Nemesis) -> Fault:
    """No node is slower than its peers, so none yields."""
    with _slow_syncs(s, nodes := s.cluster.nodes, SLOW_COMMIT_S):
        return _until_named(s, Cause.DISK_SLOW, nodes, majority=False, may_acknowledge=True)


def starved_node(s: Nemesis) -> Fault:
    """A node gets a twentieth of the time."""
    _await_no_diagnosis(s)
    over = threading.Event()

    def throttle() -> None:
        while not over.wait(RUN_S):
            s.cluster.pause_node(s.node)
            time.sleep(STOP_S)
            s.cluster.resume_node(s.node)

    (thread := threading.Thread(target=throttle)).start()
    try:
        return _until_named(s, Cause.CPU_SHORT, [s.node])
    finally:
        over.set()
        thread.join()


def packet_loss(s: Nemesis) -> Fault:
    return _shape_links(s, Cause.LINK_LOSSY, Shape(delay_s=0.015, loss=s.random.choice((0.1, 0.25))))


def flapping_link(s: Nemesis) -> Fault:
    return _shape_links(s, Cause.LINK_LOSSY, Shape(delay_s=0.015, flap_s=s.random.choice((1.0, 3.0))))


def narrow_link(s: Nemesis) -> Fault:
    """A node's links have a small part of the bandwidth that the manual asks for."""
    bytes_per_s = max(125_000, _least_bytes_per_s(s)) / s.random.choice((16, 32))
    shape = Shape(0.015, bytes_per_s=bytes_per_s, queue_s=s.random.choice((0.5, 2.0)))
    return _shape_links(s, Cause.LINK_NARROW, shape)


def distant_node(s: Nemesis) -> Fault:
    return _shape_links(s, Cause.LINK_SLOW, Shape(delay_s=s.random.choice((0.3, 0.5))))


def dead_link(s: Nemesis) -> Fault:
    """Two nodes' link drops all packets, or all large ones. Each has a majority with the third."""
    pair, large = [s.node, s.random.choice(s.cluster.others(s.node))], s.random.random() < 0.5
    with _shaped(s, between(pair, pair), shape := Shape(packet_bytes_max=600) if large else Shape(loss=1.0)):
        fault = _until_named(s, Cause.LINK_CUT, pair, also=[Cause.LINK_LOSSY], note=str(shape))
        return replace(fault, nodes=())


def backlog_on_narrow_links(s: Nemesis) -> Fault:
    """All links have the least bandwidth that the manual asks for, as the gateways return with a backlog."""
    cluster, held = s.cluster, s.cluster.steady
    with _shaped(s, between(cluster.nodes, cluster.nodes), Shape(0.015, bytes_per_s=_least_bytes_per_s(s))):
        cluster.hold_uplinks(held)
        held_s = time.time()
        time.sleep(HELD_WINDOWS * s.window_s)
        cluster.release_uplinks(held)
        fault = s.last([], NAME_S, holds_up=tuple(held), began_s=held_s, serves_all=True)
    return replace(fault, held_s=(held_s, fault.start_s))


def restart_on_narrow_links(s: Nemesis) -> Fault:
    """On the same links, one node is dead and a second restarts, and asks for its peer's model."""
    cluster, second = s.cluster, s.random.choice(s.cluster.others(s.node))
    with _shaped(s, between(cluster.nodes, cluster.nodes), Shape(0.015, bytes_per_s=_least_bytes_per_s(s))):
        began_s = time.time()
        cluster.kill_node(s.node)
        time.sleep(2 * s.window_s)
        cluster.kill_node(second)
        facts = {"majority": False, "may_acknowledge": len(cluster.nodes) > 3, "began_s": began_s}
        fault = s.last(cluster.nodes, note=f"{s.node} down, {second} restarted", **facts)
        cluster.start_node(second)
        time.sleep(fault.resume_s + 2 * s.window_s)
    cluster.start_node(s.node)
    return replace(fault, undone_s=time.time())


def _least_bytes_per_s(s: Nemesis) -> float:
    return max(LEAST_BYTES_PER_S, BYTES_PER_SENSOR_S * len(s.cluster.site.plans[0].city))


def _shape_links(s: Nemesis, cause: Cause, shape: Shape) -> Fault:
    with _shaped(s, between([s.node], s.cluster.nodes), shape):
        return _until_named(s, cause, [s.node], note=str(shape))


@contextmanager
def _shaped(s: Nemesis, ways: list[Way], shape: Shape) -> Iterator[None]:
    assert s.cluster.packets
    _await_no_diagnosis(s)
    s.cluster.packets.shape(ways, shape)
    yield
    s.cluster.packets.heal()


@contextmanager
def _slow_syncs(s: Nemesis, nodes: Sequence[str], sync_s: float) -> Iterator[None]:
    _await_no_diagnosis(s)
    for node in nodes:
        s.cluster.dials[node][fault_shim.SYNC_S] = sync_s
    yield
    for node in nodes:
        s.cluster.dials[node][fault_shim.SYNC_S] = 0


def _survey(s: Nemesis) -> Survey:
    with Client.for_site(s.cluster.site.path) as client:
        return survey(client.transport, s.cluster.nodes)


def _await_no_diagnosis(s: Nemesis) -> None:
    """So that the last fault's cause cannot pass for the next one's."""
    until_s = time.time() + FORGET_S
    while _survey(s).diagnoses and time.time() < until_s:
        time.sleep(ASK_S)


def _until_named(
    s: Nemesis, cause: Cause, nodes: Sequence[str], also: Sequence[Cause] = (), note: str = "", **facts: Any
) -> Fault:
    """Lets a fault last for `NAME_S`, and notes when the cause was first named at one of its nodes.

    Any other cause, but for those that are `also` true, is noted as misleading.
    """
    start_s, named_after_s, down, others = time.time(), None, set[str](), set[str]()
    while time.time() < start_s + NAME_S:
        found = _survey(s)
        down.update(each.name for each in found.nodes if each.is_down())
        for node, each in ((node, each) for node, some in found.diagnoses.items() for each in some):
            if each.cause not in (cause, *also) or {node, each.peer}.isdisjoint(nodes):
                others.add(f"{each.cause} at {node}")
            elif each.cause == cause and named_after_s is None:
                named_after_s = round(time.time() - start_s, 1)
        time.sleep(ASK_S)
    said = "not named" if named_after_s is None else f"named after {named_after_s:.0f} s"
    return Fault(
        s.kind,
        start_s,
        time.time(),
        tuple(nodes),
        note="; ".join(filter(None, [note, said, *(f"also {each}" for each in sorted(others))])),
        cause=cause,
        named_after_s=named_after_s,
        misnamed=tuple(sorted(others)),
        called_down=tuple(sorted(down)),
        **facts,
    )


_SHAPED = (
    *(packet_loss, flapping_link, narrow_link, distant_node, dead_link),
    *(backlog_on_narrow_links, restart_on_narrow_links),
)
STRIKES = (failed_disk, hung_disk, crawling_disk, crawling_disks, starved_node, *_SHAPED)
KINDS, SHAPED_KINDS = ([each.__name__.replace("_", "-") for each in some] for some in (STRIKES, _SHAPED))
