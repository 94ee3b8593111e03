"""The protocol with one rule taken out. The simulation must catch each."""

from unittest.mock import patch

from vicinal.core.errors import Unavailable
from vicinal.replication import acceptor
from vicinal.replication.durable_state import DurableState, Waiting
from vicinal.replication.messages import Decided, Done, Prepare, Promise, Share
from vicinal.replication.pack import unpacked
from vicinal.replication.permissions import VOTE, ReplicaPermissions
from vicinal.replication.proposer import Proposer
from vicinal.replication.recovery import anti_entropy
from vicinal.replication.recovery.anti_entropy import AntiEntropy
from vicinal.replication.replica import Replica
from vicinal.replication.scheduling.backfill import Backfill
from vicinal.replication.store import NO_BALLOT, Value

MUTANTS = {}


def mutant(name, owner, attribute):
    """Replaces `owner.attribute` with the decorated function, which takes the original first."""

    def register(function):
        original = getattr(owner, attribute)
        MUTANTS[name] = lambda: patch.object(owner, attribute, lambda *given: function(original, *given))
        return function

    return register


@mutant("1: a report is sent before it is synced", Replica, "_replicate")
async def _send_report_first(original, self, packs):
    share = Share.of(packs, self.services.level())
    await self.peers.ask_any(share)
    await self._store(share.packs(), share.via)


@mutant("1: a vote is asked for before our own is synced", Proposer, "_majority")
async def _send_vote_first(original, self, request):
    theirs = await self._peers.ask_any(request, lambda reply: isinstance(reply, Promise | Done | Decided))
    if not isinstance(theirs, Promise | Done):
        return [theirs]
    return [theirs, await self._state.vote(request)]


@mutant("2: no prepare phase", Proposer, "_majority")
async def _skip_prepare(original, self, request):
    return [Promise(NO_BALLOT, None)] if isinstance(request, Prepare) else await original(self, request)


@mutant("2: an accepted value is not adopted", acceptor, "value_to_propose")
def _keep_own_value(original, promises, own):
    return own


@mutant("3: an adopted value is committed with no accept phase", Proposer, "_majority")
async def _skip_accept(original, self, request):
    replies = await original(self, request)
    if isinstance(request, Prepare) and all(isinstance(reply, Promise) for reply in replies):
        found = acceptor.value_to_propose(replies, None)
        return [Decided(found)] if found else replies
    return replies


@mutant("4: a block forgets the reports of the one before", Proposer, "_try")
async def _forget_previous(original, self, value, due):
    return await original(self, Value(value.window, value.serial, value.used[-8:], b"", value.detail), due)


@mutant("5: a repeated report is acknowledged from one copy", Replica, "_replicate")
async def _trust_repeat(original, self, packs):
    if not all(self.state.store.platter.holds(report) for report in unpacked(packs)):
        await original(self, packs)


@mutant("6: stored reports and gaps start no proposal", Backfill, "_due")
def _no_late_work(original, self, first, end):
    return []


@mutant("7: a commit blesses whatever was accepted", DurableState, "chosen")
async def _ignore_ballot(original, self, commit):
    return self._vote(commit.window, commit.serial).value


@mutant("7: votes and reports are dropped before the commit is synced", DurableState, "commit")
async def _drop_first(original, self, values):
    for value in values:
        await self.settle(value)
    await original(self, values)


@mutant("8: a read asks no peer", Replica, "confirm")
async def _read_alone(original, self, claims):
    return list(map(self.holds, claims))


@mutant("9: a restart does not wait to catch up", AntiEntropy, "_catch_up")
async def _no_catch_up(original, self, peer):
    pass


@mutant("9: one peer is enough to catch up from", AntiEntropy, "_catch_up")
async def _one_peer(original, self, peer):
    await original(self, peer)
    self._voting.catch_up()


@mutant("9: votes are not caught up on", DurableState, "adopt")
async def _no_votes(original, self, vote):
    pass


@mutant("10: a recovering replica does not serve catch-up", Replica, "handle")
async def _serve_nothing(original, self, request):
    if isinstance(request, anti_entropy.AskOpen) and not self.voting.caught_up:
        raise Unavailable("catching up")
    return await original(self, request)


@mutant("11: a window is voted on before it closes", ReplicaPermissions, "refusal")
def _vote_early(original, self, act, window):
    return self.may_have_forgotten_window(window) if act is VOTE else original(self, act, window)


@mutant("2: a ballot that was prepared ahead serves for a second value", Proposer, "_promises")
async def _reuse_ballot(original, self, window, serial):
    used = vars(self).setdefault("used", {})
    if (window, serial) not in used:
        used[window, serial] = await original(self, window, serial)
    return used[window, serial]


@mutant("9: waiting reports are not compared in catching up", Waiting, "digest")
def _same_digest(original, self):
    return 1
