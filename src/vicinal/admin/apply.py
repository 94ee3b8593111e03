"""The operator's side of a change of plan. It may be stopped at any point, and run again."""

import asyncio
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime

from vicinal.admin.client import Line, line_to
from vicinal.aio import monotonic_s
from vicinal.core.city import City
from vicinal.core.errors import InputError, Unavailable
from vicinal.node.messages.cluster import AskNews, News, Propose
from vicinal.replication.reconfiguration.messages import AskNotes, AskPlan, Notes, Packed, Turn
from vicinal.replication.reconfiguration.succession import TRANSFER_S
from vicinal.replication.store import FOREVER
from vicinal.site import changes, paths
from vicinal.site.cells import CELL_SENSORS, cut_cells
from vicinal.site.locks import lock_folder
from vicinal.site.plan import Cell, Header, Plan, checked_header, pack_plan, write_packed_plan
from vicinal.site.site import Site, check_city

LEAD_S = 60
DECISION_S = 45.0

Say = Callable[[str], None]


@dataclass(frozen=True)
class Wish:
    city: City | None = None
    add_nodes: tuple[str, ...] = ()
    """HOST:PORT"""
    retire_nodes: tuple[str, ...] = ()
    sensors_max: int | None = None
    lead_s: int = LEAD_S
    dry_run: bool = False
    retire_most: bool = False


def apply(site: Site, wish: Wish, say: Say) -> None:
    async def run() -> None:
        async with line_to(site) as line:
            with lock_folder(site.path / paths.GATEWAYS):
                await _apply(line, wish, say)

    asyncio.run(run())


async def _apply(line: Line, wish: Wish, say: Say) -> None:
    site = line.site
    known = len(site.plans)
    notes = await _catch_up(line, say)
    if len(site.plans) > known:
        say(f"Fetched plan {len(site.plans)} from the nodes, which this folder lacked.")
    old = site.plans[-1]
    city, sensors_max = wish.city or old.city, wish.sensors_max or old.sensors_max or CELL_SENSORS
    check_city(city, sensors_max)
    nodes = changes.chosen_nodes(site, wish.add_nodes, wish.retire_nodes)
    cells = cut_cells(city, [node.name for node in nodes], old.number + 1, sensors_max)
    differences = changes.describe(site, city, nodes, cells)
    if not differences:
        say(f"Nothing to change: plan {old.number} already has these sensors and nodes.")
        return
    for difference in differences:
        say(difference)
    if wish.dry_run:
        return
    if 2 * len(set(old.city.sensor_ids) - set(city.sensor_ids)) > len(old.city) and not wish.retire_most:
        raise InputError("that would retire most sensors: give the whole list, or add --retire-most")
    _check_all_answer(old.cells, notes)
    if admitted := changes.admit_nodes(site, nodes):
        await line.send_credentials(list(notes))
        for name in admitted:
            say(f"Make the files of node {name} with: vicinal bundle SITE --node {name} --out DIR")
        notes = await line.call_all(AskNotes(False))
    _check_majorities(cells, notes)
    timing, now_s = site.settings.timing, await _now_s(line, list(notes))
    if old.first_window > timing.window_at(now_s):
        raise InputError(f"plan {old.number} only begins at {_start(site)}; apply the next change after that")
    first_window = math.ceil((now_s + wish.lead_s) / timing.window_s)
    header = Header(site.id, timing, old.number + 1, first_window, cells, tuple(nodes), sensors_max)
    await _propose(line, pack_plan(header, city, line.authority.sign), notes, say)
    say(f"Plan {header.number} applies from {_start(site)}.")
    await asyncio.sleep(0.5)
    notes = await line.call_all(AskNotes(False), list(notes))
    lacking = [
        n.name for n in site.settings.nodes if n.name not in notes or notes[n.name].turn[0] < header.number
    ]
    if lacking:
        say(f"Not yet on {', '.join(lacking)}. A node fetches it from the others once it can reach them.")


async def _catch_up(line: Line, say: Say, names: list[str] | None = None) -> dict[str, Notes]:
    """Brings the folder up to the nodes' plans and credentials. Returns the notes of those that answer."""
    site = line.site
    answered = await line.fetch_credentials(names)
    notes: dict[str, Notes] = await line.call_all(AskNotes(False), answered)
    for name in line.strangers() if names is None else ():
        say(f"The certificate of {name} is revoked or unknown, so it counts as down.")
    if not notes:
        raise Unavailable("no node answers, and changes are made through running nodes; see `vicinal status`")
    ahead = max(notes, key=lambda name: notes[name].turn)
    while len(site.plans) < notes[ahead].turn[0]:
        packed: Packed = await line.call(ahead, AskPlan(len(site.plans) + 1), TRANSFER_S)
        try:
            checked_header(packed.plan, site.plans[-1], site.path)
        except InputError as error:
            raise InputError(
                f"node {ahead} cannot be trusted: {error}; revoke and replace that node"
            ) from None
        site.extend([Plan.read(write_packed_plan(site.path, packed.plan), site.newest)])
    if issued := changes.follow_plan(site):
        say(f"New gateways need their files: {changes.some(issued)}. See `vicinal bundle SITE --gateway ID`.")
    await line.send_credentials(answered)
    return notes


def _check_all_answer(cells: Sequence[Cell], notes: dict[str, Notes]) -> None:
    if absent := sorted({name for cell in cells for name in cell.replicas} - notes.keys()):
        raise Unavailable(
            f"the plan is unchanged, because every node that holds a cell must know of a change, and there "
            f"is no answer from {' or '.join(absent)}; start or replace it, and run this command again"
        )


def _check_majorities(cells: Sequence[Cell], notes: dict[str, Notes]) -> None:
    for cell in cells:
        absent = [name for name in cell.replicas if name not in notes]
        if 2 * len(absent) >= len(cell.replicas):
            raise Unavailable(
                f"the plan is unchanged, because cell {cell.id} would have no majority without "
                f"{' and '.join(absent)}; start those nodes, and run this command again"
            )


async def _now_s(line: Line, names: list[str]) -> float:
    news: dict[str, News] = await line.call_all(AskNews(line.access.revision), names)
    times = sorted(each.now_s for each in news.values() if each.now_s is not None)
    if not times:
        raise Unavailable("the nodes do not yet agree on the time; see `vicinal status`")
    return times[len(times) // 2]


async def _propose(line: Line, packed: bytes, notes: dict[str, Notes], say: Say) -> None:
    site, reasons = line.site, []
    turn = max(each.turn for each in notes.values())
    for registrar in [name for name in site.plans[-1].cells[0].replicas if name in notes]:
        try:
            await line.call(registrar, Propose(turn, packed), DECISION_S)
        except Unavailable as error:
            reasons.append(str(error))
        if await _decided(line, turn, list(notes)):
            await _catch_up(line, say, list(notes))
            if len(site.plans) > turn[0] and site.plans[turn[0]].packed() == packed:
                return
            raise Unavailable(f"the change was not made: {'; '.join(reasons) or 'another came first'}")
    raise Unavailable(f"the change is not confirmed: {'; '.join(reasons)}. Running this again is safe")


async def _decided(line: Line, turn: Turn, names: list[str]) -> bool:
    """Waits while the turn has seals, since the nodes then finish it themselves."""
    deadline_s = monotonic_s() + DECISION_S
    while True:
        notes: dict[str, Notes] = await line.call_all(AskNotes(False), names)
        if any(each.turn > turn for each in notes.values()):
            return True
        if all(each.fence == FOREVER for each in notes.values()) or monotonic_s() > deadline_s:
            return False
        await asyncio.sleep(0.5)


def _start(site: Site) -> str:
    start_s = site.settings.timing.start_s(site.plans[-1].first_window)
    return f"{datetime.fromtimestamp(start_s, UTC):%Y-%m-%dT%H:%M:%SZ}"
