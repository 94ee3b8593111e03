"""The options and start-up of the benchmarks that run one role on each machine.

The roles never talk to each other. They share a prepared site, and the time at which the run starts.
"""

import contextlib
import sys
from pathlib import Path
from typing import Annotated

import typer

from vicinal.core.errors import VicinalError
from vicinal.live.signals import interrupt_on_termination

GATEWAYS_AHEAD_S = 10

NewSite = Annotated[Path, typer.Argument(help="A new folder.")]
Nodes = Annotated[str, typer.Option(help="HOST:PORT,... or a number of nodes on this machine.")]
History = Annotated[int, typer.Option(help="Windows that nodes learn from before they start.")]
SitePath = Annotated[Path, typer.Argument(help="The prepared site. It is only read.")]
Start = Annotated[float, typer.Option(help="When measuring starts, in Unix seconds. The same for all.")]
Data = Annotated[Path, typer.Option(help="This role's own folder, for its stores, spools, logs and records.")]
NodeName = Annotated[str, typer.Option(help="n1, n2, ...")]
Share = Annotated[int, typer.Option(help="This machine's number, from 0.")]
Shares = Annotated[int, typer.Option(min=1, help="How many machines run gateways.")]
Linger = Annotated[float, typer.Option(help="Seconds to keep running after the end.")]


def new_app(help_text: str | None) -> typer.Typer:
    return typer.Typer(
        no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False, help=help_text
    )


def addresses_of(nodes: str) -> int | list[str]:
    return int(nodes) if nodes.isdecimal() else nodes.split(",")


def run(app: typer.Typer) -> None:
    """Cleans up whichever signal stops it."""
    interrupt_on_termination()
    try:
        with contextlib.suppress(KeyboardInterrupt):
            app()
    except VicinalError as error:
        sys.exit(str(error))
