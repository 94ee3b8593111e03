"""`vicinal release`"""

import math
from typing import TYPE_CHECKING, Annotated

import typer

from vicinal.cli.holder import SiteArgument
from vicinal.core.errors import InputError

if TYPE_CHECKING:
    from vicinal.admin.release import Shift
    from vicinal.core.report import Withheld

_SHIFT = "Add this to the times, or with `measured` take off the clock's error. 0 says that they are right."


def command(
    site: SiteArgument,
    gateway: Annotated[str, typer.Option(metavar="ID", help="The gateway that withholds reports.")],
    only_list: Annotated[bool, typer.Option("--list", help="Only list the periods.")] = False,
    period: Annotated[list[str] | None, typer.Option(metavar="NAME", help="Only this period.")] = None,
    shift: Annotated[str | None, typer.Option(metavar="SECONDS", help=_SHIFT)] = None,
    discard: Annotated[bool, typer.Option("--discard", help="Give their readings up for good.")] = False,
) -> None:
    """List a gateway's withheld reports, and have it send them on your word that their times are right."""
    import asyncio

    from vicinal.admin.release import choose, release, withheld
    from vicinal.site.site import Site

    opened, how = Site.open(site), _shift_of(shift, discard)
    if (periods := asyncio.run(withheld(opened, gateway))) is None:
        if only_list or period or how:
            raise InputError(f"gateway {gateway!r} can only send all that it withholds, until it is upgraded")
        print(f"Gateway {gateway} released {asyncio.run(release(opened, gateway, None)):,} reports.")
        return
    for each in periods:
        print(_described(each))
    if only_list:
        return
    shifts_s = choose(periods, period or (), how)
    count = sum(each.reports for each in periods if each.name in shifts_s)
    if shifts_s:
        asyncio.run(release(opened, gateway, shifts_s))
    print(f"Gateway {gateway} {'discarded' if discard else 'released'} {count:,} reports.")
    if left := [
        each.name for each in periods if each.name not in shifts_s and each.name in (period or [each.name])
    ]:
        typer.echo(
            f"vicinal: not released, as their times are in doubt: {', '.join(left)}. Give --shift 0 if the "
            "sensors' clocks stamped them, --shift measured or SECONDS if the gateway's did, or --discard.",
            err=True,
        )
        raise typer.Exit(1)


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
