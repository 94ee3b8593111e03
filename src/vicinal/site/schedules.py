"""Works out a gateway's `Schedule` from the site's chain of configurations."""

from bisect import bisect_left
from collections.abc import Callable
from operator import attrgetter
from typing import NamedTuple

import msgspec

from vicinal.core.quantities.kinds import Kinds
from vicinal.core.reports.report import ChainProof
from vicinal.core.sensors.roster import Roster
from vicinal.core.sensors.schedule import Schedule, Term
from vicinal.core.timing import DAY_S
from vicinal.site.plan import Configuration
from vicinal.site.site import Site

ROSTERS_BYTES_MAX = 2 << 20
"""Past this, the oldest terms are left out. The nodes translate reports that are made under a later one."""


class Changes(NamedTuple):
    """The configurations that change what gateways go by. It is the same on all nodes with one chain."""

    number: int
    """The newest that added, moved or superseded any, or that calibrates.

    Gateways keep it, so nodes that have all lost an edit on which results depend can tell the operator.
    """
    configurations: list[Configuration]

    @classmethod
    def of(cls, site: Site) -> "Changes":
        number, kept, calibrations = 0, list[Configuration](), None
        for each in site.configurations:
            at = bisect_left(kept, each.first_window, key=attrgetter("first_window"))
            added = [each] if not at or _read_by_gateways(kept[at - 1]) != _read_by_gateways(each) else []
            if list(map(_dated, added)) != list(map(_dated, kept[at:])):
                number, kept[at:] = max(number, each.number, each.moved_by), added
            if calibrations is not (calibrations := each.parts.get("corrections")):
                number = max(number, each.number)
        return cls(number, kept)

    def within_lateness(self, site: Site, now_s: float) -> list[Configuration]:
        """The configurations whose windows may still get readings, now or under a scheduled lateness."""
        chain, window_at = self.configurations, site.settings.timing.window_at

        def since(window: int) -> list[Configuration]:
            return chain[max(sum(each.first_window <= window for each in chain) - 1, 0) :]

        days = max(site.shared_settings(each).lateness_days for each in since(window_at(now_s)))
        return since(window_at(now_s - days * DAY_S))


def limits_of(site: Site, configuration: Configuration) -> tuple[Kinds, int]:
    """The shared settings that a term has."""
    settings = site.shared_settings(configuration)
    return settings.kinds, settings.lateness_days


def _read_by_gateways(configuration: Configuration) -> tuple[object, ...]:
    """The first signed settings always count as a change, since nodes may differ on what came before."""
    signed = configuration.signed_settings
    return configuration.listed_in, signed and (signed.kinds, signed.lateness_days)


def _dated(configuration: Configuration) -> tuple[object, ...]:
    return configuration.first_window, _read_by_gateways(configuration)


def schedule_of(
    site: Site,
    number: int,
    configurations: list[Configuration],
    roster_in: Callable[[Configuration], Roster | None],
    gateway_format: int,
) -> Schedule | None:
    """While a gateway has no sensors it keeps its last ones, which count if they have moved to another."""
    terms: list[Term] = []
    roster, last = None, None
    for each in configurations:
        roster, settings = roster_in(each) or roster, site.shared_settings(each)
        if roster and last != (last := (roster, settings.kinds, settings.lateness_days)):
            terms.append(Term(each.first_window, roster, settings.kinds, settings.lateness_days))
    if terms and terms[-1].roster.format() > gateway_format:
        return None
    terms = [term for term in terms if term.roster.format() <= gateway_format]
    while (
        len(terms) > 2 and sum(len(msgspec.msgpack.encode(term.roster)) for term in terms) > ROSTERS_BYTES_MAX
    ):
        del terms[0]
    return Schedule(number, tuple(terms)) if terms else None


def chain_proof(site: Site) -> ChainProof:
    """What gateways are to keep of the chain."""
    chain = site.configurations
    signed = next((each for each in reversed(chain) if each.proof), chain[0])
    return ChainProof(len(chain), signed.number, signed.proof)
