"""Keeps `apply` from reporting no change while the nodes may yet finish one that was interrupted."""

import asyncio
from contextlib import suppress

from vicinal.admin import confirmation
from vicinal.admin.client import AdminClient
from vicinal.admin.exchange import DECISION_S, Overtaken, Say
from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.node.messages.cluster import Propose
from vicinal.replication.reconfiguration.messages import NO_VOTE, AcceptorState, AskAcceptor
from vicinal.replication.store import FOREVER

POLL_S = 0.5
CALLING_OFF_LEVEL = 3
"""Nodes below it take no proposal of no change."""
_UNDECIDED = "an interrupted change is still undecided; see `vicinal status`, and run this command again"


async def await_outcome(client: AdminClient, names: list[str], say: Say) -> None:
    """Returns once no earlier proposal can be made any more. `Overtaken` if one has been made."""
    site, deadline_s = client.site, monotonic_s() + DECISION_S
    states: dict[str, AcceptorState] = await client.call_all(AskAcceptor(True), names)
    if _is_undecided(states):
        say("But the nodes are still deciding a change that was interrupted. Waiting for that.")
    while _is_undecided(states):
        if monotonic_s() > deadline_s:
            raise Unavailable(_UNDECIDED)
        await asyncio.sleep(POLL_S)
        states |= await client.call_all(AskAcceptor(True), names)
    _check_unchanged(client, states)
    # A majority promise before any registrar accepts. The folder's note covers a promise lost with its disk.
    offered = any(each.vote != NO_VOTE for each in _newest(states)) or confirmation.is_offered(site)
    if not offered or await _call_off(client, states):
        return
    if absent := sorted(set(site.registrars) - states.keys()):
        raise Unavailable(
            f"{' or '.join(absent)} may hold a change that was interrupted, and finish it on its return; "
            "start or replace that node, and run this command again"
        )
    if site.level >= CALLING_OFF_LEVEL:
        raise Unavailable(_UNDECIDED)


async def _call_off(client: AdminClient, states: dict[str, AcceptorState]) -> bool:
    """Has the registrars that answer decide on no change. Returns whether they could."""
    site = client.site
    for name in [name for name in site.registrars if name in states and site.level >= CALLING_OFF_LEVEL]:
        attempt = _newest(states)[0].attempt
        with suppress(Unavailable):
            await client.call(name, Propose(attempt, b""), DECISION_S)
        _check_unchanged(client, after := await client.call_all(AskAcceptor(False), list(states)))
        if any(each.attempt > max(attempt, (site.newest.number, 0)) for each in after.values()):
            confirmation.withdraw(site)
            return True
    return False


def _check_unchanged(client: AdminClient, states: dict[str, AcceptorState]) -> None:
    if any(each.attempt[0] > client.site.newest.number for each in states.values()):
        raise Overtaken("an interrupted change has been made meanwhile; run this command again")


def _newest(states: dict[str, AcceptorState]) -> list[AcceptorState]:
    """The acceptors' states for the open attempt. Any earlier attempt is decided."""
    attempt = max((each.attempt for each in states.values()), default=None)
    return [each for each in states.values() if each.attempt == attempt]


def _is_undecided(states: dict[str, AcceptorState]) -> bool:
    return any(each.vote.value or each.fence < FOREVER for each in _newest(states))
