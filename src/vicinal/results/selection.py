"""Which rows a reader wants."""

from functools import lru_cache

import msgspec

from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT
from vicinal.core.errors import InputError
from vicinal.core.quantities.channels import leq_channel
from vicinal.core.quantities.kinds import Kinds
from vicinal.results.block import View
from vicinal.results.extremes import EXTREMES
from vicinal.results.table import PLAIN, STATS

HISTORY_STATS = (*STATS, *EXTREMES)
Box = tuple[float, float, float, float]
"""West, south, east, north. A box whose west is past its east crosses the 180th meridian."""


class Selection(msgspec.Struct, array_like=True, frozen=True, cache_hash=True):
    """Which rows of a sensor or district, in which view, and at what confidence."""

    confidence: float = CONFIDENCE_DEFAULT
    kinds: tuple[str, ...] = ()
    """None of them chooses all."""
    stats: tuple[str, ...] = PLAIN
    view: View = View.READ
    likely: bool = False
    """Whether rows also have the likely range."""

    def channels(self, table: Kinds) -> list[int]:
        return _channels(self.kinds, self.stats, table)

    @property
    def extremes(self) -> list[str]:
        return [stat for stat in self.stats if stat in EXTREMES]

    def of_windows(self) -> "Selection":
        """With each of the `extremes` replaced by the statistic that it is taken of."""
        stats = {EXTREMES[stat][0] if stat in EXTREMES else stat for stat in self.stats}
        return msgspec.structs.replace(self, stats=tuple(stat for stat in STATS if stat in stats))

    def check_step(self, step: str) -> None:
        if self.extremes and step in ("window", "hour"):
            raise InputError(
                f"{self.extremes[0]} is taken of a period's hours; use a step of day, month or year"
            )


@lru_cache(maxsize=256)
def _channels(kinds: tuple[str, ...], stats: tuple[str, ...], table: Kinds) -> list[int]:
    specs = [spec for spec in table if spec.name in kinds or not kinds]
    plain = [spec.code for spec in specs if set(PLAIN) & set(stats)]
    return plain + [leq_channel(spec.code) for spec in specs if spec.has_leq and "leq" in stats]
