"""The operator's side of an edit or a recut. It may be stopped at any point, and run again."""

import asyncio
import tempfile
import time
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path

import msgspec

from vicinal.admin import confirmation, interrupted, merging, moves, staleness
from vicinal.admin.client import CONNECT_S, PATIENT_CONNECT_S, AdminClient, connected
from vicinal.admin.dating import check_plan_begun, dated_header, start_text, work_out_in_time
from vicinal.admin.differences import describe_settings, districts_concerned, some
from vicinal.admin.exchange import (
    Overtaken,
    Say,
    agreed_now_s,
    ask_news,
    catch_up,
    check_one_chain,
    fetch,
    fetch_floors,
    refuse_archived_change,
    refuse_lost_change,
    title,
)
from vicinal.admin.imposing import propose_or_impose
from vicinal.admin.proposal import Change
from vicinal.admin.request import Request
from vicinal.admin.stragglers import advice_on
from vicinal.admin.write_off import describe_loss, last_lost, require_voters, write_off
from vicinal.core import levels
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.quorums import Quorum
from vicinal.core.settings.configuration import SharedSettings
from vicinal.core.timing import FOREVER, time_text
from vicinal.node.messages.cluster import News
from vicinal.replication.reconfiguration.messages import AcceptorState, AskAcceptor
from vicinal.replication.recovery.voting_floor import EARLY_S
from vicinal.site import paths
from vicinal.site.locks import TURN_S, lock_folder
from vicinal.site.plan import (
    Cell,
    Configuration,
    name_of,
)
from vicinal.site.provisioning import enrolment
from vicinal.site.rebuilding import beyond_healing
from vicinal.site.shared import wanted_settings
from vicinal.site.site import Site

OVERTAKINGS_MAX = 5
"""While replicas move, the nodes make changes of their own every few seconds."""


def apply(site: Site, request: Request, say: Say) -> Configuration | None:
    """Returns the configuration that it has made, if any."""

    async def run() -> Configuration | None:
        async with connected(site, CONNECT_S if request.is_urgent() else PATIENT_CONNECT_S) as client:
            if request.dry_run:
                await _dry_run(client, request, say)
                return None
            # The clerk waits for silent nodes before it locks the folder, so that the operator need not.
            names = await client.fetch_credentials() if request.unattended else None
            with lock_folder(site.path / paths.GATEWAYS, TURN_S):
                return await _apply_in_turn(client, request, say, names)

    return asyncio.run(run())


async def _dry_run(client: AdminClient, request: Request, say: Say) -> None:
    """Says what would change and which nodes that needs, without writing anything."""
    site = client.site
    acceptors: dict[str, AcceptorState] = await client.call_all(AskAcceptor(False))
    with tempfile.TemporaryDirectory() as scratch:
        check_one_chain(site, news := await ask_news(client, list(acceptors)))
        await fetch(client, acceptors, Path(scratch))
        if acceptors and all(each.attempt[0] < site.newest.number for each in acceptors.values()):
            say(f"The nodes have lost {title(site.newest).lower()}, and would be sent it from this folder.")
        if not request.is_urgent():
            refuse_lost_change(site, news, _accepting_loss(site, request))
        if not request.is_urgent() and (last := last_lost(site, request, news)):
            say(describe_loss(site, last))
        change = _describe(site, request, news, say)
    if change is None:
        return
    if change.reassigned:
        needed = sorted({name for replicas in change.reassigned.values() for name in replicas})
        say(f"It needs {', '.join(needed)} to run, and to have caught up.")
    elif change.recut_because:
        needed = sorted(_holders(site, news))
        say(f"It needs every node that holds a cell: {', '.join(needed)}.")
    else:
        quorums = _quorums(site, change)
        needed = sorted({name for quorum in quorums for name in quorum.nodes})
        for quorum in quorums:
            say(f"It needs {confirmation.describe(quorum)}.")
    if absent := [name for name in needed if name not in acceptors]:
        say(f"There is no answer from {' or '.join(absent)}.")


async def _apply_in_turn(
    client: AdminClient, request: Request, say: Say, names: list[str] | None = None
) -> Configuration | None:
    for _ in range(OVERTAKINGS_MAX):
        try:
            return await _apply(client, request, say, names)
        except Overtaken:
            say("Another change came first. Compared with that one:")
    return await _apply(client, request, say, names)


async def _apply(
    client: AdminClient, request: Request, say: Say, names: list[str] | None = None
) -> Configuration | None:
    """`names` are the nodes to ask, by default all."""
    site = client.site
    known, made, lacking_floor = site.newest.number, None, ""
    acceptors = await catch_up(
        client, say, names, _accepting_loss(site, request), request.is_urgent(), request.unattended
    )
    if site.newest.number > known:
        say(f"Fetched {title(site.newest).lower()} from the nodes, which this folder lacked.")
    if not request.is_urgent():
        acceptors = await write_off(client, request, acceptors, say)
        acceptors, lacking_floor = await fetch_floors(client, acceptors, say)
    news = await ask_news(client, list(acceptors))
    change = _describe(site, request, news, say)
    if change is not None:
        if lacking_floor and not request.changes_nodes():
            raise Unavailable(f"nothing is changed, since {lacking_floor}")
        if not request.accept_loss:
            await refuse_archived_change(client, news)
        made = await _make(client, request, change, acceptors, news, say)
    else:
        await interrupted.await_outcome(client, list(acceptors), say)
        _require_registrars(site, acceptors)
    if not request.is_urgent() and (number := await confirmation.confirm(client, list(acceptors))):
        say(_start_of_edit(site, site.configurations[number - 1], await ask_news(client, list(acceptors))))
    if site.level >= 2 and (request.leaving() or request.add_nodes or request.zones):
        await moves.follow(client, request, say)
    if lacking_floor and made:  # Heirs may have claimed what the floor waited for.
        _, lacking_floor = await fetch_floors(client, await client.call_all(AskAcceptor(False)), say)
    if lacking_floor:
        raise Unavailable(f"{'the change is made' if made else 'publishing goes on'}, but {lacking_floor}")
    return made


def _accepting_loss(site: Site, request: Request) -> Callable[[dict[str, News]], None] | None:
    """What must hold before nodes go on without a lost change, so that a refusal leaves them as they were."""

    def check(news: dict[str, News]) -> None:
        if beyond_healing(site.membership, set(site.membership.nodes).difference(news)):
            return  # `rebuild` comes next, and refuses nodes that wait for a change.
        require_voters(site, request, news)
        if request.lost:
            _describe(site, replace(request, dry_run=True), news, lambda _: None)

    return check if request.accept_loss else None


async def _make(
    client: AdminClient,
    request: Request,
    change: Change,
    acceptors: dict[str, AcceptorState],
    news: dict[str, News],
    say: Say,
) -> Configuration:
    site = client.site
    alters_results = not change.recut_because and _alters_results(site, change)
    try:
        if change.recut_because:
            acceptors = await _prepare_recut(client, change, acceptors, news, say)
        else:
            confirmation.require(_quorums(site, change), acceptors)
            _check_heirs(site, change, news)
            acceptors = await _admit_nodes(client, change, acceptors, say)
    except Unavailable:  # It says that the plan is unchanged.
        await interrupted.await_outcome(client, list(acceptors), say)
        raise
    if alters_results:
        confirmation.expect(site.path, site.newest.number + 1, _quorums(site, change))

    async def dated() -> bytes:
        header = dated_header(
            site, change, request.lead_s, agreed_now_s(await ask_news(client, list(acceptors)))
        )
        packed = change.packed(header, site.newest, client.authority.sign)
        staleness.note_applied(site, request, name_of(packed))
        if request.on_offer:
            request.on_offer(name_of(packed))
        return packed

    made, timing = await propose_or_impose(client, dated, acceptors, request.lost, say), site.settings.timing
    if change.recut_because:
        confirmation.forget(site.path)  # Its fences showed that every holder has all the earlier changes.
    if alters_results:
        await confirmation.confirm(client, list(acceptors))
        say(_start_of_edit(site, made, await ask_news(client, list(acceptors))))
    elif request.is_urgent() and made.first_window > timing.window_at(made.made_s) + 1:
        say(f"{title(made)} waits behind a scheduled change, but its mutes apply at once.")
    else:
        say(f"{title(made)} applies from {start_text(site, made)}.")
    if any(request.hand_over in replicas for replicas in change.reassigned.values()):
        say(
            f"{request.hand_over} had the only copy of some history, which two more nodes now fetch. "
            "Keep it running, and run this command again once `vicinal status` is healthy."
        )
    elif request.hand_over and change.reassigned:
        say(
            f"{await asyncio.to_thread(advice_on, site, request.hand_over)} "
            "Keep its disk until `vicinal status` shows that every node has caught up."
        )
    acceptors = await client.call_all(AskAcceptor(False), list(acceptors))
    holders = {name for name, each in acceptors.items() if each.attempt[0] >= made.number}
    if lacking := [node.name for node in site.settings.nodes if node.name not in holders | site.gone]:
        say(f"Not yet on {', '.join(lacking)}. A node fetches it from the others once it can reach them.")
    return made


def _require_registrars(site: Site, acceptors: dict[str, AcceptorState]) -> None:
    """Nodes that were all restored wait until this many have heard from the operator."""
    quorum = Quorum.of_registrars(site.registrars)
    if (heard := sum(node in acceptors for node in quorum.nodes)) < quorum.sound_readers:
        raise Unavailable(
            f"only {heard} of the registrars {', '.join(quorum.nodes)} answered, and it takes "
            f"{quorum.sound_readers} to be sure of that; run this again once they have started"
        )


def _describe(site: Site, request: Request, news: dict[str, News], say: Say) -> Change | None:
    """Says what would change. None if nothing would."""
    request = replace(request, absent=frozenset(n.name for n in site.settings.nodes if n.name not in news))
    signed = site.newest.signed_settings
    held = {name: each.founding for name, each in news.items() if each.founding}
    founding = _founding(site, held)
    if founding and not signed:
        site.founding = founding  # This folder's files may already hold the change.
    in_force = site.shared
    now_s = agreed_now_s(news) if any(each.now_s for each in news.values()) else 0.0
    in_force = msgspec.structs.replace(in_force, mutes=tuple(m for m in in_force.mutes if m.end_s > now_s))
    wanted, files = _wanted(
        site, request, archiving := _with_nodes_table(site, in_force, news), now_s or time.time(), say
    )
    change = (request.rows or work_out_in_time)(site, request, archiving, wanted, now_s or time.time())
    staleness.check_current(site, request, change.contents)
    if request.keeps_settings():
        wanted = msgspec.structs.replace(wanted, archive=in_force.archive)
    change = replace(change, settings=wanted, founding=founding)
    if not site.first_to_sign_archive and wanted.archive not in (msgspec.UNSET, archiving.archive):
        change = replace(change, former_archive=archiving.archive or None)
    differences = change.lines + [
        f"On {name}, which has settings of its own: {line}"
        for name, theirs in ({} if signed else held).items()
        for line in describe_settings(theirs, in_force)
    ]
    if wanted.archive == archiving.archive:
        differences += describe_settings(in_force, archiving)
    if signed and founding:
        differences.append("The settings that the site began with are recorded, for nodes that you replace.")
    if files and not request.dry_run:
        merging.note_applied(site, files, site.newest.number + bool(differences), wanted)
    if not differences:
        if not request.dry_run:
            staleness.note_unchanged(site, request)
        nothing, newest = "Nothing else" if request.accept_loss else "Nothing", title(site.newest).lower()
        say(f"{nothing} to change: {newest} already has these sensors, nodes and settings.")
        return None
    for difference in differences:
        say(difference)
    if change.recut_because:
        say(f"This is a recut, because {change.recut_because}. It makes new cells.")
    else:
        say("This is an edit. The cells stay as they are.")
    check_plan_begun(site, change, now_s or time.time())
    return change


def _with_nodes_table(site: Site, settings: SharedSettings, news: dict[str, News]) -> SharedSettings:
    """Until an `[archive]` table is signed, the one in force is in the nodes' own files."""
    tables = [each.archive for each in news.values() if each.archive]
    if not tables or site.first_to_sign_archive or site.level < 3:
        return settings
    return msgspec.structs.replace(settings, archive=max(tables, key=tables.count))


def _wanted(
    site: Site, request: Request, in_force: SharedSettings, now_s: float, say: Say
) -> tuple[SharedSettings, SharedSettings | None]:
    """The settings to sign, and what the folder's files are to be compared with next time."""
    if request.keeps_settings():
        mutes = request.mute(site, in_force.mutes, now_s) if request.mute else in_force.mutes
        return msgspec.structs.replace(
            in_force, mutes=mutes
        ), None if site.newest.signed_settings else in_force
    if site.settings.archive:
        levels.require(site.level, 2, f"the [archive] table in {paths.SETTINGS}")
    wanted = files = wanted_settings(site.path, site.settings, in_force)
    if not request.overrule:
        try:
            wanted, outdated = merging.merged(site, files)
        except InputError as error:
            if not staleness.has_lists(request):
                raise
            raise InputError(
                f"{error}. Settle that in a run with no list, as --overrule covers lists too"
            ) from None
        if outdated:
            say(
                f"Left as another copy of the folder set them, whatever these files say: {some(outdated)}. "
                "--overrule goes by the files."
            )
    if in_force.archive and not (wanted.archive or site.first_to_sign_archive):
        wanted = msgspec.structs.replace(wanted, archive=None)
    return wanted, files


def _founding(site: Site, held: dict[str, SharedSettings]) -> SharedSettings | None:
    """The settings of most nodes that published before the first `apply`, unless they go without saying.

    A node that first started after it has only the guess that this folder makes too, so that loses a tie.
    """
    last = [each for each in site.configurations if not each.signed_settings][-1:]
    names = sorted(held.keys() & {name for each in last for cell in each.cells for name in cell.replicas})
    votes = [held[name] for name in names]
    guess = site.founding if site.newest.signed_settings else None
    if all(vote == guess for vote in votes):
        return None
    return max(votes, key=lambda vote: (votes.count(vote), vote != guess))


def _start_of_edit(site: Site, made: Configuration, news: dict[str, News]) -> str:
    """Names the first window that is sure to use an edit which has just been confirmed."""
    timing = site.settings.timing
    now_s = max((each.now_s or 0.0 for each in news.values()), default=0.0)
    if (first := timing.window_at(now_s + EARLY_S)) <= made.first_window:
        return f"{title(made)} applies from {start_text(site, made)}."
    return (
        f"{title(made)} applies from {time_text(timing.start_s(first))}. It was due at "
        f"{start_text(site, made)}, but windows that closed meanwhile may be without it."
    )


def _alters_results(site: Site, change: Change) -> bool:
    new = change.contents
    return new.city is not None or new.calibrations is not None or change.settings.kinds != site.shared.kinds


def _quorums(site: Site, change: Change) -> list[Quorum]:
    """The nodes that must hold an edit."""
    if not _alters_results(site, change):
        return [Quorum.of_majority(site.registrars)]
    groups = dict.fromkeys(tuple(sorted(cell.replicas)) for cell in _concerned(site, change))
    groups.pop(tuple(sorted(site.registrars)), None)
    return [*site.membership.quorums(), *map(Quorum.of_majority, groups)]


def _concerned(site: Site, change: Change) -> list[Cell]:
    """The cells whose results would be wrong without an edit.

    A window keeps the configuration that it was first published under, so learning one late mends nothing.
    """
    old, new = site.newest, change.contents
    if change.settings.kinds != site.shared.kinds:
        return change.cells
    calibrations = old.calibrations if new.calibrations is None else new.calibrations
    districts = districts_concerned(old.sensors, change.list_edit, old.calibrations, calibrations)
    return [cell for cell in change.cells if districts.intersection(cell.districts)]


def _holders(site: Site, news: dict[str, News]) -> set[str]:
    """The nodes that a recut needs."""
    now_s = max((each.now_s for each in news.values() if each.now_s), default=FOREVER)
    return site.holders(min(site.settings.timing.window_at(now_s), site.plans[-1].first_window))


async def _prepare_recut(
    client: AdminClient, change: Change, acceptors: dict[str, AcceptorState], news: dict[str, News], say: Say
) -> dict[str, AcceptorState]:
    site = client.site
    if absent := sorted(_holders(site, news) - acceptors.keys()):
        raise Unavailable(
            f"the plan is unchanged, because every node that holds a cell must know of a recut, and there "
            f"is no answer from {' or '.join(absent)}; start or replace it, and run this command again"
        )
    _check_majorities(change.cells, acceptors := await _admit_nodes(client, change, acceptors, say))
    return acceptors


async def _admit_nodes(
    client: AdminClient, change: Change, acceptors: dict[str, AcceptorState], say: Say
) -> dict[str, AcceptorState]:
    if admitted := enrolment.admit_nodes(client.site, change.nodes):
        await client.send_credentials(list(acceptors))
        for name in admitted:
            say(f"Make the files of node {name} with: vicinal bundle SITE --node {name} --out DIR")
        acceptors = await client.call_all(AskAcceptor(False))
    return acceptors


def _check_heirs(site: Site, change: Change, news: dict[str, News]) -> None:
    """Refuses a reassignment unless the other replicas have caught up.

    An heir starts like a node that has lost its disk, and a cell can bear only one of those at a time.
    """
    for cell, replicas in change.reassigned.items():
        for name in replicas:
            if name not in news or (name in site.cell(cell).replicas and cell not in news[name].caught_up):
                raise Unavailable(
                    f"nothing is handed over, as {name} must run and have caught up to keep cell {cell}; "
                    "see `vicinal status`, and run this command again"
                )


def _check_majorities(cells: Sequence[Cell], acceptors: dict[str, AcceptorState]) -> None:
    for cell in cells:
        absent = [name for name in cell.replicas if name not in acceptors]
        if 2 * len(absent) >= len(cell.replicas):
            raise Unavailable(
                f"the plan is unchanged, because cell {cell.id} would have no majority without "
                f"{' and '.join(absent)}; start those nodes, and run this command again"
            )
