"""`vicinal up`"""

import contextlib
from pathlib import Path
from typing import Annotated

import typer


def command(
    site: Annotated[Path, typer.Argument(help="A folder written by `vicinal init`.")],
    gateways_per_process: Annotated[
        int, typer.Option(min=1, help="Let gateways share processes, for a city too large for this machine.")
    ] = 1,
) -> None:
    """Start every central node, hub and gateway of a site on this machine.

    SITE/data/pids.json lists the processes. One that is killed stays dead. Ctrl-C ends them all.
    """
    from vicinal.live.signals import interrupt_on_termination
    from vicinal.live.up import run

    interrupt_on_termination()
    with contextlib.suppress(KeyboardInterrupt):
        run(site, gateways_per_process, lambda line: print(line, flush=True))
