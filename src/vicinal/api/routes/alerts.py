"""Alerts, warnings and verdicts, as JSON and as CAP, and this node's deliveries."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Hashable, Iterator, Sequence
from dataclasses import dataclass, replace
from datetime import UTC, datetime

import msgspec
from aiohttp import web
from msgspec.json import encode

from vicinal.aio import in_pieces
from vicinal.alerts.notify import cap
from vicinal.alerts.notify.receiver import Delivery, DeliveryLog
from vicinal.alerts.notify.snapshot import RECENT_S, Snapshot, as_withdrawn
from vicinal.alerts.records import Page
from vicinal.alerts.state import Alert, Event, Key, Level, Link, Track, public_rule
from vicinal.alerts.status import AlertStatus, Head
from vicinal.alerts.views import (
    AlertView,
    CorrectionView,
    NoticeView,
    RuleView,
    Verdicts,
    VerdictView,
    WarningView,
    rule_view,
)
from vicinal.api.http.params import PARTIAL, confidence_of
from vicinal.api.http.routing import JSON, Param, Route, choice, json_response
from vicinal.api.node import ReadNode
from vicinal.api.query.alerts import ALERTS_A_PIECE, AlertReader, Corrected, Hindsight, reader_of
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.settings.rules import AT, DARK, SUSPECT
from vicinal.core.timing import FOREVER
from vicinal.schema.errors import NotFound, NotPublished
from vicinal.schema.text import number, one_of, time_s
from vicinal.schema.upstream import ReceiverStatus

LIMIT_DEFAULT, LIMIT_MAX = 100, 1000
RECEIVERS_PATH = "/v1/alerts/receivers"
STATES = ("all", "open", "past")
ATOM, CAP = "application/atom+xml", "application/cap+xml"


class Answer(msgspec.Struct):
    as_of: datetime | None
    """The close of the newest window that every district has been judged in, but for the unavailable."""
    stale: list[str]
    """Districts with no fresh verdicts. That they have no alert means nothing."""
    unavailable: list[str]
    """Districts that this node cannot confirm now. Their alerts are as far as it knows them."""


class Alerts(Answer):
    clear: bool
    """Whether all that was asked about is surely under, with nothing open."""
    undecided: list[str]
    """Districts that are not under at the 99% of an all-clear, for a rule that has no alert open there."""
    open: list[AlertView]
    warnings: list[WarningView]
    notices: list[NoticeView]
    past: list[AlertView | WarningView | NoticeView | CorrectionView]
    next: datetime | None
    """The `to` of the next page of `past`."""
    incomplete: list[str]
    """Districts whose lists may lack something that was told, as the nodes have missed windows there."""


class VerdictList(Answer):
    rules: dict[str, RuleView]
    verdicts: list[VerdictView]
    open: list[AlertView | WarningView | NoticeView] | msgspec.UnsetType = msgspec.UNSET
    """With `at`, all that was open then, as it stood."""


class Deliveries(msgspec.Struct):
    deliveries: list[Delivery]
    next: datetime | None
    """The `from` of the next page."""


async def alerts(node: ReadNode, request: web.Request) -> web.Response:
    reader, state = reader_of(node), one_of("state", request.query.get("state"), STATES)
    first, end = closing_from(node, request, "from") or 0, closing_from(node, request, "to")
    limit, status, page = limit_of(request), await reader.status(), Page()
    chosen = _Chosen.of(node, request, status)
    if state != "open":
        page = await reader.past.page(status, chosen.has, first, end, limit)
        if page.unread and (state == "past" or end is not None):
            raise Unavailable(f"some past alerts of district {min(page.unread)} cannot be confirmed")
    stopped = [alert for alert in await reader.stoppages.alerts(status) if chosen.has(DARK, alert.district)]
    if state != "open":
        _add_ended(page, stopped, first, end, limit)
    dark = [alert for alert in stopped if alert.is_open]
    key = (
        "alerts",
        status.edition,
        reader.stoppages.edition,
        chosen,
        state,
        first,
        end,
        limit,
        frozenset(page.unread),
    )
    return await _shared(
        node, key, JSON, lambda: _encoded(_alerts(reader, status, chosen, page, dark, state != "past"))
    )


def _add_ended(page: Page, alerts: Sequence[Alert], first: int, end: int | None, limit: int) -> None:
    """Adds those of these alerts, which no block holds, that ended within the page."""
    within = range(page.following or first, FOREVER if end is None else end)
    if ended := [
        cap.link_of(each) for each in alerts if not each.is_open and each.steps[-1].window in within
    ]:
        links = sorted([*page.links, *ended], key=lambda link: (-link.window, link.record.id))
        page.links = [link for link in links if link.window >= links[min(limit, len(links)) - 1].window]
        page.following = page.links[-1].window if len(page.links) < len(links) else page.following


async def _alerts(
    reader: AlertReader,
    status: AlertStatus,
    chosen: "_Chosen",
    page: Page,
    dark: Sequence[Alert],
    with_open: bool,
) -> Alerts:
    views, undecided = reader.views(), _undecided(reader, status, chosen)
    present = [(track, alert) for track, alert in status.listed if chosen.has(*track.key)]
    shown = present if with_open else []
    listed = await in_pieces((reader.view(views, status, *each) for each in shown), ALERTS_A_PIECE)
    listed += map(views.alert, dark if with_open else ())
    unsure = status.stale | status.unavailable | status.doubtful | status.retracted | page.unread
    doubts = (chosen.has(None, name) for name in unsure)
    return Alerts(
        *_freshness(reader, status, status.doubtful | page.unread),
        clear=not (present or dark or undecided or any(doubts)),
        undecided=undecided,
        open=[view for view in listed if type(view) is AlertView],
        warnings=[view for view in listed if isinstance(view, WarningView)],
        notices=[view for view in listed if isinstance(view, NoticeView)],
        past=[views.record(link) for link in page.links],
        next=None if page.following is None else views.time(page.following),
        incomplete=sorted(status.incomplete),
    )


async def verdicts(node: ReadNode, request: web.Request) -> web.Response:
    if (at := request.query.get("at")) is not None:
        return await verdicts_at(node, request, at, Hindsight.VERDICTS)
    reader = reader_of(node)
    status = await reader.status()
    chosen = _Chosen.of(node, request, status)
    key = "verdicts", status.edition, chosen
    return await _shared(node, key, JSON, lambda: _encoded(_verdicts(reader, status, chosen, Corrected())))


async def verdicts_at(node: ReadNode, request: web.Request, at: str, hindsight: Hindsight) -> web.Response:
    reader, window = reader_of(node), node.site.settings.timing.window_at(time_s(at, "at")) - 1
    if not (status := await reader.status_at(window, hindsight)).heads:
        raise NotPublished(f"no verdicts were published at {reader.views().time(window).isoformat()}")
    chosen, corrected = _Chosen.of(node, request, status), Corrected()
    for head in _heads(status, chosen):
        corrected |= await reader.corrected(head, hindsight)
    answer = await _verdicts(reader, status, chosen, corrected)
    answer.open = await _open_at(reader, status, await reader.stoppages.open_at(status, window), chosen)
    return json_response(answer)


async def _open_at(
    reader: AlertReader, status: AlertStatus, dark: Sequence[Alert], chosen: "_Chosen"
) -> list[AlertView]:
    views = reader.views()
    shown = [each for each in status.open if chosen.has(*each[0].key)]
    found = await in_pieces((reader.view(views, status, *each) for each in shown), ALERTS_A_PIECE)
    return found + [views.alert(each) for each in dark if chosen.has(DARK, each.district)]


async def _verdicts(
    reader: AlertReader, status: AlertStatus, chosen: "_Chosen", corrected: Corrected
) -> VerdictList:
    views, rules = reader.views(), dict[str, RuleView]()

    def each_verdict() -> Iterator[VerdictView]:
        for judged, series, key in _series(reader, status, chosen):
            if key[0] not in rules:
                rules[key[0]] = rule_view(judged.keys[series][0])
            if key[1] not in status.unavailable:
                view = views.verdict(judged, series, status.tracks.get(key))
                view.corrected = views.bare_verdict(key, *corrected[key]) if key in corrected else None
                yield view

    found = await in_pieces(each_verdict(), ALERTS_A_PIECE)
    return VerdictList(*_freshness(reader, status, set()), rules, found)


async def cap_feed(node: ReadNode, request: web.Request) -> web.Response:
    reader, now_s = reader_of(node), node.access.now_s()
    status, views = await reader.status(), reader.views()
    if one_of("partial", request.query.get("partial"), ("true", "false")) == "false" and status.unavailable:
        raise Unavailable(f"the alerts of district {min(status.unavailable)} cannot be confirmed")
    first = views.timing.window_at(now_s - RECENT_S)
    page = await reader.past.page(
        status, lambda rule, _: rule is None or public_rule(rule) == rule, first, None, LIMIT_MAX
    )
    snapshot = _snapshot(reader, status)
    past, stopped = (
        Page([told for link in page.links if (told := _as_told(link, snapshot))]),
        await reader.stoppages.alerts(status),
    )
    _add_ended(
        past,
        [each for each in stopped if each.district not in status.unavailable | status.stale],
        first,
        None,
        LIMIT_MAX,
    )
    present = [*(alert for _, alert in status.listed), *(alert for alert in stopped if alert.is_open)]
    links = [*map(cap.link_of, present), *past.links[:LIMIT_DEFAULT]]
    public, updated = list(filter(cap.is_public, links)), datetime.fromtimestamp(snapshot.now_s, UTC)
    key = ("cap", status.edition, reader.stoppages.edition, frozenset(page.unread))
    return await _shared(
        node, key, ATOM, lambda: reader.cap_feed(public, updated, sorted(status.unavailable))
    )


async def cap_message(node: ReadNode, request: web.Request) -> web.Response:
    reader, wanted = reader_of(node), request.match_info["identifier"]
    window, status = wanted.rpartition(".")[2], await reader.status()
    links = [*status.orphans, *(cap.link_of(alert) for _, alert in status.listed)]
    for alert in await reader.stoppages.alerts(status):
        links += map(cap.link_of, (alert, msgspec.structs.replace(alert, steps=alert.steps[:1])))
    if window.isascii() and window.isdigit() and len(window) <= 12:
        for state in (await reader.past.states_at(int(window), status.unavailable)).values():
            links += [*state.records, *(cap.link_of(track.alert) for track in state.tracks if track.alert)]
        if int(window) and wanted not in map(cap.identifier, links):
            before = (await reader.past.states_at(int(window) - 1, status.unavailable)).values()
            snapshot = _snapshot(reader, status)
            links += filter(None, (_as_told(link, snapshot) for state in before for link in state.records))
    for link in filter(cap.is_public, links):
        held = (
            link.record.id in status.unsettled and isinstance(link.record, Alert) and not link.record.is_open
        )
        if cap.identifier(link) == wanted and not held:
            return web.Response(body=reader.cap_writer().message(link), content_type=CAP, charset="utf-8")
    if status.unavailable or status.unread:
        raise Unavailable("a cell cannot be confirmed, and may have that message")
    raise NotFound(f"there is no CAP message {wanted!r}")


async def receivers(node: ReadNode, request: web.Request) -> web.Response:
    return json_response((await node.replica_status()).receivers)


async def deliveries(node: ReadNode, request: web.Request) -> web.Response:
    query, limit = request.query, limit_of(request)
    first_s = time_s(query["from"], "from") if "from" in query else node.access.now_s() - RECENT_S
    end_s = time_s(query["to"], "to") if "to" in query else float("inf")

    def read() -> Deliveries:
        """Entries of one instant are never split between pages."""
        page = Deliveries([], None)
        for at, entries in itertools.groupby(
            DeliveryLog(node.data_dir).read(first_s, end_s), lambda e: e.time
        ):
            if len(page.deliveries) >= limit:
                return Deliveries(page.deliveries, at)
            page.deliveries += entries
        return page

    return json_response(await asyncio.to_thread(read))


@dataclass(frozen=True)
class _Chosen:
    rule: str | None
    district: str | None

    @classmethod
    def of(cls, node: ReadNode, request: web.Request, status: AlertStatus) -> "_Chosen":
        """A name that is unknown, or a pair that no rule watches, must not read as an all-clear."""
        confidence_of(request)
        site, chosen = node.site, cls(request.query.get("rule"), request.query.get("district"))
        if chosen.district is not None and not site.lists.homes("district", chosen.district):
            raise NotFound(f"there is no district {chosen.district!r}")
        if chosen.rule is not None:
            states = (head.state for head in set(status.heads.values()) if head.state)
            known = {DARK, SUSPECT, *(rule.name for rule in site.shared.rules)}
            known |= {terms.name for state in states for terms in state.rules}
            known |= {public_rule(track.rule) for track in (*status.tracks.values(), *status.ended)}
            if chosen.rule not in known:
                raise NotFound(f"there is no rule {chosen.rule!r}; there are {', '.join(sorted(known))}")
        return chosen

    def has(self, rule: str | None, district: str) -> bool:
        names = (None, public_rule(rule), rule.partition(AT)[0]) if rule else (self.rule,)
        return self.rule in names and self.district in (None, district)


def _heads(status: AlertStatus, chosen: _Chosen) -> list[Head]:
    heads = {head for district, head in status.heads.items() if chosen.has(None, district)}
    return sorted(heads, key=lambda head: head.cell)


def _series(reader: AlertReader, status: AlertStatus, chosen: _Chosen) -> Iterator[tuple[Verdicts, int, Key]]:
    for head in _heads(status, chosen):
        if judged := reader.verdicts(head):
            for series, (terms, district) in enumerate(judged.keys):
                if chosen.has(terms.name, district) and status.heads.get(district) is head:
                    yield judged, series, (terms.name, district)


def _undecided(reader: AlertReader, status: AlertStatus, chosen: _Chosen) -> list[str]:
    """If none of the chosen rules watches any district that was asked about, all those are undecided.

    So is one that is judged on made-up readings, unless the whole site is.
    """
    found = {name for name, head in status.heads.items() if head.state is None and chosen.has(None, name)}
    asked = set(status.heads) if chosen.district is None else {chosen.district}
    unwatched, trial = set() if chosen.rule in (DARK, SUSPECT) else asked, reader.views().simulated
    for judged, series, key in _series(reader, status, chosen):
        unwatched.clear()
        if not judged.is_clear(series, trial) and status.tracks.get(key, Track(*key)).level != Level.ALERT:
            found.add(key[1])
    return sorted(found | unwatched)


async def _encoded(answer: Awaitable[Answer]) -> bytes:
    return encode(await answer)


async def _shared(
    node: ReadNode, key: Hashable, media: str, make: Callable[[], Awaitable[bytes]]
) -> web.Response:
    """An alert sends everyone to the same answer, so it is rendered once for each block.

    It takes no place among the large answers, so that a crowd of those cannot shut alerts out.
    """
    body = await node.share(key, make)
    return web.Response(body=body, content_type=media, charset=None if media == JSON else "utf-8")


def _snapshot(reader: AlertReader, status: AlertStatus) -> Snapshot:
    """A confirmed block is the newest there is, whatever this machine's clock says."""
    views = reader.views()
    return Snapshot(0 if status.as_of is None else views.timing.close_s(status.as_of), status, [], views, 0.0)


def _as_told(link: Link, snapshot: Snapshot) -> Link | None:
    """The feed leaves out an all-clear that is not true now, and withdraws one that nothing can bear out."""
    record = link.record
    if not isinstance(record, Alert) or record.steps[-1].event != Event.CLEARED:
        return link
    if record.district in snapshot.status.stale:
        return None
    if snapshot.has_lapsed(record):
        return cap.link_of(as_withdrawn(record))
    return link if snapshot.is_true(record) else None


def limit_of(request: web.Request) -> int:
    limit = int(number("limit", request.query.get("limit", str(LIMIT_DEFAULT))))
    if not 1 <= limit <= LIMIT_MAX:
        raise InputError(f"limit must be from 1 to {LIMIT_MAX}, not {limit}")
    return limit


def closing_from(node: ReadNode, request: web.Request, name: str) -> int | None:
    """The first window that closes at or after the time in this parameter."""
    if (text := request.query.get(name)) is None:
        return None
    return max(0, -node.site.settings.timing.window_at(-time_s(text, name)) - 1)


def _freshness(
    reader: AlertReader, status: AlertStatus, unsure: set[str]
) -> tuple[datetime | None, list[str], list[str]]:
    as_of = None if status.as_of is None else reader.views().time(status.as_of)
    return as_of, sorted(status.stale), sorted(status.unavailable | unsure)


CHOICE = (Param("district", "Only this district"), Param("rule", "Only this rule, `dark` or `suspect`"))
LIMIT = Param(
    "limit",
    "The length of a page. Records of one time are never split between pages",
    {"type": "integer", "minimum": 1, "maximum": LIMIT_MAX, "default": LIMIT_DEFAULT},
)
ROUTES = [
    Route(
        "/v1/alerts",
        alerts,
        "Alerts, warnings and notices that are open, and past ones and corrections, newest first",
        (
            Param("state", "Which to list", choice(*STATES)),
            *CHOICE,
            Param("from", "Only past ones that ended, or were issued, at or after this time"),
            Param("to", "Only past ones before this time"),
            LIMIT,
        ),
        answer=Alerts,
    ),
    Route(
        "/v1/alerts/verdicts",
        verdicts,
        "Whether each district is over, under or undecided for each rule",
        (*CHOICE, Param("at", "What was known at this time, with any corrections. By default the newest")),
        answer=VerdictList,
    ),
    Route(
        "/v1/alerts/cap",
        cap_feed,
        "An Atom feed of CAP 1.2 messages",
        (replace(PARTIAL, schema={"type": "boolean", "default": True}),),
        media=(ATOM,),
    ),
    Route("/v1/alerts/cap/{identifier}", cap_message, "One CAP 1.2 message", media=(CAP,)),
    Route(RECEIVERS_PATH, receivers, "How this node's deliveries stand", answer=list[ReceiverStatus]),
    Route(
        "/v1/alerts/deliveries",
        deliveries,
        "What this node has sent to receivers, and when, oldest first",
        (Param("from", "By default a day ago"), Param("to", "Only those before this time"), LIMIT),
        answer=Deliveries,
    ),
]
