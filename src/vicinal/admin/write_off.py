"""Records in the chain that lost changes are given up, so that none of their numbers is used again.

Gateways compare changes by number, and keep the highest. So each lost number gets an empty edit,
and one more edit stores the sensor list again, which makes every gateway fetch its terms and its nodes anew.
A gateway that was not heard in time learns of it from `Receipt.forked`.
"""

import msgspec

from vicinal.admin.client import AdminClient
from vicinal.admin.dating import empty_edit
from vicinal.admin.exchange import Say, agreed_now_s, ask_news
from vicinal.admin.imposing import lacks_quorum, propose_or_impose, require_all_others
from vicinal.admin.request import Request
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.quorums import majority
from vicinal.node.messages.cluster import News
from vicinal.replication.reconfiguration.messages import AcceptorState, AskAcceptor
from vicinal.site.plan import Contents, pack_configuration
from vicinal.site.rebuilding import command_to_give_up
from vicinal.site.site import Site

LEVEL = 3
"""From it on the edits say what they are for, so that a second run finishes what a killed one began."""
CHANGES_MAX = 10_000


def last_lost(site: Site, request: Request, news: dict[str, News]) -> int:
    """The number above which the sensor list must be stored again, or 0."""
    last = max(each.written_off or 0 for each in site.configurations)
    for each in news.values() if request.accept_loss else ():
        number, source = each.lacking or (0, "")
        if number > site.newest.number + CHANGES_MAX:
            raise InputError(f"{source} names change {number:,}, which cannot be true; revoke that gateway")
        last = max(last, number, site.newest.number)
    return last if site.listing.number <= last else 0


def describe_loss(site: Site, last: int) -> str:
    if last > site.newest.number:
        return f"The lost changes up to {last} are written off, in edits up to {last + 1}."
    return f"Any lost change that a gateway may yet name is written off, in edit {last + 1}."


def require_voters(site: Site, request: Request, news: dict[str, News]) -> None:
    """Raises if the write-off could be neither voted on nor imposed."""
    absent = set(site.registrars).difference(news)
    voters = sum(news[name].may_vote for name in site.registrars if name in news)
    if voters >= majority(len(site.registrars)) or not lacks_quorum(site, absent):
        return
    if not lacks_quorum(site, request.lost):
        raise Unavailable(
            f"nothing is written off without {' and '.join(sorted(absent))}, which may have the change; "
            "start that node, on an empty disk if need be, or add --accept-loss to "
            f"{command_to_give_up(site.membership, absent)}"
        )
    require_all_others(site, request.lost, news)


async def write_off(
    client: AdminClient, request: Request, acceptors: dict[str, AcceptorState], say: Say
) -> dict[str, AcceptorState]:
    """Does nothing unless changes are to be given up. Returns the nodes' states afterwards."""
    site, names = client.site, list(acceptors)
    if not (last := last_lost(site, request, await ask_news(client, names) if request.accept_loss else {})):
        return acceptors
    outcome = describe_loss(site, last)

    async def dated() -> bytes:
        header = empty_edit(site, agreed_now_s(await ask_news(client, names)))
        if site.level >= LEVEL:
            header = msgspec.structs.replace(header, written_off=last)
        contents = Contents(site.newest.city if header.number > last else None)
        return pack_configuration(header, contents, client.authority.sign)

    while site.listing.number <= last:
        await propose_or_impose(client, dated, acceptors, request.lost, say)
        acceptors = await client.call_all(AskAcceptor(False), names)
    say(outcome)
    return acceptors
