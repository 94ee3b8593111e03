"""`vicinal test-alert`"""

from pathlib import Path
from typing import Annotated

import typer


def command(
    site: Annotated[Path, typer.Argument(metavar="SITE", help="The site's folder, or a node's bundle.")],
) -> None:
    """Send a marked test alert from this machine to every receiver. Exits 1 if any does not accept it."""
    import asyncio

    from vicinal.alerts.notify.test_message import send_test
    from vicinal.alerts.views import map_url
    from vicinal.core.errors import InputError
    from vicinal.site import alerts_file, paths
    from vicinal.site.site import Site

    opened, settings = Site.open(site), alerts_file.load(site)
    if not settings.has_receivers:
        raise InputError(f"{site / paths.ALERTS} lists no alertmanagers and no webhooks")
    receivers = asyncio.run(send_test(settings, map_url(opened, settings)))
    for receiver in receivers:
        print(f"{receiver.kind} {receiver.host}: {receiver.error or 'accepted'}")
    if any(receiver.error for receiver in receivers):
        raise typer.Exit(1)
