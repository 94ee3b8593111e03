"""`vicinal gateway`"""

import os
import sys
from pathlib import Path
from typing import Annotated

import typer

from vicinal.core.errors import InputError


def command(
    site: Annotated[
        Path, typer.Argument(metavar="SITE", help="The site's folder, or this gateway's bundle.")
    ],
    gateway_id: Annotated[str, typer.Option("--id", metavar="ID", help="The gateway's id in sensors.csv.")],
    data: Annotated[Path | None, typer.Option(metavar="DIR", help="Its spool. Default: inside SITE.")] = None,
    mqtt: Annotated[
        str,
        typer.Option(
            metavar="mqtt://HOST:PORT/TOPIC", help="Also take readings from this broker.", show_default=False
        ),
    ] = "",
    listen: Annotated[
        str,
        typer.Option(
            metavar="HOST", help="Take datagrams on this address. New sites use loopback.", show_default=False
        ),
    ] = "",
    hold: Annotated[bool, typer.Option("--hold", help="Make it stop sending, but go on spooling.")] = False,
    resume: Annotated[bool, typer.Option("--resume", help="Make it send again.")] = False,
    trust_clock: Annotated[
        bool, typer.Option("--trust-clock", help="Release reports that an unconfirmed clock filed.")
    ] = False,
    status: Annotated[bool, typer.Option("--status", help="Print its backlog and counters as JSON.")] = False,
) -> None:
    """Run one gateway, or steer one that is running."""
    import msgspec

    from vicinal.gateway import control
    from vicinal.site import paths
    from vicinal.site.gateway_file import GatewayFile

    if hold and resume:
        raise InputError("give --hold or --resume, not both")
    GatewayFile.load(site, gateway_id)
    data = data or paths.gateway_data(site, gateway_id)
    for asked, action in ((hold, control.hold), (resume, control.resume), (trust_clock, control.trust_clock)):
        if asked:
            control.require_gateway(data)
            action(data)
    if status:
        print(msgspec.json.format(msgspec.json.encode(control.read_status(data))).decode())
    if not (hold or resume or trust_clock or status):
        # A fresh interpreter under the same process id, so that the option parser does not stay in memory.
        arguments = str(site), gateway_id, str(data), mqtt, listen
        os.execv(sys.executable, [sys.executable, "-Pm", "vicinal.gateway", *arguments])
