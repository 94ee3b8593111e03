"""For each sensor list and gateway: its roster, and where its reports go."""

import asyncio
import logging
import math
import time
from collections.abc import Callable, MutableMapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from cachetools import LRUCache, TTLCache
from msgspec.structs import replace

from vicinal.aio import Background, Signal, monotonic_s
from vicinal.core.errors import Damaged, InputError, Unavailable, VicinalError
from vicinal.core.reports.report import FORMAT, MENDING_FORMAT, Assignment, Batch, Report
from vicinal.core.reports.reportcheck import RosterFacts, check_origin
from vicinal.core.sensors.groups import hub_of, is_group
from vicinal.core.sensors.roster import Roster
from vicinal.core.sensors.schedule import Schedule
from vicinal.core.timing import DAY_S, FOREVER, HOUR_S
from vicinal.replication.scheduling.watermark import LIVE_S
from vicinal.site.cells import by_gateway
from vicinal.site.gateway_file import links_to
from vicinal.site.list_history import GatewayHistories
from vicinal.site.plan import Configuration
from vicinal.site.rosters import ListedGateway, ListedGateways, Rosters
from vicinal.site.schedules import Changes, limits_of, schedule_of
from vicinal.site.sensors import Sensors
from vicinal.site.site import Site

log = logging.getLogger(__name__)
PAST_LISTS_KEPT = 3
"""For backlogs. The lists that live reports need, now or later, are kept besides."""
SEARCHES_KEPT = 4096
RETRY_S = 10.0
PURSUIT_S, PURSUED_S = 120.0, 900.0
"""How long it seeks the route of a report that it has turned away, and keeps it for the report's return."""
K = TypeVar("K")
V = TypeVar("V")


class RuledOut(InputError):
    """A refusal that a configuration which this node lacks could overturn."""


@dataclass(slots=True)
class Route:
    """One gateway under one sensor list."""

    facts: RosterFacts
    owners: tuple[str, ...]
    whole: bool = True
    """Whether every sensor of the roster has a cell."""


class ListRoutes:
    """The routes under one list. Each is made on first use, as a node hears only its share of the gateways.

    Making this reads the list, so keep that off an event loop.
    """

    def __init__(self, listed: Configuration) -> None:
        self._listed, self.held_open = listed, listed.sensors
        self.gateways = ListedGateways(listed)
        self._made: dict[str, Route] = {}
        listed.districts_of("")  # Reads the retired sensors.

    def get(self, gateway: str) -> Route | None:
        if (route := self._made.get(gateway)) is None and (
            facts := _opened(self._listed).digest_and_kinds(gateway)
        ):
            route = Route(RosterFacts(gateway, *facts, self._listed.site), self.gateways.cells[gateway])
            self._made[gateway] = route
        return route

    def roster(self, gateway: str) -> Roster | None:
        return _opened(self._listed).roster(gateway)


def _opened(listed: Configuration) -> Sensors:
    try:
        return listed.sensors
    except (Damaged, OSError) as error:
        raise Unavailable(f"a sensor list cannot be read: {error}") from None


class Routes:
    """Lists other than the newest at the boot are read in the background. Until then, it is `Unavailable`."""

    def __init__(self, site: Site, background: Background, now_s: Callable[[], float]) -> None:
        self._site = site
        self._background = background
        self._now_s = now_s
        self._routes: dict[int, ListRoutes] = {}
        """By the list's number, in the order of reading."""
        self._loading: set[object] = set()
        self._loaded = Signal()
        self._pursued: TTLCache[object, Route | InputError] = TTLCache(math.inf, PURSUED_S, time.monotonic)
        self._rosters = Rosters(site)
        self._searched: LRUCache[tuple[str, int, int], Roster | None] = LRUCache(SEARCHES_KEPT)
        self._changes = 0, Changes(0, [])
        """With the number of configurations that they were found in."""
        self._holders: tuple[int, dict[str, tuple[str, ...]]] = 0, {}
        """Likewise."""
        self._held_open: dict[tuple[int], Sensors] = {}
        """The lists that keep open every file that schedules need."""
        self._recent: tuple[object, GatewayHistories] = None, GatewayHistories([])
        """Of the changes within the lateness, with the chain's length and the window that they are for."""
        with suppress(Damaged, OSError):  # The node must run, so that its `ConfigRepair` can.
            self._routes[site.newest.listed_in] = ListRoutes(self._list_of(site.newest))

    def of(self, batch: Batch, report: Report) -> Route:
        """The roster that the report was made under, and the cells that have had its sensors by its window.

        Raises `InputError` if it cannot be stored, and `Unavailable` if not now. The answer is then kept for
        the sender's next try, by which time others' reports may have displaced the lists that it took.
        """
        gateway = report.gateway if (hub := hub_of(batch.gateway)) else batch.gateway
        if hub and not is_group(gateway):
            raise InputError(f"a hub cannot report for gateway {gateway[:80]!r}")
        listed_in = self._site.due(report.window).listed_in
        route = self._routes[listed_in].get(gateway) if listed_in in self._routes else None
        if route and route.facts.digest == report.roster:
            return route
        lists = listed_in, self._site.newest.number
        key = batch.gateway, report.gateway, report.site, report.roster, *lists
        if isinstance(found := self._pursued.get(key), InputError):
            raise found.with_traceback(None)
        try:
            return found or self._route(batch, report)
        except Unavailable:
            if key not in self._loading:
                self._loading.add(key)
                self._background.attempt(self._pursue(key, replace(batch, reports=[]), report))
            raise

    def _of_group(self, batch: Batch, report: Report) -> Route:
        """A hub has the readings, so it makes a report again that is not for its window's list."""
        route = self._under(self._site.due(report.window)).get(report.gateway)
        if route and route.facts.digest == report.roster:
            return route
        if batch.plan < self.schedule_to_know():
            raise Unavailable("the hub has yet to take up the sensor list of the report's window")
        raise RuledOut("the report was made for another list of sensors than its window's")

    async def _pursue(self, key: object, batch: Batch, report: Report) -> None:
        until_s = monotonic_s() + PURSUIT_S
        while key not in self._pursued and monotonic_s() < until_s:
            try:
                self._pursued[key] = self._route(batch, report)
            except InputError as error:
                self._pursued[key] = error.with_traceback(None)
            except (VicinalError, OSError):
                await self._loaded.wait(RETRY_S)
        self._loading.discard(key)

    def _route(self, batch: Batch, report: Report) -> Route:
        if hub_of(batch.gateway):
            return self._of_group(batch, report)
        route = self.listed(report.window)(batch.gateway)
        if route and route.facts.digest == report.roster:
            return route
        due = self._site.due(report.window)
        check_origin(report, RosterFacts(batch.gateway, report.roster, b"", due.site))
        roster, listed = self.made_under(report), self._list_of(due)
        each = [listed.districts_of(sensor) for sensor in roster.sensors]
        districts = set[str]().union(*each)
        owners = tuple(cell.id for cell in listed.cells if not districts.isdisjoint(cell.districts))
        if not owners:
            raise RuledOut(f"gateway {batch.gateway!r} had no sensors in that window")
        return Route(RosterFacts.of(roster, due.site), owners, all(each))

    def listed(self, window: int) -> Callable[[str], Route | None]:
        """Gives a gateway's route under the window's own list. Both may raise `Unavailable`."""
        return self._under(self._site.due(window)).get

    def has_given_up(self, number: int, made_s: float) -> bool:
        """Whether a later change has taken this one's number, or `--accept-loss` came after it."""
        chain = self._site.configurations
        if not (number > 1 and made_s > 0):
            return False
        if number <= len(chain):
            return chain[number - 1].made_s > made_s
        return any(each.written_off and each.made_s > made_s for each in chain)

    def plan_to_know(self) -> int:
        """A gateway that knows this plan has neither an `assignment` nor `trouble`."""
        return max(self._site.listing.number, self._site.epochs.newest)

    def schedule_to_know(self) -> int:
        if self._changes[0] != len(self._site.configurations):
            self._changes = len(self._site.configurations), Changes.of(self._site)
        return self._changes[1].number

    def is_stale(self, batch: Batch, window: int) -> bool:
        """Whether its gateway lacks terms that apply to the window, and would mend its report by them."""
        if batch.format < MENDING_FORMAT or batch.schedule is None:
            return False
        known, timing = max(batch.schedule, 1), self._site.settings.timing
        if known >= self.schedule_to_know():
            return False
        # Once an edit applies, a new mean's stamp can be that of an old one, up to an hour before it.
        reach = max(window, timing.window_at(min(timing.close_s(window) + HOUR_S, self._now_s())))
        if not any(
            each.first_window <= reach and max(each.number, each.moved_by) > known
            for each in reversed(self._changes[1].configurations)
        ):
            return False
        if hub_of(batch.gateway):
            return True
        # One that has long had no sensors is given no schedule, and must not wait for one.
        with suppress(Unavailable):
            is_read = self._has_rosters(self._recent_changes(self._now_s()).general)
            return not is_read or self._last_roster(batch.gateway) is not None
        return True

    def lacks_schedule(self, batch: Batch) -> bool:
        return batch.schedule is not None and batch.schedule < self.schedule_to_know()

    def may_assign(self, batch: Batch, window: int, cells: Sequence[str]) -> bool:
        """Whether `assignment` could have one for any gateway of this standing that these cells have then."""
        site = self._site
        return 0 < batch.plan < self.plan_to_know() and (
            site.due(window).listed_in != site.listing.number or batch.plan < site.last_to_concern(cells)
        )

    def assignment(self, batch: Batch, now_s: float = FOREVER) -> Assignment | None:
        """The newest sensors, kinds and nodes, for a gateway that lacks them and can read them."""
        site, listing = self._site, self._site.listing
        if not 0 < batch.plan < self.plan_to_know():
            return None
        with suppress(Unavailable, Damaged, OSError):
            gateways = self._under(listing).gateways
            if (cells := gateways.cells.get(batch.gateway)) and batch.plan >= site.last_to_concern(cells):
                return None  # Only other cells have moved, so its roster need not be read.
            route = gateways.get(batch.gateway) or self._retired(batch.gateway)
            number = site.last_to_concern(route.owners) if route else 0
            if route and batch.plan < number and route.roster.format() <= batch.format:
                nodes = site.links_for(
                    batch.gateway, site.epochs.relinked(route.replicas, route.owners), now_s
                )
                links = tuple((link.name, link.host, link.port) for link in links_to(nodes, site.settings))
                kinds = site.shared.kinds if batch.format > 1 else None
                return Assignment(number, listing.first_window, route.roster, links, kinds=kinds)
        return None

    def holders_apart(self, node: str) -> dict[str, tuple[str, ...]]:
        """By gateway: the replicas of those cells that are not on this node, and that have or had it."""
        site = self._site
        if self._holders[0] != len(site.configurations):
            oldest = site.due(
                site.settings.timing.window_at(self._now_s() - site.longest_lateness_days * DAY_S)
            )
            lists = {each.listed_in: each for each in site.configurations[oldest.number - 1 :]}.values()
            # Lists share the gateways of each cell that they leave unchanged.
            cells = {(cell.id, id(cell.gateways)): cell for each in lists for cell in each.cells}.values()
            groups = ((cell.gateways, site.cell(cell.id).replicas) for cell in cells)
            self._holders = (
                len(site.configurations),
                by_gateway(each for each in groups if node not in each[1]),
            )
        return self._holders[1]

    def _retired(self, gateway: str) -> ListedGateway | None:
        """A gateway that has lost its sensors may have late data still, so it must learn of new nodes."""
        roster, first = self._last_roster(gateway), self._site.listing.cells[0]
        return ListedGateway(roster, first.replicas, (first.id,)) if roster else None

    def _last_roster(self, gateway: str) -> Roster | None:
        """Its newest in the lists whose files are held open."""
        held = {self._site.configurations[number - 1].sensor_file.stored for (number,) in self._held_open}
        lists = (each for each in reversed(self._recent[1].of(gateway)) if each.sensor_file.stored in held)
        return next(filter(None, (_opened(each).roster(gateway) for each in lists)), None)

    def _recent_changes(self, now_s: float) -> GatewayHistories:
        """Call it after `schedule_to_know`."""
        site = self._site
        if self._recent[0] != (key := (self._changes[0], site.timing.window_at(now_s))):
            wanted = self._changes[1].within_lateness(site, now_s)
            self._recent = key, GatewayHistories(wanted, partial(limits_of, site))
        return self._recent[1]

    def schedule(self, batch: Batch, now_s: float) -> Schedule | None:
        """The gateway's terms, if it has older ones and the lists that they need have been read."""
        site, number = self._site, self.schedule_to_know()
        if batch.schedule is None or batch.schedule >= number or batch.plan > site.newest.number:
            return None
        if not self._has_rosters((recent := self._recent_changes(now_s)).general):
            return None
        wanted = recent.of(batch.gateway)
        with suppress(Unavailable):
            return schedule_of(
                site, number, wanted, lambda each: _opened(each).roster(batch.gateway), batch.format
            )
        return None

    def _has_rosters(self, configurations: list[Configuration]) -> bool:
        """If not, it begins to read the lists that it lacks, one after another."""
        lists = {(each.listed_in,): each for each in configurations}
        for key in self._held_open.keys() - lists.keys():
            del self._held_open[key]
        for key, listed in lists.items():
            if key not in self._held_open:
                if listed.listed_in not in self._routes:
                    then = partial(self._has_rosters, configurations)
                    self._load(self._held_open, key, listed.sensor_file.open, then)
                    return False
                self._held_open[key] = self._routes[listed.listed_in].held_open
        return True

    def trouble(self, batch: Batch) -> str:
        """Says so if the gateway's release is too old for its newest sensors, and so is never sent them."""
        if batch.format < FORMAT and 0 < batch.plan < self._site.newest.number:
            with suppress(Unavailable):
                roster = self._under(self._site.listing).roster(batch.gateway)
                if roster and roster.format() > batch.format:
                    return "upgrade this gateway: its release cannot take its new kinds of sensor or reading"
        return ""

    def _under(self, configuration: Configuration) -> ListRoutes:
        if (routes := self._routes.get(configuration.listed_in)) is None:
            self.prepare(configuration)
            raise Unavailable(f"this node is loading the sensors of plan {configuration.listed_in}")
        return routes

    def prepare(self, configuration: Configuration) -> None:
        if configuration.listed_in not in self._routes:
            listed = self._list_of(configuration)
            self._load(self._routes, listed.number, partial(ListRoutes, listed))

    def made_under(self, report: Report) -> Roster:
        for routes in self._routes.values():
            if (roster := routes.roster(report.gateway)) and roster.digest() == report.roster:
                return roster
        key = (report.gateway, report.roster, self._site.newest.number)
        if key not in self._searched:
            self._load(self._searched, key, partial(self._rosters.search, *key[:2], report.window))
            raise Unavailable("this node is looking for the report's list of sensors")
        if roster := self._searched[key]:
            return roster
        raise RuledOut(
            "the report was made for another list of sensors: update the gateway's file, "
            "or after a lost change run `vicinal apply --accept-loss`"
        )

    def _list_of(self, configuration: Configuration) -> Configuration:
        return self._site.configurations[configuration.listed_in - 1]

    def _forget_past_lists(self) -> None:
        live = self._site.due(self._site.settings.timing.window_at(self._now_s() - LIVE_S) - 1).listed_in
        for number in [number for number in self._routes if number < live][:-PAST_LISTS_KEPT]:
            del self._routes[number]

    def _load(
        self,
        cache: MutableMapping[K, V],
        key: K,
        read: Callable[[], V],
        then: Callable[[], object] = lambda: None,
    ) -> None:
        async def load() -> None:
            try:
                cache[key] = await asyncio.to_thread(read)
                self._forget_past_lists()
                self._loaded.fire()
                then()
            except (OSError, VicinalError) as error:
                log.error("cannot read a sensor list: %s", error)
                await asyncio.sleep(RETRY_S)
            finally:
                self._loading.discard(key)

        if key not in self._loading:
            self._loading.add(key)
            self._background.attempt(load())
