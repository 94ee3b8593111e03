"""Finds the roster that a report was made under, among all that a site has ever given its gateway."""

from functools import lru_cache

from vicinal.core.roster import Roster
from vicinal.site.plan import Configuration
from vicinal.site.site import Site

LISTS_KEPT = 2
ROSTERS_KEPT = 4096


class Rosters:
    """Searches a site's sensor lists. That may read files, so keep it off an event loop."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._city = lru_cache(LISTS_KEPT)(Configuration.read_city)
        self._roster = lru_cache(ROSTERS_KEPT)(self._read)

    def search(self, gateway: str, digest: int, window: int) -> Roster | None:
        """The gateway's roster with this digest. It tries the window's list, then older ones, then newer."""
        lists = [each for each in self._site.configurations if each.listed_in == each.number]
        due = sum(each.first_window <= window for each in lists)
        for configuration in [*reversed(lists[:due]), *lists[due:]]:
            if (roster := self._roster(configuration, gateway)) and roster.digest() == digest:
                return roster
        return None

    def _read(self, configuration: Configuration, gateway: str) -> Roster | None:
        city = self._city(configuration)
        return city.roster(city.gateway_index[gateway]) if gateway in city.gateway_index else None
