"""A survey, for people."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from rich.console import RenderableType
from rich.table import Table
from rich.text import Text

from vicinal.client.survey import CellView, NodeView, Survey
from vicinal.core.reports.report import TO_DECLARE
from vicinal.core.timing import time_text
from vicinal.schema.health import Status
from vicinal.schema.upstream import HubStatus
from vicinal.schema.whatif import Bound, WhatIf

LINES_MAX = 10
NAMES_MAX = 8


def display(survey: Survey) -> Iterator[RenderableType]:
    """Ids and notices come from outside, so all is plain text and never markup."""
    yield Text("The site is healthy" if survey.healthy else "The site is not healthy", "bold")
    yield _table(("Node", "Address", "State"), map(_node, survey.nodes))
    if survey.hubs:
        yield _table(("Hub", "State", "Backlog"), map(_hub, survey.hubs))
    if not survey.cells:
        return
    yield Text(f"C extension: {_extension(survey)}")
    yield _table(
        ("Cell", "State", "Newest window closed", "Delay", "Reports to absorb"), map(_cell, survey.cells)
    )
    if survey.under_replicated:
        yield Text(f"Cells with under three working replicas: {survey.under_replicated:,}", "bold")
    down = [node for node in survey.nodes if node.is_down()]
    if len(down) > 1 and not all(c.majority for c in survey.cells):
        yield Text(
            "Start the nodes that are down. If two of a cell's are gone for good, see `vicinal rebuild`."
        )
    if survey.moving:
        yield Text(f"Cells with a replica that is moving: {len(survey.moving):,}", "bold")
    silent = f"{len(survey.silent_gateways):,}"
    if cells := ", ".join(survey.silence_unknown):
        silent = f"not known for {cells}, so ask again" + (
            f"; {silent} elsewhere" if survey.silent_gateways else ""
        )
    if survey.silent_gateways or not survey.hubs:
        yield from _section(f"Silent gateways: {silent}", _silent(survey))
    if survey.outages:
        yield from _section(
            f"Open outages: {len(survey.outages):,}", [each.summary for each in survey.outages]
        )
    behind = [f"{each.gateway}: {each.backlog:,}" for each in survey.gateways if each.backlog]
    if behind or not survey.hubs:
        yield from _section(f"Backlog: {survey.backlog:,} reports on {len(behind):,} gateways", behind)
    yield from _notices(survey)
    yield from _troubles(survey)
    yield from _coverage(survey)


def _troubles(survey: Survey) -> Iterator[RenderableType]:
    problems = [f"{n.name}: {text}" for n in survey.nodes if n.status for text in n.status.problems]
    problems += [f"{each.gateway}: {text}" for each in survey.gateways for text in each.problems()]
    problems += [f"{each.hub}: {text}" for each in survey.hubs for text in each.problems()]
    if problems:
        yield from _section("Problems", problems)
    harmless = (
        (node, each) for node, found in survey.diagnoses.items() for each in found if not each.is_problem
    )
    if strains := [f"{node}: {each.text}" for node, each in harmless]:
        yield from _section("Disks, links and cores", strains)
    if warnings := _warnings(survey):
        yield from _section("Warnings", warnings)


def _warnings(survey: Survey) -> list[str]:
    """Each once. Unless every node gives it, it names those that do."""
    statuses, givers = [node.status for node in survey.nodes if node.status], dict[str, list[str]]()
    for status in statuses:
        for text in dict.fromkeys(status.warnings):
            givers.setdefault(text, []).append(status.node)
    return [
        text if len(own) == len(survey.nodes) else f"{', '.join(own)}: {text}" for text, own in givers.items()
    ]


def _notices(survey: Survey) -> Iterator[RenderableType]:
    if fallen_back := sum(node.status.fallen_back for node in survey.nodes if node.status):
        yield Text(f"Gateways that have fallen back from UDP to HTTPS: {fallen_back:,}", "bold")
    if notices := [f"{each.gateway}: {notice}" for each in survey.gateways for notice in each.notices]:
        yield from _section("Notices from gateways", notices)
    if notices := [f"{each.hub}: {notice}" for each in survey.hubs for notice in each.news.notices]:
        yield from _section("Notices from hubs", notices)
    senders = [*survey.gateways, *(each.news for each in survey.hubs)]
    if guesses := {text: None for each in senders for text in each.guesses}:
        whose = "hubs and gateways" if survey.hubs else "gateways"
        yield Text(f"Guesses by {whose}, each with a line for inputs.toml that declares it", "bold")
        for guess, _, line in (text.partition(TO_DECLARE) for text in list(guesses)[:LINES_MAX]):
            yield from (_plain(f"  {guess}"), _plain(f"    {line}"))


def display_whatif(answer: WhatIf) -> Iterator[RenderableType]:
    def bound(row: Bound) -> str:
        if row.mean is None:
            return "unknown"
        return f"{row.mean:.4g} ({'exact' if row.status == 'exact' else f'{row.lo:.4g} to {row.hi:.4g}'})"

    minutes = min((row.silent_s for row in answer.results), default=0) / 60
    yield Text(f"Gateways silent for {minutes:.3g} min: {len(answer.gateways):,}", "bold")
    yield _table(
        ("District", "Kind", f"Would be ({100 * answer.confidence:g}% bound)", "Heard", "Is", "Undecided"),
        (
            (
                row.id,
                f"{row.kind} {row.stat}, {row.unit}",
                bound(row),
                f"{row.observed:.0%}",
                bound(row.actual),
                ", ".join(row.undecided),
            )
            for row in answer.results
        ),
    )
    yield Text("Those gateways have no sensors in any other district.")
    yield Text("The order of repair", "bold")
    yield _table(
        ("Gateway", "Narrows the bounds by", "Settles"),
        (
            (each.id, f"{each.gain:.0%}", "; ".join(f"{key.rule} in {key.district}" for key in each.settles))
            for each in answer.repairs
        ),
    )


def _extension(survey: Survey) -> str:
    if lacking := [node.name for node in survey.nodes if node.status and not node.status.c_extension]:
        return f"not on {', '.join(lacking)}. To use less CPU, reinstall there with a C compiler"
    return "in use"


def _node(node: NodeView) -> tuple[str, ...]:
    if node.status:
        return node.name, node.url, _state(node.status)
    state = "down" if node.is_down() else "overloaded" if node.overloaded else "running, but gives no status"
    return node.name, node.url, f"{state}: {node.error}"


def _hub(hub: HubStatus) -> tuple[str, ...]:
    if hub.is_silent():
        return hub.hub, "not heard" if hub.silent_s is None else f"silent for {hub.silent_s:,.0f} s", ""
    return hub.hub, "up, with a problem" if hub.problems() else "up", f"{hub.news.backlog:,}"


def _state(status: Status) -> str:
    notes = []
    if behind := [
        cell for cell in status.cells if not cell.caught_up or cell.catch_up_done < cell.catch_up_total
    ]:
        done, total = sum(cell.catch_up_done for cell in behind), sum(cell.catch_up_total for cell in behind)
        notes.append(f"catching up: {done:,} of {total:,} windows" if total else "catching up")
    if not all(cell.majority for cell in status.cells):
        notes.append("no majority")
    if unheard := [peer for peer, heard in status.peers.items() if not heard]:
        notes.append(f"cannot hear {', '.join(unheard)}")
    return "; ".join(notes) or ("up, spare" if status.node in status.spares else "up")


def _cell(cell: CellView) -> tuple[str, ...]:
    newest = "none yet"
    if cell.newest_close_s is not None:
        newest = f"{time_text(cell.newest_close_s)}, {cell.age_s:,.0f} s ago"
    state = "ended" if cell.ended else "overdue" if cell.overdue else "late" if cell.late else "on time"
    delay = "" if cell.delay_s is None else f"{cell.delay_s:.2f} s"
    return cell.cell, state if cell.majority else "no majority", newest, delay, f"{cell.pending_reports:,}"


def _silent(survey: Survey) -> list[str]:
    groups = defaultdict(list)
    for each in survey.silent_gateways:
        groups[each.since].append(each.gateway)
    return [
        f"since {since}: {', '.join(names[:NAMES_MAX])}"
        + (f" and {len(names) - NAMES_MAX:,} more" if len(names) > NAMES_MAX else "")
        for since, names in groups.items()
    ]


def _coverage(survey: Survey) -> Iterator[RenderableType]:
    """Pooled over cells."""
    held: dict[tuple[str, str, float], dict[str, list[tuple[float, float]]]] = {}
    for each in (each for cell in survey.cells for each in cell.coverage):
        if each.coverage is not None and each.samples:
            sources = held.setdefault((each.scope, each.kind, each.confidence), defaultdict(list))
            sources[each.source].append((each.coverage, each.samples))

    def pooled(parts: list[tuple[float, float]]) -> str:
        samples = sum(count for _, count in parts)
        return (
            f"{sum(share * count for share, count in parts) / samples:.1%} of {samples:,.0f}" if parts else ""
        )

    rows = [
        (f"{scope} {kind}", f"{confidence:.1%}", pooled(sources["shadow"]), pooled(sources["late"]))
        for (scope, kind, confidence), sources in sorted(held.items())
    ]
    yield Text()
    heads = ("Live coverage", "Target", "In shadow outages", "By late data")
    yield _table(heads, rows) if rows else Text("Live coverage: no bounds have been checked yet")


def _section(title: str, lines: list[str]) -> Iterator[RenderableType]:
    yield Text(title, "bold")
    yield from (_plain(f"  {line}") for line in lines[:LINES_MAX])
    if len(lines) > LINES_MAX:
        yield Text(f"  and {len(lines) - LINES_MAX:,} more; --json lists them all")


def _table(heads: tuple[str, ...], rows: Iterable[tuple[str, ...]]) -> Table:
    table = Table(*heads, box=None, pad_edge=False)
    for row in rows:
        table.add_row(*map(_plain, row))
    table.add_row()
    return table


def _plain(text: str) -> Text:
    return Text("".join(char if char.isprintable() else repr(char)[1:-1] for char in text))
