"""`vicinal whatif`"""

from pathlib import Path
from typing import Annotated

import typer

PATIENCE_S = 20


def command(
    site: Annotated[Path, typer.Argument(metavar="SITE", help="The site's folder, or a reader's bundle.")],
    silent: Annotated[
        list[str],
        typer.Option(
            metavar="LABEL=VALUE", help="The gateways with this label, or gateway_id=ID. May be repeated."
        ),
    ],
    minutes: Annotated[float, typer.Option(help="How long ago they died.")] = 10,
    confidence: Annotated[float, typer.Option(help="Of the bounds, from 0.5 to 0.999.")] = 0.95,
    json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Show each district's bound on a running site, had some gateways died. Nothing is changed."""
    import msgspec

    from vicinal.cli.console import show
    from vicinal.client import Client
    from vicinal.client.display import display_whatif
    from vicinal.schema.whatif import WhatIf

    with Client.for_site(site, timeout_s=PATIENCE_S) as client:
        answer = client.whatif(silent, minutes, confidence)
    if json:
        print(msgspec.json.encode(answer).decode())
    else:
        show(display_whatif(msgspec.convert(answer, WhatIf)))
