"""`vicinal chaos`"""

import sys
from functools import partial
from pathlib import Path
from typing import Annotated

import typer


def command(
    gateways: Annotated[int, typer.Option(min=8, max=1000, help="With 50 sensors each.")] = 40,
    devices: Annotated[
        int | None,
        typer.Option(min=200, max=250_000, help="In place of a city, a country whose hubs fail too."),
    ] = None,
    broker: Annotated[
        str,
        typer.Option(metavar="URL", help="For --devices: mqtt://HOST:PORT, in place of its own Mosquitto."),
    ] = "",
    minutes: Annotated[float, typer.Option(min=0, max=120, help="About three faults fit in each.")] = 10,
    seed: Annotated[int, typer.Option(min=0, help="Picks the city, its outages and the faults.")] = 0,
    reads: Annotated[int, typer.Option(min=1, max=2000, help="Recorded reads a second.")] = 40,
    fault: Annotated[
        list[str] | None, typer.Option(metavar="KIND", help="Only this kind. Repeat it for more.")
    ] = None,
    window: Annotated[int, typer.Option(min=2, max=10, help="Seconds. Shorter ones fit more faults.")] = 10,
    nodes: Annotated[int, typer.Option(min=3, max=16, help="Central nodes, at the start.")] = 3,
    cells: Annotated[int, typer.Option(min=1, help="About how many cells to cut the city into.")] = 1,
    zones: Annotated[bool, typer.Option("--zones", help="Put the nodes in three zones.")] = False,
    spares: Annotated[int, typer.Option(min=0, max=6, help="More nodes, which replace those that die.")] = 0,
    archive: Annotated[
        bool, typer.Option("--archive", help="Evict history to MinIO, and fail that too.")
    ] = False,
    mixed: Annotated[
        bool, typer.Option("--mixed", help="Add partners' sensors, such as hourly means, and a heat plan.")
    ] = False,
    grey: Annotated[
        bool, typer.Option("--grey", help="Half fail disks, links and cores, which `status` must name.")
    ] = False,
    recuts: Annotated[
        bool, typer.Option("--recuts", help="Every fourth step adds or retires nodes, or recuts the city.")
    ] = False,
    history: Annotated[
        int | None, typer.Option(min=0, help="Windows to write on the nodes' disks beforehand.")
    ] = None,
    node_command: Annotated[
        str | None, typer.Option(help="In place of `vicinal central`. It is given the same arguments.")
    ] = None,
    upgrade_from: Annotated[
        str,
        typer.Option(metavar="COMMAND", help="For `--fault upgrade`: the `vicinal` of the release before."),
    ] = "",
    keep: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="Run in this new folder, and keep the site, logs and record."),
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print one object.")] = False,
) -> None:
    """Fail central nodes under load, and check what clients saw. Exits 1 on a violation, 3 if in doubt."""
    import shlex
    import tempfile

    import msgspec

    from vicinal.core.errors import InputError
    from vicinal.live.signals import interrupt_on_termination
    from vicinal.testing.chaos.cluster import NODE_COMMAND
    from vicinal.testing.chaos.hubs import run as hubs
    from vicinal.testing.chaos.packets import enter_own_network
    from vicinal.testing.chaos.run import Trial, run

    interrupt_on_termination()
    starter = shlex.split(node_command) if node_command else NODE_COMMAND
    old = tuple(shlex.split(upgrade_from))
    trial = Trial(
        gateways,
        minutes,
        seed,
        reads,
        () if devices else fault or (),
        window,
        history,
        starter,
        nodes,
        cells,
        recuts,
        old,
        zones,
        spares,
        archive,
        mixed,
        grey,
    )
    if (
        trial != Trial(minutes=minutes, seed=seed, window_s=window, cells=cells, recuts=recuts, grey=grey)
        if devices
        else broker
    ):
        raise InputError(
            "--devices goes only with --minutes, --seed, --fault, --window,"
            " --cells, --recuts, --grey and --broker"
        )
    if trial.is_shaped and not devices:
        enter_own_network()
    with tempfile.TemporaryDirectory(prefix="vicinal-chaos-") as scratch:
        folder, say = (keep or Path(scratch)).absolute(), partial(print, file=sys.stderr)
        if devices:
            kinds = fault or (hubs.GREY_KINDS if grey else ())
            verdict = hubs.run(
                hubs.Trial(devices, minutes, seed, kinds, window, cells, broker, recuts), folder, say
            )
        else:
            verdict = run(trial, folder, say)
    print(msgspec.json.encode(verdict).decode() if as_json else verdict.describe())
    raise typer.Exit(verdict.exit_code)
