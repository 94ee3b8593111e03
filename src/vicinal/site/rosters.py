"""What a site's sensor lists say of single gateways."""

from functools import lru_cache
from typing import NamedTuple

from vicinal.core.sensors.roster import Roster
from vicinal.site.cells import by_gateway, replicas_for
from vicinal.site.list_history import GatewayHistories
from vicinal.site.plan import Configuration
from vicinal.site.site import Site

ROSTERS_KEPT = 4096


class ListedGateway(NamedTuple):
    roster: Roster
    replicas: tuple[str, ...]
    owners: tuple[str, ...]
    """The cells that have its sensors."""


class ListedGateways:
    """The gateways of one configuration."""

    def __init__(self, listed: Configuration) -> None:
        self._listed, self._by_id = listed, {cell.id: cell for cell in listed.cells}
        self.cells = by_gateway((cell.gateways, (cell.id,)) for cell in listed.cells)

    def get(self, gateway: str) -> ListedGateway | None:
        sensors = self._listed.sensors
        if (roster := sensors.roster(gateway)) is None:
            return None
        owners = self.cells[gateway]
        sizes = sensors.district_sizes([gateway] if len(owners) > 1 else [])
        shares = [
            (cell, sum(size for district, size in sizes.items() if district in cell.districts))
            for cell in map(self._by_id.__getitem__, owners)
        ]
        return ListedGateway(roster, replicas_for(gateway, shares), owners)


class Rosters:
    """Searches a site's sensor lists. That may read files, so keep it off an event loop."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._roster = lru_cache(ROSTERS_KEPT)(self._read)
        self._histories = 0, GatewayHistories([])
        """With the length of the chain that they were found in."""

    def search(self, gateway: str, digest: int, window: int) -> Roster | None:
        """The gateway's roster with this digest. It tries the window's list, then older ones, then newer."""
        chain = self._site.configurations
        if self._histories[0] != len(chain):
            self._histories = len(chain), GatewayHistories(chain)
        lists = self._histories[1].of(gateway)
        due = sum(each.first_window <= window for each in lists)
        for configuration in [*reversed(lists[:due]), *lists[due:]]:
            if (roster := self._roster(configuration, gateway)) and roster.digest() == digest:
                return roster
        return None

    def _read(self, configuration: Configuration, gateway: str) -> Roster | None:
        return configuration.sensors.roster(gateway)
