"""Levels, by which two releases run side by side in one site.

A level is one set of stored formats, messages between nodes, and rules for what is computed on reading. The
chain records the site's level, which only rises. A release speaks its own level and those before. It reads
and answers all, but writes, sends and derives only at the site's, so a node can go back until that rises.

- What is written or sent goes by `Site.level`, which can rise at any moment.
- What is built into a block, or derived from one, goes by the block's `CellConfiguration.level`.
- What a gateway stores goes by `GatewayCore.level`, its folder's, which follows the site's.
- A point is stored nowhere and has no version, so each release gives it the best bounds that it can.
"""

from vicinal import __version__
from vicinal.core.errors import InputError, TooNew

FIRST = 1
"""Also the level of a site that a release before 0.4.0 made."""
NEWEST = 5
"""New sites start at it."""
SPOKEN = tuple(range(FIRST, NEWEST + 1))


def require(level: int, needed: int, feature: str) -> None:
    """Refuses a feature to a site that is below the level which brought it."""
    if level < needed:
        raise InputError(
            f"{feature} needs level {needed}, and the site is at level {level}; "
            "upgrade every node, and run `vicinal upgrade --finish`"
        )


def check_known(level: int, what: str = "the site") -> None:
    if level > NEWEST:
        raise TooNew(
            f"{what} is at level {level}, but Vicinal {__version__} speaks only up to {NEWEST}; "
            "there is no going back from a finished upgrade, so install the newer release"
        )


def warnings(level: int) -> list[str]:
    """What `status` says of a site at this level."""
    unfinished = (
        f"the site is at level {level}, and so lacks what is new in Vicinal {__version__}; "
        "once every node has that release, run `vicinal upgrade SITE --finish`"
    )
    return [unfinished] if level < NEWEST else []
