"""One window of the whole city, or of a part of it."""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from aiohttp import web
from msgspec.structs import replace

from vicinal.api.http import admission
from vicinal.api.http.catching_up import CATCHING_UP
from vicinal.api.http.params import (
    PARTIAL,
    SELECTION,
    box_of,
    format_of,
    omissions_of,
    scopes_of,
    selection_of,
)
from vicinal.api.http.routing import Param, Route
from vicinal.api.http.streaming import send
from vicinal.api.node import ReadNode
from vicinal.api.query.coordinator import gather
from vicinal.api.query.entry import Entry
from vicinal.api.query.partial import Omissions
from vicinal.api.routes.excerpts import FORMS, Excerpt, assemble, excerpt_fragment, format_param, in_part
from vicinal.api.rows import CityResults
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.timing import DEADLINE_S, SPAN, time_text
from vicinal.schema.errors import NotFound, NotPublished
from vicinal.schema.limits import WAIT_S_MAX
from vicinal.schema.text import number, time_s
from vicinal.site.plan import Plan

STRAGGLER_S = 5.0
"""How long a partial read waits for a cell to publish a window that another cell has."""


class _Wait:
    """One request's wait, which takes one place at the gate however many cells it waits for."""

    def __init__(self, gate: admission.Gate, until_s: float) -> None:
        self.until_s, self._gate, self._cells = until_s, gate, 0

    @contextmanager
    def for_a_cell(self) -> Iterator[None]:
        if not self._cells:
            self._gate.__enter__()
        self._cells += 1
        try:
            yield
        finally:
            self._cells -= 1
            if not self._cells:
                self._gate.__exit__()


async def window(node: ReadNode, request: web.Request, scope: str = "sensor,district") -> web.StreamResponse:
    excerpt = Excerpt(
        selection_of(request, node.catalog.kinds), format_of(request, list(FORMS)), box_of(request)
    )
    scopes, only = scopes_of(request, scope), request.query.get("cell")
    wait_s = number("wait", request.query.get("wait", "0"))
    if not 0 <= wait_s <= WAIT_S_MAX:
        raise InputError(f"wait must be from 0 to {WAIT_S_MAX:g} seconds, not {wait_s:g}")
    if only is not None and not node.catalog.knows(only):
        raise NotFound(f"there is no cell {only!r}")
    start, detail = request.match_info.get("start", "latest"), scopes != ("district",)
    wait = _Wait(node.limits.waiters, request[CATCHING_UP].began_s + wait_s)
    omissions = omissions_of(node, request, excerpt.form)

    def cells_of(plan: Plan) -> list[str]:
        cells = [cell.id for cell in plan.cells if only in (None, cell.id)]
        if (box := excerpt.box) is None or "place" in scopes:
            return cells
        # An empty box still asks one cell, so that it cannot answer for a window that is yet to come.
        return [cell for cell in cells if node.catalog.reaches_into(cell, box)] or cells[:1]

    wanted, entries = (
        await _latest(node, omissions, cells_of, detail)
        if start == "latest"
        else (_window_at(node, start), [])
    )
    while True:  # A recut may give the window to other cells during the wait.
        if not (cells := cells_of(node.site.plan_at(wanted))):
            raise NotFound(f"cell {only!r} does not hold this window; /v1/cells lists those that do")
        _check_size(node, cells, scopes, excerpt)
        needed = [(cell, wanted) for cell in cells if cell not in omissions.refusals]
        if [(entry.cell, entry.window) for entry in entries] == needed:
            break
        found = await omissions.each(
            cells, partial(_published, node, window=wanted, detail=detail, wait=wait)
        )
        if len(entries := list(filter(None, found.values()))) == len(found):
            break
    unavailable = await omissions.named(omissions.districts_of(cells))
    fragments = [await excerpt_fragment(node, entry, scope, excerpt) for entry in entries for scope in scopes]
    answer = assemble(excerpt.form, fragments, excerpt.selection.likely)
    return await send(request, *in_part(answer, unavailable))


def _window_at(node: ReadNode, start: str) -> int:
    timing, start_s = node.site.settings.timing, time_s(start, "the window's start")
    found = timing.window_at(start_s)
    if timing.start_s(found) != start_s:
        raise InputError(
            f"no window starts at {start}; the one before starts at {time_text(timing.start_s(found))}"
        )
    return found


async def _latest(
    node: ReadNode, omissions: Omissions, cells_of: Callable[[Plan], list[str]], detail: bool
) -> tuple[int, list[Entry]]:
    """The window to serve as the latest, and those of its entries that are at hand.

    A whole answer has the newest that all the chosen cells have. A partial one has the newest that any has,
    since a reader may have been given that while the others were left out.
    """
    for plan in reversed(node.site.plans):
        newest = await omissions.newest_of(cells := cells_of(plan), detail)
        entries = list(filter(None, newest.values()))
        if omissions.allowed and (entries or len(newest) < len(cells)):
            top = max([plan.first_window, *(entry.window for entry in entries)])
            return top, await caught_up(node, omissions, newest, top, detail)
        if cells and len(entries) == len(cells) and (shared := await _newest_shared(node, entries, detail)):
            return shared, entries
    raise NotPublished("no window has been published yet")


async def caught_up(
    node: ReadNode, omissions: Omissions, newest: dict[str, Entry | None], window: int, detail: bool = False
) -> list[Entry]:
    """Each cell's entry of this window or a later one. A cell that has none soon is left out."""
    wait = _Wait(node.limits.waiters, time.monotonic() + STRAGGLER_S)

    async def entry_of(cell: str) -> Entry:
        if (entry := newest[cell]) and entry.window >= window:
            return entry
        due = entry.window + 1 if entry else node.site.span(cell)[0]
        if (window - due) * node.site.timing.window_s < DEADLINE_S:
            with suppress(NotPublished):
                if entry := await _published(node, cell, window, detail, wait):
                    return entry
        start = time_text(node.site.timing.start_s(window))
        raise Unavailable(f"cell {cell} has yet to publish the window at {start}")

    return list((await omissions.each(newest, entry_of)).values())


async def _newest_shared(node: ReadNode, newest: list[Entry], detail: bool) -> int | None:
    """The newest window that all these cells have. After an outage, one may have yet to fill its gap."""
    least, cells = min(entry.window for entry in newest), [entry.cell for entry in newest]
    if all(
        await gather(node.reads.window(each.cell, least, detail) for each in newest if each.window > least)
    ):
        return least
    spans = await gather(map(node.reads.spans, cells))
    for span in sorted(set(spans[0]).intersection(*spans), reverse=True):
        held = await gather(node.reads.serials(cell, span * SPAN, (span + 1) * SPAN) for cell in cells)
        if shared := set(held[0]).intersection(*held):
            return max(shared)
    return None


def _check_size(node: ReadNode, cells: list[str], scopes: tuple[str, ...], excerpt: Excerpt) -> None:
    if excerpt.form != "arrow" and scopes != ("district",) and len(cells) > 1:
        indexes = (node.catalog.index(cell, node.catalog.last_name(cell)) for cell in cells)
        each_stat = [replace(excerpt.selection, stats=(stat,)) for stat in excerpt.selection.stats]
        wanted = [(scope, each, excerpt.box) for scope in scopes if scope != "district" for each in each_stat]
        rows = sum(len(index.rows_in(*each)) for index in indexes for each in wanted)
        if rows > admission.JSON_ROWS_MAX:
            raise InputError(
                f"an answer in JSON or CSV holds at most {admission.JSON_ROWS_MAX} rows; "
                "ask for format=arrow, or for one cell, a bbox, a kind or a stat"
            )


async def _published(node: ReadNode, cell: str, window: int, detail: bool, wait: _Wait) -> Entry | None:
    """None if the window is no longer the cell's."""
    while window < node.site.span(cell)[1]:
        changed = node.reads.changed(cell) if time.monotonic() < wait.until_s else None
        if entry := await node.reads.window(cell, window, detail):
            return entry
        if changed is None:
            start = time_text(node.site.settings.timing.start_s(window))
            raise NotPublished(f"cell {cell} has not published the window at {start}")
        with wait.for_a_cell():
            await asyncio.wait([changed], timeout=wait.until_s - time.monotonic())
    return None


ROUTES = [
    Route(
        "/v1/windows/{start}",
        window,
        "One window, by its start or `latest`",
        (
            *SELECTION,
            Param(
                "scope", "Any of sensor, district and place, separated by commas. By default the first two"
            ),
            Param("bbox", "west,south,east,north in degrees: the sensors inside, and their districts"),
            Param("cell", "Only this cell"),
            format_param(*FORMS),
            PARTIAL,
            Param(
                "wait",
                "Seconds to wait for the window to be published",
                {"type": "number", "minimum": 0, "maximum": WAIT_S_MAX, "default": 0},
            ),
        ),
        answer=CityResults,
        media=tuple(form.media for form in FORMS.values()),
    ),
    Route(
        "/v1/places",
        partial(window, scope="place"),
        "The newest results of every listed place",
        (
            *SELECTION,
            Param("bbox", "west,south,east,north in degrees"),
            Param("cell", "Only this cell"),
            format_param(*FORMS),
            PARTIAL,
        ),
        answer=CityResults,
        media=tuple(form.media for form in FORMS.values()),
    ),
]
