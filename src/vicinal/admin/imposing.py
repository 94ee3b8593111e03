"""Deciding a change on the operator's word alone, where lost nodes have taken the registrars' quorum.

Every other node must answer, since any of them may have a configuration that only the lost ones decided.
"""

from collections.abc import Awaitable, Callable, Collection

from vicinal.admin import confirmation
from vicinal.admin.client import AdminClient
from vicinal.admin.exchange import Overtaken, Say, catch_up, propose
from vicinal.core.errors import Unavailable
from vicinal.core.quorums import Quorum
from vicinal.replication.reconfiguration.messages import AcceptorState, AskAcceptor
from vicinal.site.plan import Configuration, checked_header, write_packed
from vicinal.site.rebuilding import command_to_give_up
from vicinal.site.site import Site
from vicinal.site.soundness import check_usable


def lacks_quorum(site: Site, lost: Collection[str]) -> bool:
    return not Quorum.of_registrars(site.registrars).is_met_by(set(site.registrars).difference(lost))


def require_all_others(site: Site, lost: Collection[str], running: Collection[str]) -> None:
    if absent := sorted(site.membership.needed().difference(running, lost, site.newest.pool.lost)):
        raise Unavailable(
            f"too few registrars are left, so every other node must answer, and {' and '.join(absent)} "
            "did not; start each, or name it with --lost too"
        )


async def propose_or_impose(
    client: AdminClient,
    dated: Callable[[], Awaitable[bytes]],
    acceptors: dict[str, AcceptorState],
    lost: Collection[str],
    say: Say,
) -> Configuration:
    """A registrar that has restarted since it last heard the lost ones can never vote again."""
    site, number = client.site, client.site.newest.number
    try:
        return await propose(client, dated, acceptors, say)
    except Unavailable as error:
        absent = set(site.registrars).difference(acceptors)
        if isinstance(error, Overtaken) or not lacks_quorum(site, absent):
            raise
        if not lacks_quorum(site, lost):
            names, command = " and ".join(sorted(absent)), command_to_give_up(site.membership, absent)
            raise Unavailable(f"{error}. If {names} is gone for good, run {command}") from None
    require_all_others(site, lost, running := list(await catch_up(client, say, list(acceptors))))
    if site.newest.number == number and (pending := await accepted(client, running)):
        await impose(client, pending, running)
    if site.newest.number > number:
        raise Overtaken("the change was not made: another came first")
    await impose(client, await dated(), running)
    return site.configurations[number]


async def accepted(client: AdminClient, running: list[str]) -> bytes:
    """The next configuration, if the lost registrars may have seen it chosen."""
    states: dict[str, AcceptorState] = await client.call_all(AskAcceptor(True), running)
    latest = max(states.values(), key=lambda each: (each.attempt, each.vote.accepted), default=None)
    is_open = latest and latest.attempt[0] == client.site.newest.number
    return latest.vote.value.detail if is_open and latest and latest.vote.value else b""


async def impose(client: AdminClient, packed: bytes, running: list[str]) -> None:
    """Once it is in the operator's folder it is decided, and any later command passes it on."""
    site = client.site
    checked_header(packed, site.newest, site.path)
    check_usable(packed, site, site.newest.number)
    site.extend([Configuration.read(write_packed(site.path, packed), site.newest)])
    await catch_up(client, lambda _: None, running)
    confirmation.forget(site.path)  # Every node that is left now has every change.
