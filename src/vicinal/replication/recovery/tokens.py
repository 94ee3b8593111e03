"""The token of a clean stop, by which a replica trusts its own disk again while one of its peers is down.

A stopping replica gets a random token from a peer. If at its next start that peer still holds the token, the
replica has not been trusted with a closed window since, on this disk or any other. So the disk has all its
votes on those windows. `verification/model/stop.pml` checks these rules:

1. The replica first stops storing, voting and serving, and its writes end.
2. One peer issues the token, and keeps it only in memory.
3. The token is saved with a digest of the store, which must match at the start.
4. It covers only closed windows that the replica was trusted with. Any disk may vote on later ones.
5. Using it spends it, and so does catching up from its holder.
6. Using it is not catching up: on another disk it may have acknowledged a report that this one lacks.

A token also lapses if the site's time is stepped, or either of the two loses its seat. While both keep
theirs, every catch-up of the one includes the other, whatever becomes of the third. `moves.pml` checks that.
"""

import hashlib
from contextlib import suppress
from random import Random

import msgspec

from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.replication.clock import AgreedClock
from vicinal.replication.durable_state import DurableState
from vicinal.replication.interfaces import ReplicaConfig, StopToken
from vicinal.replication.messages import AskToken, Issued, Redeem, Redeemed
from vicinal.replication.peers import Peers
from vicinal.replication.recovery.voting_floor import VotingFloor
from vicinal.replication.store import FOREVER
from vicinal.replication.trust import Windows

SECRET_BYTES = 16
ASK_S = 1.0


class StopTokens:
    """A replica's own token, and those that it holds for its peers."""

    def __init__(
        self,
        config: ReplicaConfig,
        clock: AgreedClock,
        state: DurableState,
        peers: Peers,
        voting: VotingFloor,
        random: Random,
    ) -> None:
        self._config, self._clock, self._state = config, clock, state
        self._peers, self._voting, self._random = peers, voting, random
        self._redeemed_at = ""
        self._own: StopToken | None = None
        self._held: dict[str, tuple[bytes, int]] = {}
        """By peer: its secret, and the number of the newest time entry when that was issued."""

    async def load(self, token: StopToken | None) -> None:
        """Call it before the replica first writes."""
        if token and token.digest == await self._digest() and token.holder in self._config.peers:
            self._own = token

    async def redeem(self, peer: str) -> None:
        """Call it before catching up from the peer, and never twice at once."""
        if (token := self._own) and token.holder == peer:
            answer = await self._peers.ask(peer, Redeem(self._config.node, token.secret), Redeemed)
            if answer.valid and self._own:
                self._redeemed_at = peer
                self._voting.regain(token.windows)
            self._own = None

    async def stop(self) -> StopToken | None:
        """Ends this boot's part in the cell. Returns the token to save, if a peer has issued one."""
        config, now_s = self._config, self._clock.vouched_s(monotonic_s())
        present = 0 if now_s is None else config.timing.window_at(now_s)
        windows = self._voting.trusted.between(0, present if present < config.end_window else FOREVER)
        self._voting.stop()
        await self._state.seal()
        heard = self._peers.heard()
        for peer in sorted(config.peers, key=lambda peer: peer not in heard):
            with suppress(Unavailable):
                if windows.ranges and not self._state.store.lost:
                    issued = await self._peers.ask(peer, AskToken(config.node), Issued, ASK_S)
                    return StopToken(peer, issued.secret, await self._digest(), windows)
        return None

    def answer(self, request: AskToken | Redeem) -> Issued | Redeemed:
        entry = self._clock.timeline.entry
        if isinstance(request, Redeem):
            return Redeemed(self._held.pop(request.node, None) == (request.secret, entry))
        if self._voting.stopped or request.node not in self._config.peers:
            raise Unavailable(f"{self._config.node} can keep no token for {request.node}")
        self._held[request.node] = (secret := self._random.randbytes(SECRET_BYTES)), entry
        return Issued(secret)

    def spend(self, peer: str) -> None:
        """Call it when the peer begins to catch up. One of level 1 gives no name, and so spends all."""
        self._held = {node: held for node, held in self._held.items() if peer and node != peer}

    def follow_replicas(self) -> None:
        """Its holder's move ends even a token that was used, since it may have been replaced unawares."""
        peers = self._config.peers
        self._held = {node: held for node, held in self._held.items() if node in peers}
        if self._own and self._own.holder not in peers:
            self._own = None
        if self._redeemed_at not in peers:
            self._voting.regain(Windows())

    async def _digest(self) -> bytes:
        state, store = self._state, self._state.store
        votes = sorted((v.window, v.serial, v.promised, v.accepted) for v in await state.read(store.votes()))
        reports = sorted((w, sorted(ids)) for w, ids in (await state.read(store.report_ids())).items())
        return hashlib.sha256(msgspec.msgpack.encode((state.digest(0, FOREVER), votes, reports))).digest()
