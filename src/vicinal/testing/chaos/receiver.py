"""A run's webhook, which also stands in for Alertmanager. It writes down each message, and when it came."""

import contextlib
import time
from collections.abc import AsyncIterator
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
from aiohttp import web

from vicinal.testing.chaos.history import RECEIVED, Received, load_alert_file


@contextlib.asynccontextmanager
async def receiving(site_path: Path, folder: Path) -> AsyncIterator[None]:
    """Listens at the address that the site's `alerts.toml` gives."""
    address = urlsplit(load_alert_file(site_path).webhooks[0])
    with (folder / RECEIVED).open("wb") as file:

        async def take(request: web.BaseRequest) -> web.Response:
            body, alertmanager = (await request.content.read()).decode(), request.path == "/api/v2/alerts"
            if alertmanager and request.method == "GET":  # A restored node asks what is firing.
                return web.json_response([])
            file.write(msgspec.json.encode(Received(time.time(), body, alertmanager)) + b"\n")
            return web.Response(status=204)

        runner = web.ServerRunner(web.Server(take, access_log=None), shutdown_timeout=1)
        await runner.setup()
        try:
            await web.TCPSite(runner, address.hostname, address.port).start()
            yield
        finally:
            await runner.cleanup()
