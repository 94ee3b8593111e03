"""`vicinal bench`"""

import sys
from pathlib import Path
from typing import Annotated

import typer

from vicinal.testing.bench.fault import Fault, Transport


def command(
    gateways: Annotated[int, typer.Option(min=4, help="In the whole city.")] = 800,
    sensors_per_gateway: Annotated[int, typer.Option(min=1, help="On average.")] = 50,
    minutes: Annotated[
        float, typer.Option(min=0, max=1440, help="How long to measure, after a warm-up.")
    ] = 3,
    cores: Annotated[int, typer.Option(min=1, help="For each central node.")] = 2,
    reads: Annotated[int, typer.Option(min=0, max=100_000, help="Reads a second, offered open loop.")] = 500,
    fault: Annotated[
        Fault,
        typer.Option(
            help="Kill or pause the publishing node, stall all for 20 s, kill a zone of three, "
            "or break every gateway's connections at once, which implies --light."
        ),
    ] = Fault.NONE,
    seed: Annotated[int, typer.Option(min=0, help="Picks the city, its weather and the outage.")] = 0,
    nodes: Annotated[int, typer.Option(min=3, max=64, help="Central nodes.")] = 3,
    light: Annotated[
        bool,
        typer.Option("--light", help="Send real reports from a few processes, made ahead of each close."),
    ] = False,
    loss: Annotated[
        float, typer.Option(min=0, max=0.5, help="The share of readings lost, in bursts.")
    ] = 0.02,
    flap: Annotated[
        float,
        typer.Option(
            min=0,
            max=0.5,
            help="The share of gateways, drawn anew, that report a window late. Implies --light.",
        ),
    ] = 0,
    transport: Annotated[
        Transport, typer.Option(help="With https, gateways send no datagrams to nodes, as old ones do not.")
    ] = Transport.AUTO,
    history: Annotated[
        int, typer.Option(min=0, help="Windows that nodes learn from before they start.")
    ] = 60,
    aged: Annotated[
        bool, typer.Option("--aged", help="Give the models eight days of made-up habits, as they will have.")
    ] = False,
    keep: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="Run in this new folder, and keep the site and its logs."),
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print one object.")] = False,
) -> None:
    """Run the substation outage live, and check every answer. Exits 1 if a promise is broken."""
    import tempfile

    import msgspec

    from vicinal.live.signals import interrupt_on_termination
    from vicinal.testing.bench import run as bench
    from vicinal.testing.bench.display import describe

    interrupt_on_termination()
    trial = bench.Trial(
        gateways,
        minutes,
        cores,
        reads,
        fault,
        seed,
        nodes,
        history=history,
        light=light,
        loss=loss,
        flap=flap,
        aged=aged,
        transport=transport,
        sensors_per_gateway=sensors_per_gateway,
    )
    with tempfile.TemporaryDirectory(prefix="vicinal-bench-") as scratch:
        result = bench.run(trial, keep or Path(scratch), lambda line: print(line, file=sys.stderr))
    print(msgspec.json.encode(result.flat()).decode() if as_json else describe(result))
    if result.outcome.broken:
        raise typer.Exit(1)
