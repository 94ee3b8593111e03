"""`vicinal release`"""

import math
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NamedTuple

import typer

from vicinal.cli.holder import HubOption, SiteArgument
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.sensors.groups import hub_of, hub_sender, title_of

if TYPE_CHECKING:
    from vicinal.admin.client import AdminClient
    from vicinal.admin.release import Shift
    from vicinal.core.reports.report import Withheld

_SHIFT = "Add this to the times, or with `measured` take off the clock's error. 0 says that they are right."
GATEWAYS_AT_ONCE = 256


class _Options(NamedTuple):
    only_list: bool
    names: list[str]
    how: "Shift"


def command(
    site: SiteArgument,
    gateway: Annotated[str, typer.Option(metavar="ID", help="The gateway that withholds reports.")] = "",
    hub: HubOption = None,
    every: Annotated[
        bool, typer.Option("--all", help="Every gateway or hub that withholds reports.")
    ] = False,
    only_list: Annotated[bool, typer.Option("--list", help="Only list the periods.")] = False,
    period: Annotated[list[str] | None, typer.Option(metavar="NAME", help="Only this period.")] = None,
    shift: Annotated[str | None, typer.Option(metavar="SECONDS", help=_SHIFT)] = None,
    discard: Annotated[bool, typer.Option("--discard", help="Give their readings up for good.")] = False,
) -> None:
    """List a gateway's withheld reports, and have it send them on your word that their times are right."""
    import asyncio

    from vicinal.admin.client import connected
    from vicinal.site.site import Site

    if sum(map(bool, (gateway, hub, every))) != 1:
        raise InputError("give --gateway ID or --all, or --hub NAME")
    gateway = hub_sender(hub) if hub else gateway
    opened, options = Site.open(site), _Options(only_list, period or [], _shift_of(shift, discard))
    if every and isinstance(options.how, float) and options.how:
        raise InputError("one shift seldom suits several gateways: name one with --gateway")
    gateways = _withholding(site) if every else []

    async def main() -> bool:
        async with connected(opened) as nodes:
            if every:
                return await _serve_all(nodes, gateways, options)
            return bool(await _serve(nodes, gateway, options))

    if not asyncio.run(main()):
        raise typer.Exit(1)


def _withholding(site: Path) -> list[str]:
    """The gateways that `vicinal status` names for it."""
    from vicinal.client import Client
    from vicinal.client.survey import survey
    from vicinal.site.settings import read_settings

    with Client.for_site(site) as client:
        found = survey(client.transport, [node.name for node in read_settings(site).nodes])
    if not any(node.status for node in found.nodes):
        raise Unavailable("no node answers")
    hubs = [hub_sender(each.hub) for each in found.hubs if each.news.withheld]
    return sorted(each.gateway for each in found.gateways if each.withheld) + hubs


async def _serve_all(nodes: "AdminClient", gateways: list[str], options: _Options) -> bool:
    """One gateway's failure stops no other."""
    import asyncio

    from vicinal.node.messages.cluster import AskNews

    turns = asyncio.Semaphore(GATEWAYS_AT_ONCE)

    async def serve(gateway: str) -> bool | None:
        async with turns:
            try:
                return await _serve(nodes, gateway, options, among_others=True)
            except (InputError, Unavailable) as error:
                typer.echo(f"vicinal: {hub_of(gateway) or gateway}: {error}", err=True)
                return False

    if not gateways:
        print("No gateway withholds reports.")
    await nodes.call_all(AskNews(nodes.access.revision))  # Opens the connections, which they all share.
    results = await asyncio.gather(*map(serve, gateways))
    if options.names and set(results) <= {None}:
        raise InputError(f"no gateway withholds a period {min(options.names)!r}")
    return False not in results


async def _serve(
    nodes: "AdminClient", gateway: str, options: _Options, among_others: bool = False
) -> bool | None:
    """Returns whether it left none of the periods that were asked for, or None if it has none so named."""
    from vicinal.admin.release import choose, release, withheld

    name, title = (hub, f"Hub {hub}") if (hub := hub_of(gateway)) else (gateway, f"Gateway {gateway}")
    (only_list, names, how), prefix = options, f"{name}  " if among_others else ""
    if (periods := await withheld(nodes, gateway)) is None:
        if only_list or names or how or (among_others and how is None):
            remedy = "until it is upgraded, give --shift 0 for that"
            raise InputError(f"{title_of(gateway)} can only send all that it withholds: {remedy}")
        print(f"{title} released {await release(nodes, gateway, None):,} reports.")
        return True
    for each in periods:
        print(prefix + _described(each))
    if only_list:
        if not periods:
            print(f"{title} withholds no reports.")
        return True
    if among_others and names and not (names := [each.name for each in periods if each.name in names]):
        return None
    shifts_s = choose(periods, names, how)
    count = sum(each.reports for each in periods if each.name in shifts_s)
    if shifts_s:
        await release(nodes, gateway, shifts_s)
    print(f"{title} {'discarded' if how == 'discard' else 'released'} {count:,} reports.")
    left = [each.name for each in periods if each.name not in shifts_s and (each.name in names or not names)]
    if left:
        typer.echo(
            f"vicinal: {prefix}not released, as their times are in doubt: {', '.join(left)}. Give --shift 0 "
            "if the sensors' clocks stamped them, --shift measured or SECONDS if the gateway's did, or "
            "--discard.",
            err=True,
        )
    return not left


def _shift_of(text: str | None, discard: bool) -> "Shift":
    if discard:
        if text is not None:
            raise InputError("give --shift or --discard, not both")
        return "discard"
    if text is None:
        return None
    if text == "measured":
        return "measured"
    try:
        seconds = float(text)
    except ValueError:
        seconds = math.nan
    if not abs(seconds) < 1e10:
        raise InputError(f"--shift takes a number of seconds or `measured`, not {text!r}")
    return seconds


def _described(period: "Withheld") -> str:
    from vicinal.core.timing import time_text

    error = "error unknown"
    if period.ahead_s is not None:
        error = f"clock {abs(period.ahead_s):,.1f} s {'ahead' if period.ahead_s > 0 else 'behind'}"
    times = f"{time_text(period.start_s)} to {time_text(period.end_s)}"
    return f"{period.name}  {times}  {period.reports:,} reports  {error}: {period.cause}"
