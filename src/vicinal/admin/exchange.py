"""Fetches the nodes' configurations, sends them what they lack, and proposes the next."""

import asyncio
import tempfile
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path

from vicinal.admin.client import AdminClient
from vicinal.admin.differences import some
from vicinal.admin.merging import note_if_current
from vicinal.aio import monotonic_s
from vicinal.core.errors import InputError, TooNew, Unavailable
from vicinal.core.quorums import majority
from vicinal.node.messages.cluster import AskNews, Learn, News, Propose
from vicinal.replication.reconfiguration.messages import (
    AcceptorState,
    AskAcceptor,
    AskPlan,
    Attempt,
    Disk,
    Packed,
)
from vicinal.replication.reconfiguration.protocol import TRANSFER_S
from vicinal.replication.recovery.voting_floor import GATEWAY_WAIT_S
from vicinal.replication.store import FOREVER
from vicinal.replication.timeline import STEP_S
from vicinal.site import floors
from vicinal.site.plan import (
    Configuration,
    checked_header,
    write_packed,
)
from vicinal.site.provisioning import enrolment
from vicinal.site.site import Site
from vicinal.site.soundness import check_usable

DECISION_S = 45.0
LOOK_S, LOOK_PAUSE_S = 15.0, 0.5
"""How long restored nodes get to look at the archive, and how often they are asked."""
FLOOR_S = 20.0

Say = Callable[[str], None]


class Overtaken(Unavailable):
    """An earlier change was finished in place of this one."""


async def catch_up(
    client: AdminClient,
    say: Say,
    names: list[str] | None = None,
    accept_loss: Callable[[dict[str, News]], None] | None = None,
    urgent: bool = True,
    unattended: bool = False,
) -> dict[str, AcceptorState]:
    """Brings the folder and the nodes up to each other. Returns the states of those that answer.

    If it is `urgent`, gateways' word of a lost change holds it up only where nodes wait too.
    It lets them go on without that change only if there is an `accept_loss`, which may refuse too.
    If it is `unattended`, it refuses while any node waits, since its word would release that node.
    """
    site = client.site
    answered = await client.fetch_credentials(names)
    acceptors: dict[str, AcceptorState] = await client.call_all(AskAcceptor(False), answered)
    for name in client.strangers() if names is None else ():
        say(f"The certificate of {name} is revoked or unknown, so it counts as down.")
    if not acceptors:
        raise Unavailable("no node answers, and changes are made through running nodes; see `vicinal status`")
    news = await _news_after_gateways(client, list(acceptors))
    check_one_chain(site, news)
    note_if_current(site)
    await fetch(client, acceptors, site.path)
    waiting = any(each.outdated or each.disk in (Disk.EMPTIED, Disk.LOST) for each in news.values())
    if unattended and (waiting or any(each.awaits_change for each in news.values())):
        raise Unavailable(
            "a node has lost its disk, or a change; see `vicinal status`, which may ask for `apply`"
        )
    if waiting or not urgent:
        refuse_lost_change(site, news, accept_loss)
    newest = max((site.newest.number, 0), *(each.attempt for each in acceptors.values()))
    await asyncio.gather(*(_pass_on(client, name, each.attempt, newest) for name, each in acceptors.items()))
    if all(each.attempt[0] < newest[0] for each in acceptors.values()):
        say(f"The nodes had lost {title(site.newest).lower()}, and are sent it from this folder.")
        acceptors = await client.call_all(AskAcceptor(False), list(acceptors))
        if all(each.attempt[0] < newest[0] for each in acceptors.values()):
            raise Unavailable("no node took it; see `vicinal status`, or restart one with a fresh bundle")
    if issued := enrolment.update_gateways(site):
        say(f"New gateways need their files: {some(issued)}. See `vicinal bundle SITE --gateway ID`.")
    await client.send_credentials(answered)
    return acceptors


async def fetch_floors(
    client: AdminClient, acceptors: dict[str, AcceptorState], say: Say
) -> tuple[dict[str, AcceptorState], str]:
    """Waits for any edit that restored nodes are to make, as this folder needs it if they are lost again.

    Returns the nodes' states afterwards, and what to do if that edit is still to come.
    """
    site, names, known = client.site, list(acceptors), len(client.site.newest.pool.rebuilds)
    for _ in range(round(FLOOR_S / LOOK_PAUSE_S)):
        news = await ask_news(client, names)
        if any(each.configuration > site.newest.number for each in news.values()):
            acceptors = await catch_up(client, say, names)
        cells = floors.awaiting(site, {name: each.lost_before for name, each in news.items()})
        is_held_up = any(each.awaits_change or each.lacking for each in news.values())
        if is_held_up or not any(news.keys() >= set(site.cell(cell).replicas) for cell in cells):
            break
        await asyncio.sleep(LOOK_PAUSE_S)
    if raised := [each.serial for each in site.newest.pool.rebuilds[known:]]:
        say(f"So that no version is used twice, those of earlier results have risen by {min(raised):,}.")
    if is_held_up or not cells:  # Nodes that are held up have `status` ask for another `apply`.
        return acceptors, ""
    replicas = {name for cell in cells for name in site.cell(cell).replicas}
    silent = sorted(replicas.difference(news, site.newest.pool.lost))
    until = f"{' and '.join(silent)} can answer" if silent else "they have caught up"
    return acceptors, (
        "nodes that started on empty or restored disks may have to raise earlier results' versions, in an "
        f"edit that this folder needs; run this command again once {until}"
    )


async def _news_after_gateways(client: AdminClient, names: list[str]) -> dict[str, News]:
    """If all the nodes have lost their disks, only gateways can show that this folder is an old copy."""
    news = await ask_news(client, names)
    if news and all(each.disk in (Disk.EMPTIED, Disk.LOST) for each in news.values()):
        await asyncio.sleep(GATEWAY_WAIT_S - max(each.running_s for each in news.values()))
        return await ask_news(client, names)
    return news


def refuse_lost_change(
    site: Site, news: dict[str, News], accept_loss: Callable[[dict[str, News]], None] | None
) -> None:
    """Raises if only gateways know of a change, since another must not be given its number.

    An absent registrar may have it, and the others then have votes on it, unless one has lost its disk.
    """
    known = max([site.newest.number, *(len(each.chain) for each in news.values())])
    claims = [(each.lacking, each.doubted) for each in news.values() if each.lacking]
    seconded = len({source for (_, source), _ in claims}) > 1
    number, source = max((claim for claim, doubted in claims if seconded or not doubted), default=(0, ""))
    blank = any(each.disk is not Disk.SOUND or each.outdated for each in news.values())
    if number > known and (blank or news.keys() >= set(site.registrars)):
        if not accept_loss:
            raise InputError(
                f"{source} knows of change {number}, which neither {site.path} nor any node that answers "
                "has; use the newest copy of the folder, or if that is gone run "
                "`vicinal apply --accept-loss`. If there was no such change, revoke that gateway"
            )
        accept_loss(news)


async def refuse_archived_change(client: AdminClient, news: dict[str, News]) -> None:
    """Raises if only the archive shows a change, which a new one would give up, with its results."""
    for _ in range(round(LOOK_S / LOOK_PAUSE_S)):
        if any(each.awaits_change for each in news.values()):
            raise InputError(
                f"nothing is changed, since the archive has results of a change that neither "
                f"{client.site.path} nor the nodes have; use the newest copy of the folder, or if none has "
                "it, run `vicinal apply --accept-loss`"
            )
        is_looking = any(_is_looking(cell.replicas, news) for cell in client.site.newest.cells)
        if not (is_looking or any(each.awaits_store for each in news.values())):
            return
        await asyncio.sleep(LOOK_PAUSE_S)
        news = await ask_news(client, list(news))
    if any(each.awaits_store for each in news.values()):
        raise Unavailable(
            "nothing is changed, since the restored nodes cannot read the archive, which may have a change "
            f"that {client.site.path} lacks; mend its store, or run `vicinal apply --accept-loss`"
        )


def _is_looking(replicas: Sequence[str], news: dict[str, News]) -> bool:
    """A majority that has either looked at the archive or kept its disks speaks for the cell."""
    answers = [news[name].awaits_change for name in replicas if name in news]
    return None in answers and answers.count(False) < majority(len(replicas))


def check_one_chain(site: Site, news: dict[str, News]) -> None:
    """Nodes that have lost a change can be given another of its number, from a copy that lacks it too."""
    for name, theirs in news.items():
        for ours, its in zip(site.configurations, theirs.chain, strict=False):
            if ours.name != its:
                raise InputError(
                    f"{name} has lost this folder's {title(ours).lower()}, and has taken another from an "
                    f"older copy; move {ours.path.stem}.* and later files out of {ours.path.parent}, and "
                    "then make those changes again"
                )


async def fetch(client: AdminClient, acceptors: dict[str, AcceptorState], folder: Path) -> None:
    """Adds to the site the configurations that only the nodes have, and keeps their files in `folder`."""
    site = client.site
    for name in acceptors:
        while site.newest.number < acceptors[name].attempt[0]:
            packed: Packed = await client.call(name, AskPlan(site.newest.number + 1), TRANSFER_S)
            try:
                checked_header(packed.plan, site.newest, site.path)
            except TooNew:
                raise
            except InputError as error:
                raise InputError(
                    f"node {name} cannot be trusted: {error}; revoke and replace that node"
                ) from None
            site.extend([Configuration.read(write_packed(folder, packed.plan), site.newest)])


async def peek(client: AdminClient, names: list[str] | None = None) -> list[str]:
    """Adds the headers that only the nodes have, and leaves the folder as it is. Returns who answered."""
    acceptors = await client.call_all(AskAcceptor(False), names)
    with tempfile.TemporaryDirectory() as scratch:
        await fetch(client, acceptors, Path(scratch))
    return list(acceptors)


async def _pass_on(client: AdminClient, name: str, held: Attempt, newest: Attempt) -> None:
    """Tells a node what was decided, since it may be cut off from the others, or have been restored."""
    with suppress(Unavailable):
        for each in client.site.configurations[held[0] : newest[0]]:
            await client.call(name, Learn((each.number, 0), each.packed()), TRANSFER_S)
        await client.call(name, Learn(newest, b""))


async def ask_news(client: AdminClient, names: list[str]) -> dict[str, News]:
    return await client.call_all(AskNews(client.access.revision), names)


def agreed_now_s(news: dict[str, News]) -> float:
    """Nodes that have started in time which the site has run through date no change by it."""
    told = ((each.now_s, each.timeline.end_s or 0) for each in news.values())
    times = sorted(now_s for now_s, end_s in told if now_s is not None and now_s >= end_s - STEP_S)
    if not times:
        raise Unavailable("the nodes do not yet agree on the time; see `vicinal status`")
    return times[len(times) // 2]


async def propose(
    client: AdminClient, dated: Callable[[], Awaitable[bytes]], acceptors: dict[str, AcceptorState], say: Say
) -> Configuration:
    """Dates the change anew for each registrar, since the one before may have taken long to fail."""
    site, reasons, offered = client.site, [], []
    attempt = max(each.attempt for each in acceptors.values())
    if attempt[0] > site.newest.number:
        raise Overtaken("the change was not made: another came first")
    for registrar in [name for name in site.registrars if name in acceptors]:
        try:
            offered.append(await dated())
            if len(offered) == 1:  # The others differ only in their dates.
                check_usable(offered[0], site, site.newest.number)
            await client.call(registrar, Propose(attempt, offered[-1]), DECISION_S)
        except Unavailable as error:
            if not offered:
                raise
            reasons.append(str(error))
        if (following := await _decided(client, attempt, list(acceptors))) > attempt:
            await catch_up(client, say, list(acceptors))
            if site.newest.number < following[0]:
                raise Unavailable(
                    "a change was made, but its nodes no longer answer. Running this again is safe"
                )
            if site.newest.number == attempt[0]:
                raise Unavailable(f"the change was not made: {'; '.join(reasons) or 'it was undone'}")
            if site.configurations[attempt[0]].packed() not in offered:
                raise Overtaken("the change was not made: another came first")
            return site.configurations[attempt[0]]
    raise Unavailable(f"the change is not confirmed: {'; '.join(reasons)}. Running this again is safe")


async def _decided(client: AdminClient, attempt: Attempt, names: list[str]) -> Attempt:
    """The attempt that is open now. It waits while any node is fenced, as the nodes then finish this one."""
    deadline_s = monotonic_s() + DECISION_S
    while True:
        acceptors: dict[str, AcceptorState] = await client.call_all(AskAcceptor(False), names)
        newest = max([attempt, *(each.attempt for each in acceptors.values())])
        if (
            newest > attempt
            or all(each.fence == FOREVER for each in acceptors.values())
            or monotonic_s() > deadline_s
        ):
            return newest
        await asyncio.sleep(0.5)


def title(configuration: Configuration) -> str:
    return f"{'Edit' if configuration.edit else 'Plan'} {configuration.number}"
