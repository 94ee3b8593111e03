"""`vicinal demo`"""

from pathlib import Path
from typing import Annotated

import typer


def command(
    gateways: Annotated[
        int | None, typer.Option(min=16, help="With 50 sensors each.", show_default="to suit this machine")
    ] = None,
    minutes: Annotated[float, typer.Option(min=0, max=1440, help="How long the outage lasts.")] = 1.5,
    look: Annotated[float, typer.Option(min=0, max=1440, help="Minutes to keep running afterwards.")] = 2,
    seed: Annotated[int, typer.Option(min=0, help="Picks the city, its weather and the outage.")] = 0,
) -> None:
    """Start a synthetic city, kill gateways as smoke drifts in, and show results beside the truth."""
    import contextlib
    import tempfile

    from vicinal.live import demo
    from vicinal.live.signals import interrupt_on_termination

    interrupt_on_termination()
    with (
        contextlib.suppress(KeyboardInterrupt),
        tempfile.TemporaryDirectory(prefix="vicinal-demo-") as folder,
    ):
        size = gateways or demo.gateways_to_suit()
        demo.run(Path(folder), size, minutes, look, seed, lambda line: print(line, flush=True))
