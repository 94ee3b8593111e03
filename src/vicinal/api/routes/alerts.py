"""Alerts as JSON and as CAP, and the task that delivers them."""

import asyncio
import time
from dataclasses import dataclass
from datetime import UTC, datetime
from weakref import WeakKeyDictionary

import msgspec
from aiohttp import web

from vicinal.alerts import rules
from vicinal.alerts.notify import cap
from vicinal.alerts.notify.dispatcher import Courier, ReceiverStatus
from vicinal.alerts.notify.snapshot import open_views, read_bulletin
from vicinal.alerts.query import Book, Standing
from vicinal.alerts.state import Link
from vicinal.alerts.views import AlertView, CorrectionView, VerdictView, Views
from vicinal.api.http.params import confidence_of
from vicinal.api.http.routing import Param, Route, choice, json_response
from vicinal.api.node import ReadNode
from vicinal.core.errors import InputError, Unavailable
from vicinal.schema.errors import NotFound, NotPublished
from vicinal.schema.text import number, one_of, time_s

LIMIT_DEFAULT, LIMIT_MAX = 100, 1000
PEER_S_MAX = 2.0
RECEIVERS_PATH = "/v1/alerts/receivers"
STATES = ("all", "open", "past")
ATOM, CAP = "application/atom+xml", "application/cap+xml"


class Answer(msgspec.Struct):
    as_of: datetime | None
    """The close of the newest window that every district has been judged in, but for the unavailable."""
    stale: list[str]
    """Districts with no fresh verdicts. That they have no alert means nothing."""
    unavailable: list[str]
    """Districts that this node cannot confirm now. Their open alerts are as it last saw them."""


class Alerts(Answer):
    open: list[AlertView]
    past: list[AlertView | CorrectionView]
    next: datetime | None
    """The `to` of the next page of `past`."""


class Verdicts(Answer):
    verdicts: list[VerdictView]


@dataclass
class _Office:
    """What one node keeps between requests."""

    settings: rules.AlertSettings
    book: Book
    courier: Courier | None = None
    writer: cap.Writer | None = None

    def cap_writer(self) -> cap.Writer:
        if self.writer is None or self.writer.site is not self.book.site:
            self.writer = cap.Writer(self.book.site, self.settings.sender)
        return self.writer


_offices: WeakKeyDictionary[ReadNode, _Office] = WeakKeyDictionary()


def _office(node: ReadNode) -> _Office:
    if node not in _offices:
        catalog = node.catalog
        _offices[node] = _Office(rules.load(node.site.path), Book(lambda: catalog.site, node.reads))
    return _offices[node]


async def alerts(node: ReadNode, request: web.Request) -> web.Response:
    book, views = _office(node).book, Views(node.site.settings.timing)
    state = one_of("state", request.query.get("state"), STATES)
    limit = int(number("limit", request.query.get("limit", str(LIMIT_DEFAULT))))
    if not 1 <= limit <= LIMIT_MAX:
        raise InputError(f"limit must be from 1 to {LIMIT_MAX}, not {limit}")
    first, end = _closing_from(node, request, "from") or 0, _closing_from(node, request, "to")
    chosen = _Chosen.of(node, request)
    standing = await book.standing(time.time())
    past, following = (
        ([], None) if state == "open" else await book.past(standing, chosen.has, first, end, limit)
    )
    now_open = [] if state == "past" else open_views(book, standing)
    return json_response(
        Alerts(
            *_freshness(views, standing),
            open=[alert for alert in now_open if chosen.has(alert.rule, alert.district)],
            past=[views.record(link) for link in past],
            next=None if following is None else views.time(following),
        )
    )


async def verdicts(node: ReadNode, request: web.Request) -> web.Response:
    book, views = _office(node).book, Views(node.site.settings.timing)
    chosen = _Chosen.of(node, request)
    if (at := request.query.get("at")) is None:
        standing = await book.standing(time.time())
        # Late data may have revised the newest window since the book first read it.
        fresh = await asyncio.gather(*(book.state(cell, s.window) for cell, s in standing.states.items()))
        standing.states = {cell: state for cell, state in zip(standing.states, fresh, strict=True) if state}
    else:
        window = views.timing.window_at(time_s(at, "at")) - 1
        standing = Standing(await book.states_at(window), as_of=window)
        if not standing.states:
            raise NotPublished(f"no verdicts were published at {views.time(window).isoformat()}")
        missing = [cell for cell in node.site.plan_at(window).cells if cell.id not in standing.states]
        standing.stale = [district for cell in missing for district in cell.districts]
    found = [
        verdict
        for cell, state in standing.states.items()
        for verdict in views.verdicts(node.site.layout(cell), state)
        if chosen.has(verdict.rule, verdict.district) and verdict.district not in standing.unavailable
    ]
    return json_response(Verdicts(*_freshness(views, standing), found))


async def cap_feed(node: ReadNode, request: web.Request) -> web.Response:
    office = _office(node)
    bulletin = await read_bulletin(office.book, time.time())
    if bulletin.standing.unavailable:
        raise Unavailable("a cell cannot be confirmed, and a feed that lacked its alerts would mislead")
    links = [*map(cap.link_of, bulletin.standing.open), *bulletin.recent[:LIMIT_DEFAULT]]
    updated = _freshness(Views(node.site.settings.timing), bulletin.standing)[0]
    feed = office.cap_writer().feed(links, updated or datetime.fromtimestamp(0, UTC))
    return web.Response(body=feed, content_type=ATOM, charset="utf-8")


async def cap_message(node: ReadNode, request: web.Request) -> web.Response:
    office, wanted = _office(node), request.match_info["identifier"]
    window = wanted.rpartition(".")[2]
    standing = await office.book.standing(time.time())
    links: list[Link] = list(standing.orphans)
    if window.isascii() and window.isdigit() and len(window) <= 12:
        for state in (await office.book.states_at(int(window))).values():
            links += [*state.records, *(cap.link_of(track.alert) for track in state.tracks if track.alert)]
    for link in links:
        if cap.identifier(link) == wanted:
            return web.Response(body=office.cap_writer().message(link), content_type=CAP, charset="utf-8")
    if standing.unavailable or standing.unread:
        raise Unavailable("a cell cannot be confirmed, and may have that message")
    raise NotFound(f"there is no CAP message {wanted!r}")


def receiver_status(node: ReadNode) -> list[ReceiverStatus]:
    courier = _office(node).courier
    return courier.status if courier else []


async def receivers(node: ReadNode, request: web.Request) -> web.Response:
    return json_response(receiver_status(node))


async def background(node: ReadNode) -> None:
    async def ask(peer: str) -> list[ReceiverStatus]:
        try:
            async with asyncio.timeout(PEER_S_MAX):
                return msgspec.json.decode(b"[]", type=list[ReceiverStatus])
        except (Unavailable, TimeoutError, msgspec.DecodeError):
            return []

    async def ask_peers() -> list[ReceiverStatus]:
        peers = [peer.name for peer in node.site.settings.nodes if peer.name != node.name]
        return [status for answer in await asyncio.gather(*map(ask, peers)) for status in answer]

    office = _office(node)
    turn = [peer.name for peer in node.site.settings.nodes].index(node.name)
    office.courier = Courier(office.book, office.settings, node.data_dir, turn, ask_peers)
    await office.courier.run()


@dataclass(frozen=True)
class _Chosen:
    rule: str | None
    district: str | None

    @classmethod
    def of(cls, node: ReadNode, request: web.Request) -> "_Chosen":
        confidence_of(request)
        district = request.query.get("district")
        cells = (cell for plan in node.site.plans for cell in plan.cells)
        if district is not None and not any(district in cell.districts for cell in cells):
            raise NotFound(f"there is no district {district!r}")
        return cls(request.query.get("rule"), district)

    def has(self, rule: str | None, district: str) -> bool:
        return (rule is None or self.rule in (None, rule)) and self.district in (None, district)


def _closing_from(node: ReadNode, request: web.Request, name: str) -> int | None:
    """The first window that closes at or after the time in this parameter."""
    if (text := request.query.get(name)) is None:
        return None
    return max(0, -node.site.settings.timing.window_at(-time_s(text, name)) - 1)


def _freshness(views: Views, standing: Standing) -> tuple[datetime | None, list[str], list[str]]:
    return (
        None if standing.as_of is None else views.time(standing.as_of),
        standing.stale,
        standing.unavailable,
    )


CHOICE = (Param("district", "Only this district"), Param("rule", "Only this rule, or `dark`"))
ROUTES = [
    Route(
        "/v1/alerts",
        alerts,
        "Alerts that are open, and past alerts and corrections, newest first",
        (
            Param("state", "Which to list", choice(*STATES)),
            *CHOICE,
            Param("from", "Only past ones that ended, or were issued, at or after this time"),
            Param("to", "Only past ones before this time"),
            Param(
                "limit",
                "The length of a page of past ones. A window's records are never split between pages",
                {"type": "integer", "minimum": 1, "maximum": LIMIT_MAX, "default": LIMIT_DEFAULT},
            ),
        ),
        answer=Alerts,
    ),
    Route(
        "/v1/alerts/verdicts",
        verdicts,
        "Whether each district is over, under or undecided for each rule",
        (*CHOICE, Param("at", "What was known at this time, with any corrections. By default the newest")),
        answer=Verdicts,
    ),
    Route("/v1/alerts/cap", cap_feed, "An Atom feed of CAP 1.2 messages", media=(ATOM,)),
    Route("/v1/alerts/cap/{identifier}", cap_message, "One CAP 1.2 message", media=(CAP,)),
    Route(RECEIVERS_PATH, receivers, "How this node's deliveries stand", answer=list[ReceiverStatus]),
]
