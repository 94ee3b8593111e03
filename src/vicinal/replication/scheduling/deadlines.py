"""A live window's deadlines, in seconds after its close. They are counted back from the promised 15 s.

A wait may end sooner, but none may end after its deadline, unless a break kept the gateways away until then.
"""

from typing import NamedTuple

from vicinal.core.reports.hedging import HEDGE_S_MAX
from vicinal.core.timing import DEADLINE_S

READ_S = 0.3
TURN_S_MIN, TURN_PATIENCES = 0.9, 0.5
"""A replica's turn at publishing. A large site's are longer, since a build in an outage takes up to 2 s."""
LAST_TURN_S_MAX = 1.5
"""A late block goes without estimates, so even a large site's last turns need no more."""
ESTIMATES_S = 1.5
SEARCH_S = 0.5
"""For the last search for reports. A node that cannot finish it in this is behind."""

PROPOSE_BY_S = DEADLINE_S - 1.0
"""No window waits longer for the last few gateways after a break, or for the windows before it."""
ESTIMATES_BY_S = DEADLINE_S - 2 * LAST_TURN_S_MAX
"""A block that would be built later goes without estimates."""
GATHER_BY_S = ESTIMATES_BY_S - ESTIMATES_S
"""The wait for reports ends, if the block is to have estimates."""
HUBS_BY_S = GATHER_BY_S - SEARCH_S
"""The wait for a hub's watermark ends."""


class Turns(NamedTuple):
    """When a cell's three replicas publish a window that those ahead of them have not."""

    usual_s: float
    last_s: float
    """The length of each of the last three turns, which end just before the promised time."""

    @classmethod
    def of(cls, patience_s: float) -> "Turns":
        """`patience_s` rises with the site's size."""
        usual_s = max(TURN_S_MIN, min(TURN_PATIENCES * patience_s, HEDGE_S_MAX))
        return cls(usual_s, min(usual_s, LAST_TURN_S_MAX))

    @property
    def last_from_s(self) -> float:
        """From then on, a peer that says it is seeing to the window gets no more time for that."""
        return DEADLINE_S - READ_S - 3 * self.last_s

    def comes_s(self, rank: int, begun_s: float, ready_s: float) -> float:
        """When a replica with `rank` peers ahead of it publishes the window itself.

        It learned of the close at `begun_s`, and last left the window to them at `ready_s`. Even after a
        break each peer has a turn, or all would propose at once and outbid each other.
        """
        latest_s = max(self.last_from_s + rank * self.last_s, begun_s + rank * TURN_S_MIN)
        return min(ready_s + rank * self.usual_s, latest_s)
