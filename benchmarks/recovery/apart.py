"""The history check on separate machines, with faults from outside. README.md gives the commands."""

import os
import time
from pathlib import Path
from typing import Annotated

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
import typer

from vicinal.core.timing import Timing
from vicinal.live.harness import BOOT_S, LiveCity
from vicinal.live.schedule import sleep_until
from vicinal.testing.chaos import city, roles
from vicinal.testing.chaos.checkers.checker import judge as judge_record
from vicinal.testing.chaos.cluster import Field

app = roles.new_app(__doc__)


@app.command()
def prepare(
    site: roles.NewSite,
    nodes: roles.Nodes,
    gateways: int = 800,
    minutes: float = 8,
    seed: int = 0,
    history: roles.History = 60,
    cell_sensors: int | None = None,
    receiver: Annotated[
        str | None, typer.Option(help="HOST:PORT on the readers' machine, for alerts.")
    ] = None,
) -> None:
    """Write the site and its story."""
    addresses = roles.addresses_of(nodes)
    story = city.prepare(site, gateways, minutes, seed, Timing(), addresses, history, cell_sensors, receiver)
    print(f"Nodes start {BOOT_S - story.live_s} s before the run, and warm up until then.")


@app.command()
def central(site: roles.SitePath, node: roles.NodeName, start: roles.Start, data: roles.Data) -> None:
    """Warm one node, and run it until stopped. After a power loss, run the same command again."""
    with LiveCity(site, start, data) as live:
        if time.time() < live.boot_s:
            live.warm([node])
            os.sync()
        live.start_nodes([node])
        live.join([node])


@app.command()
def gateways(
    site: roles.SitePath,
    start: roles.Start,
    data: roles.Data,
    share: roles.Share = 0,
    of: roles.Shares = 1,
    linger: roles.Linger = 30,
) -> None:
    """Run every `of`th gateway with its sensors, and record what they sent."""
    with Field(site, start, data) as field:
        sleep_until(field.boot_s - roles.GATEWAYS_AHEAD_S)
        field.start_sensors(field.gateways[share::of])
        field.kill_dark()
        field.finish(f"share{share}", linger)


@app.command()
def readers(site: roles.SitePath, start: roles.Start, data: roles.Data, reads: float = 40) -> None:
    """Record what readers get. Run it once, on a machine that no partition cuts off."""
    with Field(site, start, data) as field:
        field.start_readers(reads)
        field.finish()


@app.command()
def judge(
    site: roles.SitePath,
    records: Annotated[list[Path], typer.Argument(help="DATA/records of the readers and all gateways.")],
    faults: Annotated[Path, typer.Option(help="One fault a line, as JSON.")],
    as_json: Annotated[bool, typer.Option("--json")] = False,
) -> None:
    """Check the record. It also judges again a folder that `vicinal chaos --keep` left."""
    verdict = judge_record(site, records, faults)
    print(msgspec.json.encode(verdict).decode() if as_json else verdict.describe())
    raise typer.Exit(verdict.exit_code)


if __name__ == "__main__":
    roles.run(app)
