"""The operator's side of a rolling upgrade: where it stands, and raising the site's level at its end."""

import asyncio
import time
from collections.abc import Sequence

import msgspec

from vicinal import __version__
from vicinal.admin import confirmation, hubs
from vicinal.admin.client import PATIENT_CONNECT_S, AdminClient, connected, run_locked
from vicinal.admin.dating import empty_edit
from vicinal.admin.exchange import Say, agreed_now_s, ask_news, catch_up, peek, propose
from vicinal.core import levels
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.quorums import Quorum
from vicinal.node.messages.restarts import AskFitness, AskToStop, Fitness, Obstacles
from vicinal.recording.tables.times import format_time
from vicinal.schema.upstream import HubStatus
from vicinal.site.plan import Contents, pack_configuration
from vicinal.site.site import Site


def show(site: Site, say: Say) -> None:
    """Says each node's and hub's release, which may be stopped, and what to do next. It changes nothing."""

    async def ask() -> tuple[dict[str, Fitness], dict[str, Obstacles]]:
        async with connected(site) as client:
            answering = await peek(client)
            return await client.call_all(AskFitness(), answering), await client.call_all(
                AskToStop(), answering
            )

    views, obstacles = asyncio.run(ask())
    if not views:
        raise Unavailable("no node answers; see `vicinal status`")
    say(f"The site is at level {site.level}. This command is Vicinal {__version__}.")
    for name in _members(site, views):
        say(f"{name}: {_standing(views.get(name), obstacles.get(name))}")
    releases = {name: each.release for name, each in views.items()}
    safe = [name for name, each in obstacles.items() if not each.reasons]
    for hub in (heard := hubs.statuses(site)):
        reasons = _obstacles_to_stopping(hub, heard)
        releases[hub.hub], safe = hub.release, safe + ([] if reasons else [hub.hub])
        say(f"{hub.hub}: {'no answer' if hub.is_silent() else _verdict(hub.release, hub.levels, reasons)}")
    absent = [name for name in _members(site, views) if name not in views]
    say(_next_step(site, absent + [hub.hub for hub in heard if hub.is_silent()], releases, safe))


def finish(site: Site, say: Say) -> None:
    """Raises the site to this release's level. It may be stopped at any point, and run again."""
    if site.level < levels.NEWEST:
        _require_upgraded(hubs.statuses(site))
    run_locked(site, lambda client: _finish(client, say), PATIENT_CONNECT_S)


def _require_upgraded(heard: list[HubStatus]) -> None:
    """Hubs go by the site's level too, so each must be known to speak the new one."""
    if silent := [hub.hub for hub in heard if hub.is_silent()]:
        raise Unavailable(
            f"the level is unchanged, as no node hears {' or '.join(silent)}; start it on the new release, "
            "or retire it with `vicinal apply --retire-hub`, and run this command again"
        )
    if old := [hub.hub for hub in heard if levels.NEWEST not in hub.levels]:
        raise InputError(f"the level is unchanged; first upgrade {', '.join(old)} to Vicinal {__version__}")


async def _finish(client: AdminClient, say: Say) -> None:
    site, acceptors = client.site, await catch_up(client, say)
    views: dict[str, Fitness] = await client.call_all(AskFitness(), list(acceptors))
    if newer := [name for name, each in views.items() if max(each.levels) > levels.NEWEST]:
        raise InputError(f"{newer[0]} runs {views[newer[0]].release}; install that here, and run this again")
    if site.level == levels.NEWEST:
        await confirmation.confirm(client, list(acceptors))
        say(f"The site is already at level {site.level}.")
        return
    if absent := [name for name in _members(site, views) if name not in views]:
        raise Unavailable(
            f"the level is unchanged, as there is no answer from {' or '.join(absent)}; "
            "start it on the new release, on an empty disk if need be, and run this command again"
        )
    if old := [name for name, each in views.items() if levels.NEWEST not in each.levels]:
        raise InputError(f"the level is unchanged; first upgrade {', '.join(old)} to Vicinal {__version__}")

    async def dated() -> bytes:
        header = empty_edit(site, agreed_now_s(await ask_news(client, list(acceptors))))
        raised = msgspec.structs.replace(header, level=levels.NEWEST)
        return pack_configuration(raised, Contents(), client.authority.sign)

    # A starting node reads from the registrars or from its own cells, and must find the level either way.
    quorums = site.membership.quorums()
    quorums += (Quorum.of_majority(site.cell(cell.id).replicas) for cell in site.newest.cells)
    confirmation.expect(site.path, site.newest.number + 1, quorums)
    await propose(client, dated, acceptors, say)
    await confirmation.confirm(client, list(acceptors))
    say(f"The site is now at level {site.level}. No node can go back to an earlier release.")
    if (from_s := site.timing.start_s(site.newest.first_window)) > time.time() + 60 + site.timing.window_s:
        say(
            f"It waits behind a scheduled change, so windows before {format_time(from_s)} "
            "are still built without some of what is new."
        )


def _members(site: Site, views: dict[str, Fitness]) -> list[str]:
    """Every node, but for those that have been let go, or are listed and have yet to join."""
    placed = {node.name for node in site.placed_on()}
    names = (node.name for node in site.settings.nodes if node.name not in site.gone)
    return [name for name in names if name in placed or name in views or site.cells_of(name)]


def _standing(view: Fitness | None, obstacles: Obstacles | None) -> str:
    if view is None or obstacles is None:
        return "no answer"
    return _verdict(view.release, view.levels, obstacles.reasons)


def _verdict(release: str, spoken: Sequence[int], reasons: Sequence[str]) -> str:
    verdict = f"not safe to stop: {'; '.join(reasons)}" if reasons else "safe to stop"
    return f"release {release}, up to level {max(spoken)}, {verdict}"


def _obstacles_to_stopping(hub: HubStatus, heard: list[HubStatus]) -> list[str]:
    """A hub that lacks its twin's readings, or whose twin lacks its own, says so as a problem."""
    has_twin = any(each is not hub and not each.problems() for each in heard)
    return hub.problems() + ([] if has_twin else ["no other hub runs without a problem"])


def _next_step(site: Site, absent: list[str], releases: dict[str, str], safe: list[str]) -> str:
    if absent:
        return f"Next: start {', '.join(absent)}."
    others = [name for name, release in releases.items() if release != __version__]
    if ready := [name for name in others if name in safe]:
        return f"Next: stop {ready[0]}, install Vicinal {__version__} there, and start it."
    if others:
        return f"Next: wait until {' or '.join(others)} is safe to stop."
    if site.level < levels.NEWEST:
        return "Next: run `vicinal upgrade SITE --finish`. Until then, any node can go back."
    return "Every node runs this release, and there is nothing to finish."
