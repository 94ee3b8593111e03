"""Runs a source through the production gateway and central logic, on a virtual clock."""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from vicinal.core.process import core_count
from vicinal.core.sensors.city import City
from vicinal.core.sensors.places import NO_PLACES, Places
from vicinal.core.settings.configuration import CellConfiguration
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import DEFAULT_RULES, Rule, for_each_place
from vicinal.core.timing import Timing
from vicinal.publisher.publisher import Publisher
from vicinal.recording.source import Frame, Source, kinds_of
from vicinal.replay.gateways import sent_reports
from vicinal.results import codec
from vicinal.results.block import Block
from vicinal.site.cells import CELL_SENSORS, cut_cells, layout_of

WORKERS_MAX = 4
WORKER_GATEWAYS = 100

Reports = list[tuple[int, bytes]]
"""Each is a gateway of the source's city, and its encoded report."""


class Publication(NamedTuple):
    """One committed block. `cell` indexes `Replay.layouts`."""

    cell: int
    window: int
    summary: bytes
    detail: bytes
    block: Block
    previous: Block | None
    """The block that this revises, or None in a first version."""
    frame: Frame | None
    """The truth, which comes with first versions only."""


def usual_workers(city: City) -> int:
    """How many processes are worth starting for a city's gateways."""
    cores = core_count()
    return min(WORKERS_MAX, cores if cores > 1 else 0, len(city.gateway_ids) // WORKER_GATEWAYS)


class Replay:
    """Yields every block that a source's reports produce. It can be iterated once.

    The clock ticks at each window's close, and a report counts from the tick that it arrives by. At a tick,
    late reports revise their windows, oldest first, and then the new window is published.
    """

    def __init__(
        self,
        source: Source,
        timing: Timing,
        *,
        layouts: Sequence[Layout] | None = None,
        cell_sensors: int = CELL_SENSORS,
        rules: Sequence[Rule] = DEFAULT_RULES,
        workers: int = 0,
        places: Places = NO_PLACES,
    ) -> None:
        """Give `layouts` to run only those cells. Otherwise the city is cut as a site would cut it.

        `workers` is how many processes run the gateways. It changes no result.
        """
        city = source.city
        if layouts is None:
            cells = cut_cells(city, ["replay"], 1, cell_sensors)
            kinds = kinds_of(source).deriving(rule.kind for rule in rules)
            layouts = [layout_of(city, cell, timing, kinds) for cell in cells]
        self.source, self.timing, self.layouts = source, timing, list(layouts)
        self.publishers: list[Publisher] = []
        for layout in layouts:
            own_places = places.within([layout.city.district_ids[each] for each in layout.total_district])
            self.publishers.append(publisher := Publisher(layout, list(for_each_place(rules, own_places))))
            publisher.configuration = CellConfiguration(layout, places=own_places)
        self._workers = workers
        self._routes: dict[int, list[tuple[int, bool]]] = defaultdict(list)
        """For each gateway, the cells that hear it, and whether only as halo."""
        for cell, layout in enumerate(layouts):
            own = set(layout.city.gateway[: layout.owned].tolist())
            for place, name in enumerate(layout.city.gateway_ids):
                gateway = city.gateway_index[name]
                self._routes[gateway].append((cell, place not in own))

        self._late: list[tuple[int, int, int, bytes]] = []
        """A heap of tick, window, gateway and report."""
        self._awaited: dict[int, Counter[int]] = {}
        """By window, the gateways of those reports."""
        self._open: dict[int, list[tuple[tuple[bytes, bytes], list[bytes]]]] = {}
        """For each window that awaits reports, each cell's encoded block and halo."""

    def __iter__(self) -> Iterator[Publication]:
        kinds, gateways = self.layouts[0].kinds, list(self._routes)
        for frame, reports in sent_reports(self.source, self.timing, kinds, gateways, self._workers):
            on_time = []
            for tick, gateway, body in reports:
                if tick <= frame.window:
                    on_time.append((gateway, body))
                else:
                    heapq.heappush(self._late, (tick, frame.window, gateway, body))
                    self._awaited.setdefault(frame.window, Counter())[gateway] += 1
            yield from self._revise_until(frame.window)
            yield from self._publish(frame, on_time)
        yield from self._revise_until(math.inf)

    def awaits(self, cell: int, window: int) -> bool:
        """Whether late reports have yet to revise the cell's block, after the one that was last yielded."""
        return any((cell, False) in self._routes[gateway] for gateway in self._awaited.get(window, ()))

    def _publish(self, frame: Frame, reports: Reports) -> Iterator[Publication]:
        kept = []
        for cell, (own, halo) in enumerate(self.route(reports)):
            publication = self._commit(cell, self.publishers[cell].first(frame.window, own, halo), halo)
            kept.append(((publication.summary, publication.detail), halo))
            yield publication._replace(frame=frame)
            self.publishers[cell].learn()
        if frame.window in self._awaited:
            self._open[frame.window] = kept

    def _revise_until(self, tick: float) -> Iterator[Publication]:
        while self._late and self._late[0][0] <= tick:
            due, reports = self._late[0][:2], []
            while self._late and self._late[0][:2] == due:
                reports.append(heapq.heappop(self._late)[2:])
            window = due[1]
            kept = self._open[window]
            self._awaited[window] -= Counter(gateway for gateway, _ in reports)
            for cell, (own, more_halo) in enumerate(self.route(reports)):
                encoded, halo = kept[cell]
                halo += more_halo
                if own:
                    previous = codec.decode(*encoded)
                    publication = self._commit(cell, self.publishers[cell].revise(previous, own), halo)
                    kept[cell] = (publication.summary, publication.detail), halo
                    yield publication._replace(previous=previous)
            if not self._awaited[window]:
                del self._awaited[window], self._open[window]

    def _commit(self, cell: int, block: Block, halo: list[bytes]) -> Publication:
        self.publishers[cell].absorb_block(block, halo)
        return Publication(cell, block.summary.window, *codec.encode(block), block, None, None)

    def route(self, reports: Reports) -> list[tuple[list[bytes], list[bytes]]]:
        """Each cell's own reports, and its halo's."""
        routed: list[tuple[list[bytes], list[bytes]]] = [([], []) for _ in self.layouts]
        for gateway, body in reports:
            for cell, is_halo in self._routes[gateway]:
                routed[cell][is_halo].append(body)
        return routed
