"""`POST /v1/readings`: takes the same payloads as MQTT, from a device or a network server's webhook."""

import contextlib
import hmac
import ssl
import time
from collections.abc import AsyncIterator

from aiohttp import web

from vicinal.core.errors import InputError
from vicinal.gateway.inputs.readings import MESSAGE_BYTES_MAX, Message
from vicinal.gateway.inputs.receiver import Receiver
from vicinal.gateway.inputs.settings import HttpSettings
from vicinal.site.settings import authority

PROBLEMS_SHOWN = 10


@contextlib.asynccontextmanager
async def serving(settings: HttpSettings, receiver: Receiver) -> AsyncIterator[None]:
    """Serves `POST /v1/readings`. It answers 202 if all of a message was taken, and else 422 with reasons."""
    expected, port = f"Bearer {settings.token}".encode(), settings.port or receiver.core.file.udp_port

    async def take(request: web.Request) -> web.Response:
        shown = request.headers.get("Authorization", "").encode(errors="surrogateescape")
        if not hmac.compare_digest(shown, expected):
            receiver.core.counters["unauthorized"] += 1
            problem = "send the token of inputs.toml as `Authorization: Bearer TOKEN`"
            return web.json_response(
                {"problems": [problem]}, status=401, headers={"WWW-Authenticate": "Bearer"}
            )
        parsed = receiver.receive(Message(await request.read(), time.time()))
        problems = parsed.problems + [f"{name!r} is not on this gateway's list" for name in parsed.unknown]
        answer = {"readings": len(parsed.readings), "problems": problems[:PROBLEMS_SHOWN]}
        return web.json_response(answer, status=422 if problems else 202)

    app = web.Application(client_max_size=MESSAGE_BYTES_MAX)
    app.router.add_post("/v1/readings", take)
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=1.0)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, settings.host, port, ssl_context=_tls_context(settings)).start()
        except OSError as error:
            raise InputError(f"cannot serve HTTP on {authority(settings.host, port)}: {error}") from None
        yield
    finally:
        await runner.cleanup()


def _tls_context(settings: HttpSettings) -> ssl.SSLContext | None:
    if not settings.cert_file:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(settings.cert_file, settings.key_file)
    except OSError as error:
        raise InputError(f"cannot load {settings.cert_file} and its key: {error}") from None
    return context
