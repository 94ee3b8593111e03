"""Picks out the batches that need nothing of their own, so that they can be stored and answered together.

A batch is *plain* if it has one sound, live report, and a steady and timely clock. This path only
accepts. Every other batch is left to `Ingest`'s path for single batches, which words each refusal.
"""

from collections import defaultdict
from collections.abc import Callable, Set
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from vicinal.core.quantities.kinds import Kinds
from vicinal.core.reports.report import TOLERANCE_S, Batch, ChainProof, Outcome, Report
from vicinal.core.reports.reportcheck import find_faults
from vicinal.core.timing import Timing
from vicinal.node.ingest.routing_table import Route
from vicinal.node.ingest.submission import BEHIND_S_MAX, Arrival, Submission
from vicinal.replication.pack import Pack

PADDING_BYTES_MAX = 128
"""How many bytes longer than ours another encoder's report may be."""
UNREADABLE = msgspec.DecodeError, UnicodeDecodeError, RecursionError


class PlainBatch(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    """The fields of `Batch` that this path knows what to do with. Gateways leave out those that are unset."""

    gateway: str
    sent_s: float
    reports: tuple[bytes]
    steady: bool
    acknowledged: tuple[int, float] | None = None
    echo_held_s: float = 0.0
    plan: int = 0
    format: int = 1
    schedule: int | None = None
    revoked: int = 0
    newest: int = 0
    newest_made_s: float = 0.0
    fell_back: bool = False
    proof: ChainProof | None = None
    backlog: int = 0
    withheld: int = 0
    notices: tuple[str, ...] = ()
    dropped: tuple[str, ...] = ()
    guesses: tuple[str, ...] = ()


decode_batch = msgspec.msgpack.Decoder(Batch).decode
_decode_plain = msgspec.msgpack.Decoder(PlainBatch).decode
_decode_report = msgspec.msgpack.Decoder(Report).decode
_encode = msgspec.msgpack.Encoder().encode

RouteOf = Callable[[str], Route | None]


@dataclass(frozen=True)
class Terms:
    """What a node can accept as plain at one instant."""

    now_s: float
    at_s: float
    """The same by the monotonic clock."""
    booted_s: float
    """An acknowledgement from before this may show that a disk has lost something."""
    format_max: int
    timing: Timing
    kinds: Kinds
    watched: Set[str]
    """Gateways that have an order, or are near a limit."""
    troubled: Set[str]
    """Those whose last status was not quiet."""
    routes: Callable[[Batch, int], RouteOf | None]
    """The routes of a window's reports, if batches with this one's standing need nothing of their own."""


class Convoy(msgspec.Struct, gc=False):
    """Plain batches with the same standing, window and cells. They share their writes and their outcome."""

    lead: Submission
    """It stands for them all. Its batch is any with their standing."""
    cells: tuple[str, ...]
    arrivals: list[Arrival]
    pack: Pack
    news: list[PlainBatch]
    """Those that may change their gateways' statuses."""

    def submissions(self) -> list[Submission]:
        """For answering them one by one."""
        return [
            msgspec.structs.replace(
                self.lead,
                batch=decode_batch(each.body),
                reply=each.reply,
                read_s=self.lead.read_s - each.waited_s,
            )
            for each in self.arrivals
        ]


class Sorted(NamedTuple):
    convoys: list[Convoy]
    others: list[Arrival]
    sent_s: dict[str, float]
    """What the plain batches that are evidence of the time say that it is."""


def sort_round(arrivals: list[Arrival], terms: Terms) -> Sorted:
    """Changes nothing, so the whole round may still take the other path."""
    standings: dict[object, tuple[Batch, RouteOf | None]] = {}
    groups: defaultdict[tuple[int, tuple[str, ...]], list[int]] = defaultdict(list)
    others, taken = list[Arrival](), list[Arrival]()
    bodies, reports, rosters, sent_s = [], [], [], {}
    now_s, booted_s, format_max, news = terms.now_s, terms.booted_s, terms.format_max, {}
    watched, troubled = terms.watched, terms.troubled
    for arrival in arrivals:
        try:
            batch = _decode_plain(arrival.body)
            report = _decode_report(body := batch.reports[0])
        except UNREADABLE:
            others.append(arrival)
            continue
        standing = (
            report.window,
            batch.plan,
            batch.format,
            batch.schedule,
            batch.revoked,
            batch.newest,
            batch.newest_made_s,
            batch.fell_back,
            batch.proof,
        )
        if (known := standings.get(standing)) is None:
            whole = decode_batch(arrival.body)
            known = standings[standing] = whole, terms.routes(whole, report.window)
        gateway, route_of = arrival.gateway, known[1]
        if not (
            route_of
            and batch.steady
            and batch.gateway == gateway
            and -TOLERANCE_S <= now_s - batch.sent_s <= BEHIND_S_MAX
            and not (batch.acknowledged and batch.acknowledged[1] < booted_s)
            and gateway not in watched
            and 1 <= report.format <= format_max
            and len(body) <= len(_encode(report)) + PADDING_BYTES_MAX
            and (route := route_of(gateway))
        ):
            others.append(arrival)
            continue
        if arrival.is_fresh(batch.echo_held_s):
            sent_s[gateway] = batch.sent_s + arrival.waited_s
        if (
            batch.backlog
            or batch.withheld
            or batch.notices
            or batch.dropped
            or batch.guesses
            or gateway in troubled
        ):
            news[len(taken)] = batch
        groups[id(known), route.owners].append(len(taken))
        taken.append(arrival)
        bodies.append(body)
        reports.append(report)
        rosters.append(route.facts)
    faults = find_faults(reports, rosters, terms.timing, terms.kinds)
    others += [taken[at] for at in sorted(faults)]
    convoys, leads = [], {id(known): known[0] for known in standings.values()}
    for (key, cells), places in groups.items():
        if sound := [at for at in places if at not in faults] if faults else places:
            its = [taken[at] for at in sound]
            lead = Submission(leads[key], its[0].reply, [Outcome.STORED], True, terms.at_s)
            pack = Pack.of(
                reports[sound[0]].window, [bodies[at] for at in sound], [each.gateway for each in its]
            )
            convoys.append(
                Convoy(lead, cells, its, pack, [news[at] for at in sound if at in news] if news else [])
            )
    return Sorted(convoys, others, sent_s)
