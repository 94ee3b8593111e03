"""For each plan and gateway: its roster, and where its reports go."""

import asyncio
import logging
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec

from vicinal.aio import Background
from vicinal.core.errors import Damaged, Unavailable, VicinalError
from vicinal.core.reportcheck import RosterFacts
from vicinal.core.roster import Roster
from vicinal.site.cells import gateway_replicas
from vicinal.site.plan import Plan
from vicinal.site.site import Site

log = logging.getLogger(__name__)
PLANS_KEPT = 4


@dataclass
class Route:
    """One gateway under one plan."""

    facts: RosterFacts
    packed_roster: bytes
    replicas: tuple[str, ...]
    owners: list[str] = field(default_factory=list)
    neighbours: list[str] = field(default_factory=list)
    """Cells that have it in their halo."""

    def roster(self) -> Roster:
        return msgspec.msgpack.decode(self.packed_roster, type=Roster)


def routes_of(plan: Plan) -> dict[str, Route]:
    """Reads its own copy of the sensor list, so that the list does not stay in memory."""
    city = plan.read_city()
    routes = {}
    for at, replicas in enumerate(gateway_replicas(city, plan.cells)):
        roster = city.roster(at)
        routes[roster.gateway] = Route(
            RosterFacts.of(roster, plan.site), msgspec.msgpack.encode(roster), replicas
        )
    for cell in plan.cells:
        for gateway in cell.gateways:
            routes[gateway].owners.append(cell.id)
        for gateway in cell.halo:
            routes[gateway].neighbours.append(cell.id)
    return routes


class Routes:
    """Other plans than the newest at the boot are read in the background. Until then, it is `Unavailable`."""

    def __init__(self, site: Site, background: Background) -> None:
        self._site = site
        self._background = background
        self._routes: dict[int, dict[str, Route]] = {}
        self._digests: dict[int, dict[str, int]] = {}
        self._loading: set[int] = set()
        with suppress(Damaged, OSError):  # The node must run, so that its `Mender` can.
            self._keep(site.plans[-1], routes_of(site.plans[-1]))

    def under(self, plan: Plan, gateway: str) -> Route | None:
        if plan.number not in self._routes:
            self.prepare(plan)
            raise Unavailable(f"this node is loading plan {plan.number}")
        return self._routes[plan.number].get(gateway)

    def made_for(self, gateway: str, digest: int) -> Route | None:
        """Under whichever plan gave the gateway that roster."""
        for plan in reversed(self._site.plans):
            if plan.number not in self._digests or self._digests[plan.number].get(gateway) == digest:
                return self.under(plan, gateway)
        return None

    def prepare(self, plan: Plan) -> None:
        if plan.number not in self._loading:
            self._loading.add(plan.number)
            self._background.spawn(self._load(plan))

    async def _load(self, plan: Plan) -> None:
        try:
            self._keep(plan, await asyncio.to_thread(routes_of, plan))
        except (OSError, VicinalError) as error:
            log.error("cannot load plan %d: %s", plan.number, error)
            await asyncio.sleep(10)
        finally:
            self._loading.discard(plan.number)

    def _keep(self, plan: Plan, routes: dict[str, Route]) -> None:
        self._routes[plan.number] = routes
        self._digests[plan.number] = {gateway: route.facts.digest for gateway, route in routes.items()}
        older = [number for number in self._routes if number < len(self._site.plans) - 1]
        for number in older[: max(0, len(older) - PLANS_KEPT + 2)]:
            del self._routes[number]
