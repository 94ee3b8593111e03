"""A real site folder whose confirmed reads come from hand-written cells."""

import asyncio
from types import SimpleNamespace

from msgspec.structs import replace as edit

from tests.alerts.town import HEAT, START, Cell, town
from vicinal.alerts.records import RecordReader
from vicinal.alerts.status import StatusReader
from vicinal.alerts.tenure import since_by_district, tenures_by_cell
from vicinal.core.errors import Unavailable
from vicinal.core.timing import SPAN
from vicinal.site.cells import cut_cells
from vicinal.site.plan import Header, read_configurations, write_configuration
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site

NOW_S = 10 * START + 5
"""The tests' present. It is fixed, since the ids of alerts depend on where their windows fall."""


class Reads:
    def __init__(self, cells):
        self.cells, self.down, self.count = cells, set(), 0
        self.trusted = {}
        """The first window of a cell that can be vouched for, as after a restart with a replica down."""

    async def newest(self, cell):
        return await self.window(cell, max(self.cells[cell].summaries, default=0))

    async def window(self, cell, window):
        return next(iter(await self.windows(cell, window, window + 1)), None)

    async def windows(self, cell, first, end):
        summaries = self._held(cell, first)
        return [SimpleNamespace(window=w, summary=summaries[w]) for w in range(first, end) if w in summaries]

    async def spans(self, cell, first_span):
        return {w // SPAN for w in self._held(cell, first_span * SPAN) if w // SPAN >= first_span}

    async def expired_records(self, cell, window):
        return None

    def _held(self, cell, first):
        if cell in self.down or first < self.trusted.get(cell, first):
            raise Unavailable("no majority")
        self.count += 1
        return self.cells[cell].summaries


def make_site(
    path, districts=("north", "south"), rules=(HEAT,), windows_ago=100, start=None, now_s=NOW_S, **options
):
    """The site, and a publisher for each of its cells by id."""
    site = create_site(path / "site", town(districts).city, **options)
    start = start or site.settings.timing.window_at(now_s) - windows_ago
    return site, {
        cell.id: Cell(rules, site.layout(cell.id, None), start, cell.id) for cell in site.plans[0].cells
    }


def add_plan(site, districts, first_window, **options):
    number, city = len(site.plans) + 1, town(districts).city
    cells = cut_cells(city, ["node"], number, **options)
    write_configuration(site.path, Header(site.id, site.settings.timing, number, first_window, cells), city)
    return Site(site.path, site.settings, read_configurations(site.path))


def replan(site, cells, districts, *predecessors):
    """The site with a new plan from the next window, and that plan's publisher, which reads these cells."""
    old = list(cells.values())[-1]
    site = add_plan(site, districts, old.window)
    [cell] = site.plans[-1].cells
    cells[cell.id] = Cell(old.rules, site.layout(cell.id, None), old.window, cell.id)
    cells[cell.id].evaluator = heir(site, cells, cell.id, predecessors)
    return site, cells[cell.id]


def heir(site, cells, name, predecessors=(), **disk):
    """The cell's evaluator, as a node's worker makes it."""
    tenures = tenures_by_cell(site)
    since = since_by_district(tenures[name])
    owed = [
        (cell, range(*site.span(each))) for each, cell in cells.items() if {*tenures[each]} & {*tenures[name]}
    ]
    return cells[name].replica(
        predecessors=predecessors, first_window=site.span(name)[0], since=since, owed=owed, **disk
    )


class Reader:
    """One node's view."""

    def __init__(self, site, cells):
        self.reads = Reads(cells)
        self.statuses, self.past = (
            StatusReader(lambda: site, self.reads),
            RecordReader(lambda: site, self.reads),
        )

    async def look(self, now_s, end=None, limit=1000):
        status = await self.statuses.status(now_s)
        page = await self.past.page(status, lambda *key: True, 0, end, limit)
        alerts = [alert for _, alert in status.listed]
        return SimpleNamespace(status=status, open=alerts, page=page, recent=page.links)

    def read(self, now_s, **page):
        return asyncio.run(self.look(now_s, **page))


def just_after(cell):
    """A time at which the cell's last window is the newest."""
    return cell.window * cell.layout.timing.window_s + 1


AT_ONCE = edit(HEAT, duration_s=0, clear_s=10)
