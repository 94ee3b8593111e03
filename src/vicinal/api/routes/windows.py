"""One window of the whole city, or of a part of it."""

import asyncio
import time
from dataclasses import dataclass

from aiohttp import web

from vicinal.api.http import admission
from vicinal.api.http.params import SELECTION, Box, Selection, box_of, format_of, scopes_of, selection_of
from vicinal.api.http.routing import ARROW, GEOJSON, JSON, Param, Route, choice
from vicinal.api.http.streaming import send
from vicinal.api.node import ReadNode
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coordinator import Entry, together
from vicinal.api.query.requests import Stored
from vicinal.api.rows import Results, fragment
from vicinal.core.errors import InputError
from vicinal.schema.arrow import ARROW_HEAD, ARROW_TAIL
from vicinal.schema.errors import NotFound, NotPublished
from vicinal.schema.text import number, time_s, time_text
from vicinal.site.plan import Plan

INLINE_ROWS_MAX = 1000
FORMS = {
    "json": (JSON, b'{"results":[', b",", b"]}"),
    "geojson": (GEOJSON, b'{"type":"FeatureCollection","features":[', b",", b"]}"),
    "arrow": (ARROW, ARROW_HEAD, b"", ARROW_TAIL),
}
"""The media type, and what goes before, between and after the fragments."""


@dataclass(frozen=True)
class View:
    """Which of a window's rows, and in what form."""

    selection: Selection
    form: str = "json"
    box: Box | None = None


async def window(node: ReadNode, request: web.Request) -> web.StreamResponse:
    view = View(selection_of(request), format_of(request, list(FORMS)), box_of(request))
    scopes, only = scopes_of(request, "sensor,district"), request.query.get("cell")
    wait_s = number("wait", request.query.get("wait", "0"))
    if not 0 <= wait_s <= admission.WAIT_S_MAX:
        raise InputError(f"wait must be from 0 to {admission.WAIT_S_MAX:g} seconds, not {wait_s:g}")
    if only is not None and not node.catalog.knows(only):
        raise NotFound(f"there is no cell {only!r}")
    start = request.match_info["start"]
    newest = await _newest(node, view, only, "sensor" in scopes) if start == "latest" else []
    number_ = min(entry.window for entry in newest) if newest else _window_at(node, start)
    cells = _cells(node, node.site.plan_at(number_), view, only)
    if only is not None and only not in (cell.id for cell in node.site.plan_at(number_).cells):
        raise NotFound(f"cell {only!r} does not hold this window; /v1/cells lists those that do")
    _check_size(node, cells, scopes, view)
    until_s, entries, detail = time.monotonic() + wait_s, newest, "sensor" in scopes
    if [(entry.cell, entry.window) for entry in newest] != [(cell, number_) for cell in cells]:
        entries = await together(_published(node, cell, number_, detail, until_s) for cell in cells)
    media, head, comma, tail = FORMS[view.form]
    parts = [head]
    for entry in entries:
        for scope in scopes:
            if rows := await view_fragment(node, entry, scope, view):
                parts += [comma, rows] if len(parts) > 1 else [rows]
    return await send(request, media, [*parts, tail])


def _window_at(node: ReadNode, start: str) -> int:
    timing, start_s = node.site.settings.timing, time_s(start, "the window's start")
    found = timing.window_at(start_s)
    if timing.start_s(found) != start_s:
        raise InputError(
            f"no window starts at {start}; the one before starts at {time_text(timing.start_s(found))}"
        )
    return found


def _cells(node: ReadNode, plan: Plan, view: View, only: str | None) -> list[str]:
    cells = [cell.id for cell in plan.cells if only in (None, cell.id)]
    if view.box is None:
        return cells
    # An empty box still asks one cell, so that it cannot answer for a window that is yet to come.
    return [cell for cell in cells if len(node.catalog.index(cell).sensors_in(view.box))] or cells[:1]


async def _newest(node: ReadNode, view: View, only: str | None, detail: bool) -> list[Entry]:
    for plan in reversed(node.site.plans):
        entries = await together(node.reads.newest(cell, detail) for cell in _cells(node, plan, view, only))
        if entries and all(entries):
            return list(filter(None, entries))
    raise NotPublished("no window has been published yet")


def _check_size(node: ReadNode, cells: list[str], scopes: tuple[str, ...], view: View) -> None:
    if view.form != "arrow" and "sensor" in scopes and len(cells) > 1:
        rows = sum(
            len(node.catalog.index(cell).rows_in("sensor", view.selection, view.box)) for cell in cells
        )
        if rows * len(view.selection.stats) > admission.JSON_ROWS_MAX:
            raise InputError(
                f"an answer in JSON holds at most {admission.JSON_ROWS_MAX} rows; "
                "ask for format=arrow, or for one cell, a bbox, a kind or a stat"
            )


async def _published(node: ReadNode, cell: str, window: int, detail: bool, until_s: float) -> Entry:
    while True:
        changed = node.reads.changed(cell) if time.monotonic() < until_s else None
        if entry := await node.reads.window(cell, window, detail):
            return entry
        if changed is None:
            start = time_text(node.site.settings.timing.start_s(window))
            raise NotPublished(f"cell {cell} has not published the window at {start}")
        with node.limits.waiters:
            await asyncio.wait([changed], timeout=until_s - time.monotonic())


async def view_fragment(node: ReadNode, entry: Entry, scope: str, view: View) -> bytes:
    """A few rows are made here, and many in a worker. Arrow is all array work, so a thread will do."""

    key, index = (entry.key, scope, view), node.catalog.index(entry.cell)
    if (made := node.rendered.get(key)) is not None:
        return made
    rows = index.rows_in(scope, view.selection, view.box)

    def make() -> bytes:
        return fragment(index, entry.part(scope), scope, rows, view.selection, view.form)

    if len(rows) <= INLINE_ROWS_MAX:
        return node.remember(key, make())
    if view.form == "arrow":
        return await node.render(key, lambda: asyncio.to_thread(make))
    return await node.render(
        key, lambda: node.workers.run(_make_in_worker, entry.cell, entry.stored, scope, view)
    )


def _make_in_worker(catalog: Catalog, cell: str, stored: Stored, scope: str, view: View) -> bytes:
    index = catalog.index(cell)
    rows = index.rows_in(scope, view.selection, view.box)
    return fragment(index, Entry(cell, stored).part(scope), scope, rows, view.selection, view.form)


ROUTES = [
    Route(
        "/v1/windows/{start}",
        window,
        "One window, by its start or `latest`",
        (
            *SELECTION,
            Param("scope", "sensor, district, or both separated by a comma. By default both"),
            Param("bbox", "west,south,east,north in degrees: the sensors inside, and their districts"),
            Param("cell", "Only this cell"),
            Param("format", "The Accept header works too", choice(*FORMS)),
            Param(
                "wait",
                "Seconds to wait for the window to be published",
                {"type": "number", "minimum": 0, "maximum": admission.WAIT_S_MAX, "default": 0},
            ),
        ),
        answer=Results,
        media=(JSON, GEOJSON, ARROW),
    )
]
