"""A real site folder whose confirmed reads come from hand-written cells."""

import time
from types import SimpleNamespace

from tests.alerts.town import HEAT, Cell, town
from vicinal.alerts.evaluator import Watch
from vicinal.alerts.lines import inherited_since
from vicinal.alerts.query import Book
from vicinal.core.errors import Unavailable
from vicinal.replication.store import SPAN
from vicinal.site.cells import cut_cells
from vicinal.site.plan import Header, read_plans, write_plan
from vicinal.site.site import Site, create_site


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

    def _held(self, cell, first):
        if cell in self.down or first < self.trusted.get(cell, first):
            raise Unavailable("no majority")
        self.count += 1
        return self.cells[cell].summaries


def make_site(path, districts=("north", "south"), rules=(HEAT,), windows_ago=100, **options):
    """The site, and a publisher for each of its cells by id."""
    site = create_site(path / "site", town(districts).city, **options)
    start = site.settings.timing.window_at(time.time()) - windows_ago
    return site, {cell.id: Cell(rules, site.layout(cell.id), start) for cell in site.plans[0].cells}


def add_plan(site, districts, first_window, **options):
    number, city = len(site.plans) + 1, town(districts).city
    cells = cut_cells(city, ["node"], number, **options)
    write_plan(site.path, Header(site.id, site.settings.timing, number, first_window, cells), city)
    return Site(site.path, site.settings, read_plans(site.path))


def replan(site, cells, districts):
    """The site with a new plan from the next window, and that plan's publisher."""
    old = list(cells.values())[-1]
    site = add_plan(site, districts, old.window)
    [cell] = site.plans[-1].cells
    cells[cell.id] = Cell(old.rules, site.layout(cell.id), old.window)
    return site, cells[cell.id]


def shared_watch(site, cell_id, rules):
    """As a node's worker makes it."""
    return Watch(site.layout(cell_id), rules, shared=True, since=inherited_since(site, cell_id))


def make_book(site, cells):
    reads = Reads(cells)
    return Book(lambda: site, reads), reads


def just_after(cell):
    """A time at which the cell's last window is the newest."""
    return cell.window * cell.layout.timing.window_s + 1
