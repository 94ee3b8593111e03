"""`vicinal mute`"""

from functools import partial
from typing import Annotated, Literal

import typer

from vicinal.cli.holder import GatewayOption, SiteArgument
from vicinal.core.errors import InputError

command = typer.Typer(no_args_is_help=True, help="Keep sensors out of alerts and estimates for a time.")

SensorOption = Annotated[str | None, typer.Option(metavar="ID", help="A sensor's id.")]


@command.command()
def add(
    site: SiteArgument,
    reason: Annotated[str, typer.Option(help="Why, for whoever reads the list.")],
    sensor: SensorOption = None,
    gateway: GatewayOption = None,
    hours: Annotated[float | None, typer.Option(help="How long it lasts.")] = None,
    until: Annotated[
        str | None, typer.Option(metavar="TIME", help="When it ends, in place of --hours.")
    ] = None,
) -> None:
    """Mute a sensor, or all of a gateway's. Their readings are still published."""
    from vicinal.admin import mutes
    from vicinal.core.settings.configuration import Mute
    from vicinal.schema.text import time_s

    if (hours is None) == (until is None):
        raise InputError("a mute needs an end: give one of --hours and --until")
    target, until_s = _target(sensor, gateway), time_s(until, "--until") if until else None

    def made_at(now_s: float) -> Mute:
        return Mute(*target, reason, now_s, now_s + 3600 * (hours or 0) if until_s is None else until_s)

    mutes.change(site, lambda opened, others, now_s: mutes.added(made_at(now_s), opened, others))


@command.command()
def remove(site: SiteArgument, sensor: SensorOption = None, gateway: GatewayOption = None) -> None:
    """End a mute now."""
    from vicinal.admin import mutes

    mutes.change(site, partial(mutes.removed, *_target(sensor, gateway)))


@command.command("list")
def list_(site: SiteArgument) -> None:
    """Show what is muted, until when, and why."""
    from vicinal.admin.mutes import current
    from vicinal.core.timing import time_text
    from vicinal.site.site import Site

    mutes, answered = current(Site.open(site))
    if not answered:
        print(f"No node answers, so this is only what {site} knows.")
    for mute in mutes:
        name = mute.id if mute.id.isprintable() else repr(mute.id)
        print(f"{mute.target}\t{name}\tuntil {time_text(mute.end_s)}\t{mute.reason}")
    if not mutes:
        print("Nothing is muted.")


def _target(sensor: str | None, gateway: str | None) -> tuple[Literal["sensor", "gateway"], str]:
    if sensor is not None and gateway is None:
        return "sensor", sensor
    if gateway is not None and sensor is None:
        return "gateway", gateway
    raise InputError("give exactly one of --sensor and --gateway")
