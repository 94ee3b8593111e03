"""Keeps a cell from giving a version to a second value, once all its replicas have lost their disks.

A replica that has lost its disk *claims* the windows before its voting floor, since its old disk may have
voted on them. If all claim some, a value that readers have seen may be on no disk. So the
claimants do not count as caught up until the chain gives those windows a serial floor, as after a rebuild,
and every replica has that. See `vicinal.site.floors`. A seat whose disk was given up is claimed by its heir.

Until then no majority can vote on such a window, so no two replicas ever propose for it under different
floors. `verification/model/floors.pml` checks that.
"""

import asyncio
from contextlib import suppress

from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.core.quorums import floor_claimed
from vicinal.replication.clock import AgreedClock
from vicinal.replication.interfaces import NodeServices, ReplicaConfig
from vicinal.replication.messages import Heartbeat, Hello
from vicinal.replication.peers import Peers
from vicinal.replication.recovery.loss import LossFinder
from vicinal.replication.recovery.voting_floor import GATEWAY_WAIT_S, MARGIN_S, VotingFloor
from vicinal.replication.store import FOREVER

POLL_S = 0.25
ASK_S = GATEWAY_WAIT_S
"""A peer that restarts makes no claim sooner than this, so none overtakes its earlier answer."""


class FloorClaim:
    def __init__(
        self,
        config: ReplicaConfig,
        services: NodeServices,
        clock: AgreedClock,
        peers: Peers,
        voting: VotingFloor,
        losses: LossFinder,
    ) -> None:
        self._config, self._services, self._clock = config, services, clock
        self._peers, self._voting, self._losses = peers, voting, losses
        self._own = FOREVER

    def begin(self) -> None:
        """Call it once the disk is loaded. A lone replica has no peer to catch up from, but waits too."""
        is_alone = not self._config.peers and self._losses.started_blank and self._services.raises_floors()
        if is_alone and self._has_lost() is not False:
            self._voting.first = FOREVER

    def own(self) -> int:
        """The end of the windows that it claims: zero if it has lost none, `FOREVER` until it can tell."""
        if self._losses.blank_s is None or not self._services.raises_floors():
            return 0
        if self._own == FOREVER and (lost := self._has_lost()) is not None:
            self._own = self._pin_floor() if lost else 0
        return self._own

    async def until_met(self) -> None:
        """Returns once the replica, which has copied all that its peers have, may count as caught up."""
        self._voting.has_copied = True
        while own := self.own():
            with suppress(Unavailable, TimeoutError):
                if await self._is_met(own):
                    break
            await asyncio.sleep(POLL_S)
        await self._losses.become_whole()

    async def _is_met(self, own: int) -> bool:
        """The peers are asked afresh, since one may have lost its disk just before it was copied from."""
        config, floored = self._config, self._services.rebuilt_before()
        hello = Hello(config.node, config.process)
        async with asyncio.timeout(ASK_S):
            said = [await self._peers.ask(peer, hello, Heartbeat) for peer in config.donors[1]]
        claims = [own, *(each.lost_before for each in said), *[FOREVER] * (len(config.peers) - len(said))]
        return floor_claimed(claims) <= floored and all(each.rebuilt_before >= floored for each in said)

    def _has_lost(self) -> bool | None:
        """Whether the cell had run before this disk was empty or restored. None until that is known."""
        config = self._config
        if config.node in config.heirs:
            return self._inherits_loss()
        if (restored_s := self._services.restored_s()) is None:
            return None
        if restored_s > config.timing.start_s(config.first_window):
            return not config.reassigned or config.end_window < FOREVER
        if config.reassigned:  # Its new replicas begin with nothing, and have lost nothing.
            return False
        return self._losses.follows_history()

    def _inherits_loss(self) -> bool | None:
        """An heir has lost nothing itself, but cannot vouch for a cell whose other replicas all claim."""
        heard = self._peers.heard()
        if self._config.predecessor or not all(each.lost_before for each in heard.values()):
            return False
        return True if heard.keys() >= set(self._config.donors[1]) else None

    def _pin_floor(self) -> int:
        """A voting floor that a wrong clock has put in the future is yet to come down."""
        timing, voting = self._config.timing, self._voting
        if (now_s := self._clock.vouched_s(monotonic_s())) is None:
            return FOREVER
        if not self._config.peers:
            return timing.window_at(now_s)
        if voting.first > timing.window_at(now_s + 2 * MARGIN_S):
            return FOREVER
        voting.pinned = True
        return voting.first
