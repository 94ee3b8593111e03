"""Results that caches may keep: each block under a name of its own, and a small pointer to the newest.

A cached pointer may be a moment old, so a reader keeps the highest window and serial that it has seen of each
cell, and ignores any lower. What a name stands for never changes, so caches cannot make a version go back.
"""

import re

import msgspec
from aiohttp import web

from vicinal.api.http.params import PARTIAL, SELECTION, omissions_of, scopes_of, selection_of
from vicinal.api.http.routing import JSON, Param, Route, cacheable, choice
from vicinal.api.http.streaming import send
from vicinal.api.node import ReadNode
from vicinal.api.query.entry import Entry
from vicinal.api.query.partial import Omissions
from vicinal.api.routes.excerpts import FORMS, Excerpt, assemble, excerpt_fragment
from vicinal.api.routes.windows import caught_up
from vicinal.api.rows import Results
from vicinal.core.timing import time_text
from vicinal.schema.errors import NotFound, NotPublished, Superseded
from vicinal.schema.pointer import Newest, Pointer
from vicinal.schema.text import one_of
from vicinal.site.plan import Plan

POINTER_LIFETIME = "max-age=1"
FOR_EVER = "max-age=31536000, immutable"
LASTING_FORMS = ("json", "arrow", "csv")
"""GeoJSON has today's boundaries, which may change."""
_NAME = re.compile(r"(\d{1,12})-\d+-[0-9a-f]+")


async def pointer(node: ReadNode, request: web.Request) -> web.StreamResponse:
    omissions, timing = omissions_of(node, request), node.site.settings.timing
    plan, entries = await _newest_of_one_plan(node, omissions)
    unavailable = await omissions.named(omissions.districts_of(cell.id for cell in plan.cells))
    cells = [
        Newest(
            e.cell,
            time_text(timing.start_s(e.window)),
            e.shown_serial,
            f"/v1/blocks/{e.cell}/{e.content_name}",
        )
        for e in entries
    ]
    body = msgspec.json.encode(Pointer(plan.number, cells, unavailable))
    return web.Response(body=body, content_type=JSON, headers=cacheable(node, POINTER_LIFETIME))


async def block(node: ReadNode, request: web.Request) -> web.StreamResponse:
    """Serves a named block. It ignores the Accept header, so that the URL alone decides the answer."""
    form, scopes = (
        one_of("format", request.query.get("format"), LASTING_FORMS),
        scopes_of(request, "district"),
    )
    excerpt = Excerpt(selection_of(request, node.catalog.kinds), form)
    entry = await named_entry(
        node, request.match_info["cell"], request.match_info["name"], scopes != ("district",)
    )
    fragments = [await excerpt_fragment(node, entry, scope, excerpt) for scope in scopes]
    return await send(
        request, *assemble(form, fragments, excerpt.selection.likely), cacheable(node, FOR_EVER)
    )


async def _newest_of_one_plan(node: ReadNode, omissions: Omissions) -> tuple[Plan, list[Entry]]:
    """The last plan whose cells have all published, and their newest entries. If partial, one is enough."""
    for plan in reversed(node.site.plans):
        newest = await omissions.newest_of([cell.id for cell in plan.cells])
        if all(newest.values()):
            return plan, list(filter(None, newest.values()))
        if omissions.allowed and (any(newest.values()) or len(newest) < len(plan.cells)):
            return plan, await caught_up(node, omissions, newest, plan.first_window)
    raise NotPublished("no window has been published yet")


async def named_entry(node: ReadNode, cell: str, name: str, detail: bool) -> Entry:
    """The block whose `content_name` this is. Only a confirmed read can have told the name."""
    if not node.catalog.knows(cell) or not (named := _NAME.fullmatch(name)):
        raise NotFound(f"there is no block {name!r} of a cell {cell!r}; take its URL from /v1/latest")
    entry = node.reads.remembered(cell, int(named[1]), detail)
    if entry is None or entry.content_name != name:
        entry = await node.reads.window(cell, int(named[1]), detail)
    if entry is None or entry.content_name != name:
        raise Superseded("that block has been revised; ask /v1/latest again")
    return entry


ROUTES = [
    Route(
        "/v1/latest",
        pointer,
        "The URL of each cell's newest block. Caches keep it a second",
        (PARTIAL,),
        answer=Pointer,
    ),
    Route(
        "/v1/blocks/{cell}/{name}",
        block,
        "One version of one cell's window. Caches may keep it for ever",
        (
            *SELECTION,
            Param("scope", "Any of sensor, district and place, separated by commas. By default district"),
            Param("format", "The form of the answer", choice(*LASTING_FORMS)),
        ),
        answer=Results,
        media=tuple(FORMS[form].media for form in LASTING_FORMS),
    ),
]
