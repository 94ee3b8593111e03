"""Accepts the time of the nodes' clocks, and retracts windows, in one edit."""

import asyncio
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from vicinal.admin import confirmation
from vicinal.admin.client import AdminClient, run_locked
from vicinal.admin.dating import empty_edit
from vicinal.admin.exchange import Say, catch_up, propose, title
from vicinal.aio import monotonic_s
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.quorums import Quorum
from vicinal.core.settings.configuration import TimeEntry
from vicinal.core.timing import DAY_S, FOREVER, time_text
from vicinal.replication.acceptance import AskTime, Step, TimeView, entry_for, step_of
from vicinal.replication.clock import AGREEMENT_S
from vicinal.site.plan import Configuration, Contents, Header, pack_configuration
from vicinal.site.site import Site

RESUME_S = 60.0
"""For the nodes to take the entry up. They start again if it retracts windows."""
POLL_S = 0.5

Views = dict[str, TimeView]


class AcceptOptions(NamedTuple):
    retracts: bool = False
    from_s: float | None = None
    """None is the time that is accepted."""
    until_s: float | None = None
    dry_run: bool = False


def accept(site: Site, options: AcceptOptions, say: Say) -> None:
    run_locked(site, lambda client: _accept(client, options, say))


async def _accept(client: AdminClient, options: AcceptOptions, say: Say) -> None:
    site, timing = client.site, client.site.settings.timing
    acceptors = {} if options.dry_run else await catch_up(client, say)
    if not (views := await _views(client)):
        raise Unavailable("no node answers; see `vicinal status`")
    step = step_of(views.values())
    if not _describe(site, step, views, options, say):
        if not options.dry_run:
            await confirmation.confirm(client, list(views))
        return
    windows = _windows(site, step, options)
    offered: list[TimeEntry] = []

    async def entry() -> TimeEntry:
        weighed = await _views(client, windows.start if windows else FOREVER)
        made = entry_for(weighed.values(), timing, windows, [plan.first_window for plan in site.plans])
        if abs(made.step_s - step.by_s) > AGREEMENT_S:
            raise InputError("nothing is changed, as the clocks have just moved again")
        confirmation.require(_quorums(site, made), weighed)
        return made

    async def dated() -> bytes:
        offered.append(await entry())
        if offered[-1].retracted:
            confirmation.expect(site.path, site.newest.number + 1, _quorums(site, offered[-1]))
        return pack_configuration(
            header_of(site, offered[-1], step.suspect_from_s or 0), Contents(), client.authority.sign
        )

    if retracted := (await entry()).retracted:
        start, end = (time_text(timing.start_s(window)) for window in retracted)
        say(
            f"The results from {start} to {end} are to be retracted, and published again as their time comes."
        )
    if options.dry_run:
        return
    try:
        made = await propose(client, dated, acceptors, say)
    except Unavailable:  # Nodes that start again may not get to answer.
        if not offered or (found := await _find(client, offered)) is None:
            raise
        made = found
    await _await_resuming(client, made, set(views))
    await confirmation.confirm(client, list(views))
    say(f"{title(made)} is in force, and the site has the time of the nodes' clocks.")


def _describe(site: Site, step: Step, views: Views, options: AcceptOptions, say: Say) -> bool:
    """Whether there is anything to do. Raises if the operator has yet to say what becomes of the future."""
    newest_s = site.settings.timing.close_s(max(each.newest_window for each in views.values()))
    say(f"The nodes' clocks say {time_text(step.to_s)}.")
    if step.by_s:
        way = "ahead of" if step.by_s > 0 else "behind"
        say(f"That is {abs(step.by_s):.0f} s {way} the site's time; {step.misdating()}.")
    if options.retracts:
        return True
    if step.by_s < 0 or newest_s > step.to_s + 2 * AGREEMENT_S:
        whole = ""
        if step.by_s and step.suspect_from_s:
            whole = f", or `--retract-from {time_text(step.suspect_from_s)}` for all that may be misdated"
        raise InputError(
            "nothing is changed, as the site has published past that time. If the clocks are wrong, set "
            "them. If they are right, add `--retract-from now` to take back what lies in the future" + whole
        )
    if step.by_s and step.suspect_from_s:
        period = f"{time_text(step.suspect_from_s)} --retract-until {time_text(step.to_s - step.by_s)}"
        say(f"They stay. If the site started with a wrong time, run this with `--retract-from {period}`.")
    if not step.by_s and all(each.witnessed for each in views.values()):
        say("Nothing to accept: the site already has that time.")
        return False
    return True


def _windows(site: Site, step: Step, options: AcceptOptions) -> range | None:
    if not options.retracts:
        return None
    timing, days = site.settings.timing, site.lateness_days(step.to_s)
    from_s = step.to_s if options.from_s is None else options.from_s
    if from_s < step.to_s - days * DAY_S:
        raise InputError(
            f"windows over {days} days old cannot be published again; give a later --retract-from"
        )
    if options.until_s is None:
        return range(timing.window_at(from_s), FOREVER)
    if options.until_s <= from_s or step.by_s < 0:
        raise InputError("--retract-until must follow --retract-from, and cannot go with a step back")
    return range(timing.window_at(from_s), timing.window_at(options.until_s) + 1)


def header_of(site: Site, entry: TimeEntry, misdated_from_s: float = 0.0) -> Header:
    """The header of the edit, dated by the earlier of the two times so that it holds up no later change.

    A mute that was made under the wrong time moves with a step back. None ever ends later for a step.
    """
    header = empty_edit(site, min(entry.at_s, entry.at_s - entry.step_s))
    if (settings := header.settings) and entry.step_s < 0:
        moved = (
            replace(each, start_s=each.start_s + entry.step_s, end_s=each.end_s + entry.step_s)
            if misdated_from_s <= each.start_s <= entry.at_s - entry.step_s
            else each
            for each in settings.mutes
        )
        settings = replace(settings, mutes=tuple(moved))
    return replace(header, time=entry, settings=settings)


def _quorums(site: Site, entry: TimeEntry) -> list[Quorum]:
    """A retraction alters results, so it must outlast the loss of a disk."""
    if not entry.retracted:
        return [Quorum.of_majority(site.registrars)]
    cells = site.cells_from(entry.retracted[0])
    return [*site.membership.quorums(), *(Quorum.of_majority(cell.replicas) for cell in cells)]


async def _views(client: AdminClient, first: int = FOREVER) -> Views:
    return await client.call_all(AskTime(first))


async def _find(client: AdminClient, offered: list[TimeEntry]) -> Configuration | None:
    """The configuration that has one of these entries, once the nodes are back."""
    deadline_s = monotonic_s() + RESUME_S / 2
    while monotonic_s() < deadline_s:
        with suppress(Unavailable):
            await catch_up(client, lambda _: None)
        if found := [each for each in client.site.configurations if each.time in offered]:
            return found[0]
        await asyncio.sleep(POLL_S)
    return None


async def _await_resuming(client: AdminClient, made: Configuration, running: set[str]) -> None:
    deadline_s = monotonic_s() + RESUME_S
    while True:
        views = await _views(client)
        resumed = {
            name for name, each in views.items() if each.witnessed and each.timeline.entry >= made.number
        }
        if running <= resumed:
            return
        if monotonic_s() > deadline_s:
            raise Unavailable(
                f"{title(made).lower()} is made, but {' and '.join(sorted(running - resumed))} did not go on "
                "by it; see `vicinal status`"
            )
        await asyncio.sleep(POLL_S)
