"""Open and past outages."""

from itertools import groupby

from aiohttp import web

from vicinal.aio import monotonic_s
from vicinal.api.http.routing import Param, Route, choice, json_response
from vicinal.api.node import ReadNode
from vicinal.api.outages import views
from vicinal.api.query.alerts import reader_of
from vicinal.api.routes.alerts import LIMIT, STATES, closing_from, limit_of
from vicinal.core import levels
from vicinal.core.errors import Unavailable
from vicinal.core.timing import DAY_S, FOREVER
from vicinal.outages.incidents import Incident, first_window_of
from vicinal.outages.pages import Findings, retracted_in
from vicinal.outages.record import hold_windows
from vicinal.schema.errors import NotFound, NotPublished
from vicinal.schema.outages import Outage, Outages
from vicinal.schema.text import one_of, time_s

PAST_S = 30 * DAY_S
PAGE_S = 5.0
"""A page ends early once its orders of repair have taken this long, as they may from an archive."""


async def outages(node: ReadNode, request: web.Request) -> web.Response:
    timing, query, at = node.site.settings.timing, request.query, _at(node, request)
    state, limit, district = (
        one_of("state", query.get("state"), STATES),
        limit_of(request),
        query.get("district"),
    )
    if district is not None:
        await node.reads.homes("district", district)
    now = timing.window_at(node.access.now_s()) if at is None else at + 1
    # An outage ends at the start of a window, which is the close of the one before.
    first, end = (
        None if (w := closing_from(node, request, side)) is None else w + 1 for side in ("from", "to")
    )
    if state == "open" or first is None:
        first = now if state == "open" else min(end or now, now) - PAST_S // timing.window_s
    if state == "past" and end is not None and end + hold_windows(timing) < now - 1:
        at = end + hold_windows(timing)  # They were all known by then, so no later page need be read.
    found = await views.find(node, first, at)
    if found.unread:
        await node.reads.require_any_cell()
    chosen = [each for each in found.incidents if district is None or _has_sensors_in(district, each, found)]
    present = [each for each in chosen if each.end == FOREVER and state != "past"]
    present.sort(key=lambda each: -len(each.silences))
    ended = [each for each in chosen if each.end < (end or FOREVER) and state != "open"]
    listed, time = await views.ranked(node, found, present, in_list=True), reader_of(node).views().time
    past, following = await _page(node, found, ended, limit)
    return json_response(
        Outages(
            as_of=time(min(found.newest.values())) if found.newest else None,
            unavailable=sorted(found.unread),
            open=listed,
            past=past,
            next=None if following is None else time(following - 1),
        )
    )


def _has_sensors_in(district: str, incident: Incident, found: Findings) -> bool:
    """Then or now."""
    lists, gateways = (found.listed, found.listed_today), [each.gateway.id for each in incident.silences]
    return district in incident.districts or any(
        district in each.get(name, ()) for each in lists for name in gateways
    )


async def _page(
    node: ReadNode, found: Findings, ended: list[Incident], limit: int
) -> tuple[list[Outage], int | None]:
    """The last to end, and where the next page ends. Those that ended together stay together."""
    page, last, until_s = list[Outage](), None, monotonic_s() + PAGE_S
    for end, together in groupby(sorted(ended, key=lambda each: -each.end), lambda each: each.end):
        if len(page) >= limit or (page and monotonic_s() >= until_s):
            return page, last
        page += await views.ranked(node, found, list(together), in_list=True)
        last = end
    return page, None


async def outage(node: ReadNode, request: web.Request) -> web.Response:
    name, at = request.match_info["id"], _at(node, request)
    if (first := first_window_of(name)) is not None:
        # After a step back of the time, it can have ended before the window that names it.
        first = min((start for start, end in retracted_in(node.site) if start <= first < end), default=first)
        found = await views.find(node, first, at)
        if listed := await views.ranked(node, found, [each for each in found.incidents if each.id == name]):
            return json_response(listed[0])
        if found.unread:
            raise Unavailable("a cell cannot be confirmed, and may have that outage")
    raise NotFound(f"there is no outage {name!r}")


def _at(node: ReadNode, request: web.Request) -> int | None:
    """The last window that had closed at the time `at`."""
    levels.require(node.site.level, 2, "the record of outages")
    if (text := request.query.get("at")) is None:
        return None
    if (at_s := time_s(text, "at")) > node.access.now_s():
        raise NotPublished(f"at must not lie in the future, as {text} does")
    return node.site.settings.timing.window_at(at_s) - 1


AT = Param("at", "As it was known at this time. By default, now")
ROUTES = [
    Route(
        "/v1/outages",
        outages,
        "Open and past outages, each with its gateways in the order in which to repair them",
        (
            Param("state", "Which to list", choice(*STATES)),
            Param("district", "Only those with sensors in this district"),
            Param("from", "Only past ones that ended at or after this time. By default 30 days before `to`"),
            Param("to", "Only past ones that ended before this time"),
            AT,
            LIMIT,
        ),
        answer=Outages,
    ),
    Route("/v1/outages/{id}", outage, "One outage", (AT,), answer=Outage),
]
