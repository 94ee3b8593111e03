"""Keeps `apply` from reporting no change while the nodes may yet finish one that was interrupted."""

import asyncio

from vicinal.admin import confirmation
from vicinal.admin.client import AdminClient
from vicinal.admin.exchange import DECISION_S, Overtaken, Say
from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.replication.reconfiguration.messages import NO_VOTE, AcceptorState, AskAcceptor
from vicinal.replication.store import FOREVER

POLL_S = 0.5


async def await_outcome(client: AdminClient, names: list[str], say: Say) -> None:
    """Returns once no earlier proposal can be made any more. `Overtaken` if one has been made."""
    site, deadline_s = client.site, monotonic_s() + DECISION_S
    states: dict[str, AcceptorState] = await client.call_all(AskAcceptor(True), names)
    if _is_undecided(states):
        say("But the nodes are still deciding a change that was interrupted. Waiting for that.")
    while _is_undecided(states):
        if monotonic_s() > deadline_s:
            raise Unavailable(
                "an interrupted change is still undecided; see `vicinal status`, and run this command again"
            )
        await asyncio.sleep(POLL_S)
        states |= await client.call_all(AskAcceptor(True), names)
    if any(each.attempt[0] > site.newest.number for each in states.values()):
        raise Overtaken("an interrupted change has been made meanwhile; run this command again")
    # A majority promise before any registrar accepts. The folder's note covers a promise lost with its disk.
    offered = any(each.vote != NO_VOTE for each in _newest(states)) or confirmation.is_offered(site)
    if offered and (absent := sorted(set(site.registrars) - states.keys())):
        raise Unavailable(
            f"{' or '.join(absent)} may hold a change that was interrupted, and finish it on its return; "
            "start or replace that node, and run this command again"
        )


def _newest(states: dict[str, AcceptorState]) -> list[AcceptorState]:
    """The acceptors' states for the open attempt. Any earlier attempt is decided."""
    attempt = max((each.attempt for each in states.values()), default=None)
    return [each for each in states.values() if each.attempt == attempt]


def _is_undecided(states: dict[str, AcceptorState]) -> bool:
    return any(each.vote.value or each.fence < FOREVER for each in _newest(states))
