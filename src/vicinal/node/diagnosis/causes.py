"""The table that turns measurements into causes and remedies, for `status`, the metrics and the alert rules.

Of the rows for the disk, and of those for each link, only the first that holds counts. A slow disk or link
looks like a lack of CPU from inside, so the CPU is blamed only by its own measure, or if nothing else is.
"""

from collections.abc import Callable
from typing import Generic, NamedTuple, TypeVar

from vicinal.core.timing import DEADLINE_S
from vicinal.schema.vitals import LAG_S, SLOW_SYNC_S, Cause, Diagnosis, DiskVitals, LinkVitals, Vitals

T = TypeVar("T")
CUT_S = 10.0
SLOW_LINK_S = 0.5
LOSS, LOSSY_S, HEAVY_LOSS = 0.04, 5, 0.2
QUEUED_S = 5
FULL_S = 8
"""Of 25. A window's traffic then takes a third of its time."""


class Row(NamedTuple, Generic[T]):
    cause: Cause
    holds: Callable[[T], bool]
    says: Callable[[T], str]
    remedy: str
    is_fault: bool = True
    """If not, it is a problem only once it has done harm."""


def _is_narrow(link: LinkVitals) -> bool:
    """A link that is far too narrow loses packets and connections like a failing one, but it has a queue."""
    has_collapsed = link.queued_s >= QUEUED_S and (link.loss >= LOSS or link.silent_s > CUT_S)
    return has_collapsed or (link.full_s >= FULL_S and link.loss < HEAVY_LOSS)


def _at_rate(link: LinkVitals) -> str:
    return f", at {link.bytes_per_s / 125:,.0f} kbit/s" if link.bytes_per_s else ""


DISK: list[Row[DiskVitals]] = [
    Row(
        Cause.DISK_FULL,
        lambda disk: disk.is_full,
        lambda disk: f"the disk of {disk.folder} is full, so this node cannot write",
        "free some space, or set retention_days",
    ),
    Row(
        Cause.DISK_FAILED,
        lambda disk: bool(disk.error),
        lambda disk: f"this node cannot write to the disk of {disk.folder}: {disk.error}",
        "repair or replace the disk",
    ),
    Row(
        Cause.DISK_LOW,
        lambda disk: disk.is_low,
        lambda disk: f"the disk of {disk.folder} is nearly full, with {disk.free_bytes >> 20:,} MiB free",
        "free some space, or set retention_days",
    ),
    Row(
        Cause.DISK_SLOW,
        lambda disk: disk.sync_s >= SLOW_SYNC_S,
        lambda disk: f"this node's disk is slow, and takes {disk.sync_s:.2f} s to sync a write",
        "stop whatever else loads the disk, or get a faster one",
        is_fault=False,
    ),
]
LINK: list[Row[LinkVitals]] = [
    Row(
        Cause.LINK_NARROW,
        _is_narrow,
        lambda link: f"the link to {link.peer} is full{_at_rate(link)}",
        "give the link more bandwidth, or move other traffic off it",
    ),
    Row(
        Cause.LINK_CUT,
        lambda link: link.silent_s > CUT_S,
        lambda link: f"{link.peer} has not answered this node for {link.silent_s:.0f} s",
        "if that node runs, repair the network or the firewall between them",
    ),
    Row(
        Cause.LINK_LOSSY,
        lambda link: link.loss >= LOSS and link.lossy_s >= LOSSY_S,
        lambda link: f"the link to {link.peer} loses packets or flaps, and {link.loss:.0%} are sent again",
        "have the network between the two nodes checked",
    ),
    Row(
        Cause.LINK_SLOW,
        lambda link: link.round_trip_s >= SLOW_LINK_S,
        lambda link: f"the link to {link.peer} is slow, with a round trip of {link.round_trip_s:.2f} s",
        "bring the nodes within 0.3 s of each other",
        is_fault=False,
    ),
]
CPU: Row[Vitals] = Row(
    Cause.CPU_SHORT,
    lambda vitals: vitals.lag_s >= LAG_S,
    lambda vitals: f"this node is overloaded, and its timers run {vitals.lag_s:.2f} s late",
    "give it more cores, or stop whatever else takes them",
    is_fault=False,
)


def diagnose(vitals: Vitals) -> list[Diagnosis]:
    harm = _harm(vitals)

    def first(rows: list[Row[T]], measured: T, peer: str = "") -> list[Diagnosis]:
        return [_diagnosis(row, measured, harm, peer) for row in rows if row.holds(measured)][:1]

    found = first(DISK, vitals.disk)
    stalls = any(each.cause in (Cause.DISK_FAILED, Cause.DISK_SLOW) for each in found)
    found += (each for link in vitals.links for each in first(LINK, link, link.peer))
    found += [] if stalls and vitals.lag_s < vitals.disk.sync_s / 2 else first([CPU], vitals)
    if any(each.cause not in (Cause.LINK_CUT, Cause.DISK_LOW) for each in found):
        return found
    return found + _by_comparison(vitals, harm)


def _by_comparison(vitals: Vitals, harm: str) -> list[Diagnosis]:
    """Where nothing is past its limit, the part that is far slower than the peers' is to blame."""
    if vitals.slower_in == "disk":
        return [_diagnosis(DISK[-1], vitals.disk, harm)]
    if vitals.slower_in == "network" and vitals.links:
        link = max(vitals.links, key=lambda each: each.round_trip_s)
        return [_diagnosis(LINK[-1], link, harm, link.peer)]
    return [_diagnosis(CPU, vitals, harm)] if vitals.slower_in or vitals.is_overloaded else []


def _harm(vitals: Vitals) -> str:
    if vitals.is_overloaded:
        return ", so it has published silent sensors as unknown"
    if vitals.slower_in:
        return ", so its peers publish in its place"
    return f", and windows wait {vitals.wait_s:.0f} s" if vitals.wait_s > DEADLINE_S / 2 else ""


def _diagnosis(row: Row[T], measured: T, harm: str, peer: str = "") -> Diagnosis:
    """A node cannot tell a cut link from a dead peer, so that is left to those who can ask both."""
    is_problem = row.cause is not Cause.LINK_CUT and (row.is_fault or bool(harm))
    text = f"{row.says(measured)}{'' if row.is_fault else harm}; {row.remedy}"
    return Diagnosis(row.cause, text, is_problem, peer)
