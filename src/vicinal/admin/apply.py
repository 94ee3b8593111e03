"""The operator's side of an edit or a recut. It may be stopped at any point, and run again."""

import asyncio
import math
import tempfile
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cache
from pathlib import Path

import msgspec

from vicinal.admin.changes import Change, Request, work_out
from vicinal.admin.client import AdminClient, connected
from vicinal.admin.differences import describe_settings, districts_concerned, some
from vicinal.aio import monotonic_s
from vicinal.core.configuration import Mute, SharedSettings
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.timing import time_text
from vicinal.node.messages.cluster import AskNews, Learn, News, Propose
from vicinal.replication.reconfiguration.messages import AskNotes, AskPlan, Attempt, Notes, Packed
from vicinal.replication.reconfiguration.protocol import TRANSFER_S
from vicinal.replication.store import FOREVER
from vicinal.site import paths
from vicinal.site.locks import lock_folder
from vicinal.site.plan import (
    LEAP_S,
    Cell,
    Configuration,
    Header,
    checked_header,
    pack_configuration,
    write_packed,
)
from vicinal.site.provisioning import enrolment
from vicinal.site.shared import wanted_settings
from vicinal.site.site import Site

RECUT_LEAD_S = 60
LIST_LEAD_WINDOWS = 2
"""How far ahead a new list applies. Gateways get their rosters with a receipt, once a window."""
DECISION_S = 45.0

Say = Callable[[str], None]


class _Overtaken(Unavailable):
    """An earlier change was finished in place of this one."""


def apply(site: Site, request: Request, say: Say) -> None:
    async def run() -> None:
        async with connected(site) as client:
            if request.dry_run:
                await _dry_run(client, request, say)
                return
            with lock_folder(site.path / paths.GATEWAYS):
                try:
                    await _apply(client, request, say)
                except _Overtaken:
                    say("Another change came first. Compared with that one:")
                    await _apply(client, request, say)

    asyncio.run(run())


def current(site: Site) -> tuple[SharedSettings, bool]:
    """The newest settings that the folder or any node has, and whether a node answered."""

    async def run() -> tuple[SharedSettings, bool]:
        async with connected(site) as client:
            notes = await client.call_all(AskNotes(False))
            with tempfile.TemporaryDirectory() as scratch:
                await _fetch(client, notes, Path(scratch))
        return site.shared, bool(notes)

    return asyncio.run(run())


async def _dry_run(client: AdminClient, request: Request, say: Say) -> None:
    """Says what would change and which nodes that needs, without writing anything."""
    site = client.site
    notes: dict[str, Notes] = await client.call_all(AskNotes(False))
    with tempfile.TemporaryDirectory() as scratch:
        _check_one_chain(site, news := await _news(client, list(notes)))
        await _fetch(client, notes, Path(scratch))
        if notes and all(each.attempt[0] < site.newest.number for each in notes.values()):
            say(f"The nodes have lost {_title(site.newest).lower()}, and would be sent it from this folder.")
        change = _describe(site, request, news, say)
    if change is None:
        return
    if change.handed_over:
        needed = sorted({name for replicas in change.handed_over.values() for name in replicas})
        say(f"It needs {', '.join(needed)} to run, and to have caught up.")
    elif change.recut_because:
        needed = sorted({name for cell in site.newest.cells for name in cell.replicas})
        say(f"It needs every node that holds a cell: {', '.join(needed)}.")
    else:
        groups = list(dict.fromkeys(tuple(sorted(cell.replicas)) for cell in _concerned(site, change)))
        needed = sorted({name for group in groups for name in group})
        for group in groups:
            say(f"It needs {'a majority of ' if len(group) > 1 else ''}{', '.join(group)}.")
    if absent := [name for name in needed if name not in notes]:
        say(f"There is no answer from {' or '.join(absent)}.")


async def _apply(client: AdminClient, request: Request, say: Say) -> None:
    site = client.site
    known = site.newest.number
    notes = await _catch_up(client, say)
    if site.newest.number > known:
        say(f"Fetched {_title(site.newest).lower()} from the nodes, which this folder lacked.")
    news = await _news(client, list(notes))
    change = _describe(site, request, news, say)
    if change is None:
        return
    concerned = [] if change.recut_because else _concerned(site, change)
    if change.recut_because:
        notes = await _prepare_recut(client, change, notes, say)
    else:
        _check_majorities(concerned, notes)
        _check_heirs(site, change, news)

    async def dated() -> bytes:
        header = _header(site, change, request.lead_s, _now_s(await _news(client, list(notes))))
        return pack_configuration(header, change.contents, client.authority.sign)

    made, timing = await _propose(client, dated, notes, say), site.settings.timing
    if request.mute and made.first_window > timing.window_at(made.made_s) + 1:
        say(f"{_title(made)} waits behind a scheduled change, but its mutes apply at once.")
    else:
        say(f"{_title(made)} applies from {_start(site, made)}.")
    if request.hand_over and site.cells_of(request.hand_over):
        say(
            f"{request.hand_over} had the only copy of some history, which two more nodes now fetch. "
            "Keep it running, and run this command again once `vicinal status` is healthy."
        )
    elif change.handed_over:
        say(
            f"{request.hand_over} can now be switched off, and its credentials revoked. "
            "Keep its disk until `vicinal status` shows that every node has caught up."
        )
    notes = await client.call_all(AskNotes(False), list(notes))
    holders = {name for name, each in notes.items() if each.attempt[0] >= made.number}
    for cell in concerned[1:]:
        if 2 * len(holders.intersection(cell.replicas)) < len(cell.replicas):
            raise Unavailable(
                f"the change is made, but has not reached cell {cell.id}, which publishes without it until "
                f"it does; run this command again as soon as {' and '.join(cell.replicas)} can be reached"
            )
    if lacking := [node.name for node in site.settings.nodes if node.name not in holders | site.gone]:
        say(f"Not yet on {', '.join(lacking)}. A node fetches it from the others once it can reach them.")


def _describe(site: Site, request: Request, news: dict[str, News], say: Say) -> Change | None:
    """Says what would change. None if nothing would."""
    signed = site.newest.signed_settings
    held = {name: each.founding for name, each in news.items() if each.founding}
    founding = _founding(site, held)
    in_force = signed or founding or site.founding
    now_s = _now_s(news) if any(each.now_s for each in news.values()) else 0.0
    in_force = msgspec.structs.replace(in_force, mutes=tuple(m for m in in_force.mutes if m.end_s > now_s))
    if request.mute:
        wanted = msgspec.structs.replace(in_force, mutes=request.mute(site, in_force.mutes))
    else:
        wanted = wanted_settings(site.path, site.settings, in_force)
    change = replace(_work_out(site, request, in_force, wanted, now_s or time.time()), founding=founding)
    differences = change.lines + [
        f"On {name}, which has settings of its own: {line}"
        for name, theirs in ({} if signed else held).items()
        for line in describe_settings(theirs, in_force)
    ]
    if signed and founding:
        differences.append("The settings that the site began with are recorded, for nodes that you replace.")
    if not differences:
        say(
            f"Nothing to change: {_title(site.newest).lower()} already has these sensors, nodes and settings."
        )
        return None
    for difference in differences:
        say(difference)
    if change.recut_because:
        say(f"This is a recut, because {change.recut_because}. It makes new cells.")
    else:
        say("This is an edit. The cells stay as they are.")
    return change


def _founding(site: Site, held: dict[str, SharedSettings]) -> SharedSettings | None:
    """The settings of most nodes that published before the first `apply`, unless they go without saying.

    A node that first started after it has only the guess that this folder makes too.
    """
    last = [each for each in site.configurations if not each.signed_settings][-1:]
    names = sorted(held.keys() & {name for each in last for cell in each.cells for name in cell.replicas})
    votes = [held[name] for name in names if not site.newest.signed_settings or held[name] != site.founding]
    return max(votes, key=votes.count, default=None)


def _concerned(site: Site, change: Change) -> list[Cell]:
    """The cells that must take an edit: the first, and those whose results would be wrong without it.

    A window keeps the configuration that it was first published under, so learning one late mends nothing.
    """
    old, new = site.newest, change.contents
    if change.settings.kinds != site.shared.kinds:
        return change.cells
    corrections = old.corrections if new.corrections is None else new.corrections
    districts = districts_concerned(old.city, new.city or old.city, old.corrections, corrections)
    return [change.cells[0], *(cell for cell in change.cells[1:] if districts.intersection(cell.districts))]


async def _prepare_recut(
    client: AdminClient, change: Change, notes: dict[str, Notes], say: Say
) -> dict[str, Notes]:
    site = client.site
    if absent := sorted({name for cell in site.newest.cells for name in cell.replicas} - notes.keys()):
        raise Unavailable(
            f"the plan is unchanged, because every node that holds a cell must know of a recut, and there "
            f"is no answer from {' or '.join(absent)}; start or replace it, and run this command again"
        )
    if admitted := enrolment.admit_nodes(site, change.nodes):
        await client.send_credentials(list(notes))
        for name in admitted:
            say(f"Make the files of node {name} with: vicinal bundle SITE --node {name} --out DIR")
        notes = await client.call_all(AskNotes(False))
    _check_majorities(change.cells, notes)
    return notes


def _check_heirs(site: Site, change: Change, news: dict[str, News]) -> None:
    """Refuses a handover unless the other replicas have caught up.

    An heir starts like a node that has lost its disk, and a cell can bear only one of those at a time.
    """
    plan = site.plans[-1]
    if change.handed_over and plan.first_window > site.settings.timing.window_at(_now_s(news)):
        raise InputError(f"plan {plan.number} only begins at {_start(site, plan)}; hand over after that")
    for cell, replicas in change.handed_over.items():
        for name in replicas:
            if name not in news or (name in site.cell(cell).replicas and cell not in news[name].caught_up):
                raise Unavailable(
                    f"nothing is handed over, as {name} must run and have caught up to keep cell {cell}; "
                    "see `vicinal status`, and run this command again"
                )


def _asked_window(site: Site, change: Change, lead_s: int | None, now_s: float) -> int:
    window_s = site.settings.timing.window_s
    if lead_s is None and change.recut_because:
        lead_s = RECUT_LEAD_S
    elif lead_s is None:
        lead_s = LIST_LEAD_WINDOWS * window_s if change.contents.city else 0
    return math.ceil((now_s + lead_s) / window_s)


def _work_out(site: Site, request: Request, old: SharedSettings, new: SharedSettings, now_s: float) -> Change:
    """A calibration that begins while the change waits for its first window counts as begun."""
    request = replace(request, sensors=request.sensors and cache(request.sensors))
    change = work_out(site, request, old, new, now_s)
    first = max(_asked_window(site, change, request.lead_s, now_s), site.earliest_change(now_s))
    last_s = site.settings.timing.start_s(first - 1)
    if any(now_s < each.from_s <= last_s for each in site.newest.corrections):
        return work_out(site, request, old, new, last_s)
    return change


def _header(site: Site, change: Change, lead_s: int | None, now_s: float) -> Header:
    timing, plan = site.settings.timing, site.plans[-1]
    if change.recut_because and plan.first_window > timing.window_at(now_s):
        raise InputError(f"plan {plan.number} only begins at {_start(site, plan)}; recut again after that")
    first_window = _asked_window(site, change, lead_s, now_s)
    header = change.header(site, max(first_window, site.earliest_change(now_s)), now_s)
    if change.stale_s <= timing.start_s(header.first_window - 1):
        raise Unavailable(
            "the change was held up until a calibration that it drops had begun; run this again"
        )
    mutes = _dated_mutes(site, change.settings.mutes, now_s, header.first_window > first_window)
    return msgspec.structs.replace(header, settings=msgspec.structs.replace(change.settings, mutes=mutes))


def _dated_mutes(site: Site, wanted: tuple[Mute, ...], now_s: float, waits: bool) -> tuple[Mute, ...]:
    """The mutes, with their dates put right.

    One that was asked for in the future keeps its length. If the change `waits` behind another, one that it
    removes is kept, as having ended now.
    """
    mutes = {(each.target, each.id): each for each in wanted}
    for key, mute in mutes.items():
        if mute.start_s > now_s + LEAP_S:
            mutes[key] = msgspec.structs.replace(mute, start_s=now_s, end_s=now_s + mute.end_s - mute.start_s)
    for mute in site.shared.mutes if waits else ():
        if mute.end_s > now_s:
            mutes.setdefault((mute.target, mute.id), msgspec.structs.replace(mute, end_s=now_s))
    return tuple(mutes.values())


async def _catch_up(client: AdminClient, say: Say, names: list[str] | None = None) -> dict[str, Notes]:
    """Brings the folder and the nodes up to each other. Returns the notes of those that answer."""
    site = client.site
    answered = await client.fetch_credentials(names)
    notes: dict[str, Notes] = await client.call_all(AskNotes(False), answered)
    for name in client.strangers() if names is None else ():
        say(f"The certificate of {name} is revoked or unknown, so it counts as down.")
    if not notes:
        raise Unavailable("no node answers, and changes are made through running nodes; see `vicinal status`")
    _check_one_chain(site, await _news(client, list(notes)))
    await _fetch(client, notes, site.path)
    newest = max((site.newest.number, 0), *(each.attempt for each in notes.values()))
    await asyncio.gather(*(_pass_on(client, name, each.attempt, newest) for name, each in notes.items()))
    if all(each.attempt[0] < newest[0] for each in notes.values()):
        say(f"The nodes had lost {_title(site.newest).lower()}, and are sent it from this folder.")
        notes = await client.call_all(AskNotes(False), list(notes))
        if all(each.attempt[0] < newest[0] for each in notes.values()):
            raise Unavailable("no node took it; see `vicinal status`, or restart one with a fresh bundle")
    if issued := enrolment.update_gateways(site):
        say(f"New gateways need their files: {some(issued)}. See `vicinal bundle SITE --gateway ID`.")
    await client.send_credentials(answered)
    return notes


def _check_one_chain(site: Site, news: dict[str, News]) -> None:
    """Nodes that have lost a change can be given another of its number, from a copy that lacks it too."""
    for name, theirs in news.items():
        for ours, its in zip(site.configurations, theirs.chain, strict=False):
            if ours.name != its:
                raise InputError(
                    f"{name} has lost this folder's {_title(ours).lower()}, and has taken another from an "
                    f"older copy; move {ours.path.stem}.* and later files out of {ours.path.parent}, and "
                    "then make those changes again"
                )


async def _fetch(client: AdminClient, notes: dict[str, Notes], folder: Path) -> None:
    """Adds to the site the configurations that only the nodes have, and keeps their files in `folder`."""
    site = client.site
    for name in notes:
        while site.newest.number < notes[name].attempt[0]:
            packed: Packed = await client.call(name, AskPlan(site.newest.number + 1), TRANSFER_S)
            try:
                checked_header(packed.plan, site.newest, site.path)
            except InputError as error:
                raise InputError(
                    f"node {name} cannot be trusted: {error}; revoke and replace that node"
                ) from None
            site.extend([Configuration.read(write_packed(folder, packed.plan), site.newest)])


async def _pass_on(client: AdminClient, name: str, held: Attempt, newest: Attempt) -> None:
    """Tells a node what was decided, since it may be cut off from the others, or have been restored."""
    with suppress(Unavailable):
        for each in client.site.configurations[held[0] : newest[0]]:
            await client.call(name, Learn((each.number, 0), each.packed()), TRANSFER_S)
        await client.call(name, Learn(newest, b""))


def _check_majorities(cells: Sequence[Cell], notes: dict[str, Notes]) -> None:
    for cell in cells:
        absent = [name for name in cell.replicas if name not in notes]
        if 2 * len(absent) >= len(cell.replicas):
            raise Unavailable(
                f"the plan is unchanged, because cell {cell.id} would have no majority without "
                f"{' and '.join(absent)}; start those nodes, and run this command again"
            )


async def _news(client: AdminClient, names: list[str]) -> dict[str, News]:
    return await client.call_all(AskNews(client.access.revision), names)


def _now_s(news: dict[str, News]) -> float:
    times = sorted(each.now_s for each in news.values() if each.now_s is not None)
    if not times:
        raise Unavailable("the nodes do not yet agree on the time; see `vicinal status`")
    return times[len(times) // 2]


async def _propose(
    client: AdminClient, dated: Callable[[], Awaitable[bytes]], notes: dict[str, Notes], say: Say
) -> Configuration:
    """Dates the change anew for each registrar, since the one before may have taken long to fail."""
    site, reasons, offered = client.site, [], []
    attempt = max(each.attempt for each in notes.values())
    for registrar in [name for name in site.newest.cells[0].replicas if name in notes]:
        try:
            offered.append(await dated())
            await client.call(registrar, Propose(attempt, offered[-1]), DECISION_S)
        except Unavailable as error:
            if not offered:
                raise
            reasons.append(str(error))
        if (following := await _decided(client, attempt, list(notes))) > attempt:
            await _catch_up(client, say, list(notes))
            if site.newest.number < following[0]:
                raise Unavailable(
                    "a change was made, but its nodes no longer answer. Running this again is safe"
                )
            if site.newest.number == attempt[0]:
                raise Unavailable(f"the change was not made: {'; '.join(reasons) or 'it was undone'}")
            if site.configurations[attempt[0]].packed() not in offered:
                raise _Overtaken("the change was not made: another came first")
            return site.configurations[attempt[0]]
    raise Unavailable(f"the change is not confirmed: {'; '.join(reasons)}. Running this again is safe")


async def _decided(client: AdminClient, attempt: Attempt, names: list[str]) -> Attempt:
    """The attempt that is open now. It waits while any node is fenced, as the nodes then finish this one."""
    deadline_s = monotonic_s() + DECISION_S
    while True:
        notes: dict[str, Notes] = await client.call_all(AskNotes(False), names)
        newest = max([attempt, *(each.attempt for each in notes.values())])
        if (
            newest > attempt
            or all(each.fence == FOREVER for each in notes.values())
            or monotonic_s() > deadline_s
        ):
            return newest
        await asyncio.sleep(0.5)


def _title(configuration: Configuration) -> str:
    return f"{'Edit' if configuration.edit else 'Plan'} {configuration.number}"


def _start(site: Site, configuration: Configuration) -> str:
    return time_text(site.settings.timing.start_s(configuration.first_window))
