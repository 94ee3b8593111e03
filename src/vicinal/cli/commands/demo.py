"""`vicinal demo`"""

from pathlib import Path
from typing import Annotated

import typer


def command(
    gateways: Annotated[
        int | None, typer.Option(min=16, help="With 50 sensors each.", show_default="to suit this machine")
    ] = None,
    devices: Annotated[
        int | None,
        typer.Option(min=200, max=50_000, help="In place of a city, a country whose devices send to hubs."),
    ] = None,
    minutes: Annotated[float, typer.Option(min=0, max=1440, help="How long the outage lasts.")] = 1.5,
    look: Annotated[float, typer.Option(min=0, max=1440, help="Minutes to keep running afterwards.")] = 2,
    seed: Annotated[int, typer.Option(min=0, help="Picks the city, its weather and the outage.")] = 0,
) -> None:
    """Start a synthetic city, kill gateways as smoke drifts in, and show results beside the truth."""
    import contextlib
    import tempfile

    from vicinal.core.errors import InputError
    from vicinal.live import country_demo, demo
    from vicinal.live.signals import interrupt_on_termination

    if gateways and devices:
        raise InputError("give --gateways for a city or --devices for a country, not both")
    interrupt_on_termination()
    with (
        contextlib.suppress(KeyboardInterrupt),
        tempfile.TemporaryDirectory(prefix="vicinal-demo-") as folder,
    ):
        run, size = country_demo.run if devices else demo.run, devices or gateways or demo.gateways_to_suit()
        run(Path(folder), size, minutes, look, seed, lambda line: print(line, flush=True))
