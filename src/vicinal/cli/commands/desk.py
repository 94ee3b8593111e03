"""`vicinal desk`"""

from pathlib import Path
from typing import Annotated

import typer


def command(
    bundle: Annotated[Path, typer.Argument(metavar="DIR", help="What `vicinal bundle --desk` wrote.")],
    bind: Annotated[
        str, typer.Option(metavar="HOST", help="It speaks plain HTTP, to the proxy.")
    ] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=1, max=65535)] = 8480,
) -> None:
    """Serve staff's write API, its forms and its log. Put oauth2-proxy in front."""
    from aiohttp import web

    from vicinal.client import Client
    from vicinal.core.process import start_logging
    from vicinal.desk.desk import Desk
    from vicinal.desk.jobs import Jobs
    from vicinal.desk.server import application
    from vicinal.logbook.book import Logbook
    from vicinal.logbook.keys import DeskKey
    from vicinal.logbook.settings import read_desk_settings
    from vicinal.site.locks import lock_folder
    from vicinal.site.settings import authority

    key, settings = DeskKey.load(bundle), read_desk_settings(bundle)
    with lock_folder(bundle), Client.for_site(bundle) as client:
        start_logging("desk")
        (desk := Desk(settings, Logbook.open(bundle, settings), key, client)).start()
        (jobs := Jobs(desk, bundle)).start()
        ready = f"The desk is at http://{authority(bind, port)}."
        web.run_app(
            application(desk, jobs),
            host=bind,
            port=port,
            access_log=None,
            print=lambda _: print(ready, flush=True),
        )
