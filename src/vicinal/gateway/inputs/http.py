"""`POST /v1/readings`: takes the same payloads as MQTT, from a device or a network server's webhook."""

import asyncio
import contextlib
import hmac
import ssl
import time
import zlib
from collections.abc import AsyncIterator
from functools import partial

from aiohttp import web

from vicinal.aio import Background
from vicinal.core.errors import InputError
from vicinal.gateway.inputs.certificates import RenewingContext
from vicinal.gateway.inputs.connections import Connections, listeners
from vicinal.gateway.inputs.readings import MESSAGE_BYTES_MAX, Message, Parsed
from vicinal.gateway.inputs.receiver import AGE_S_MAX, Receiver, elapsed_s
from vicinal.gateway.inputs.settings import HttpSettings, PostSettings, read_secret
from vicinal.gateway.intake import Intake
from vicinal.site.auth.bearer import bearer_proof, token_proof
from vicinal.site.settings import authority

PROBLEMS_SHOWN = 10
FILING_WAIT_S = 2.0
"""An answer waits this long for a backlog to be filed, so that it can name every reading that is dropped."""
RETRY_AFTER_S = 5
BEAT_S = 0.5


class _Endpoint:
    def __init__(self, settings: PostSettings, receiver: Receiver, connections: Connections) -> None:
        self._connections = connections
        token = read_secret(settings.token_file) if settings.token_file else settings.token
        self._expected, self._shared = token_proof(token.strip()), bool(settings.shared)
        self._receiver, self._withholds = receiver, settings.undated == "withhold"
        self._beats_s = [elapsed_s()] * 3
        """A request may have waited since the first, as the loop needs a few turns to reach it."""

    async def beat(self) -> None:
        while True:
            await asyncio.sleep(BEAT_S)
            self._beats_s = [*self._beats_s[1:], elapsed_s()]

    async def take(self, request: web.Request) -> web.Response:
        if not hmac.compare_digest(bearer_proof(request.headers.get("Authorization")), self._expected):
            self._receiver.core.tally.add("unauthorized", request.remote or "")
            problem = "send the token of inputs.toml as `Authorization: Bearer TOKEN`"
            return _refusal(401, problem, {"WWW-Authenticate": "Bearer"})
        began_s = elapsed_s()
        waited = self._withholds or began_s - self._beats_s[0] > AGE_S_MAX + 2 * BEAT_S
        try:
            body = _inflated(await request.read(), request.headers.get("Content-Encoding", "identity"))
        except InputError as error:
            return self._unreadable(400, str(error))
        except web.HTTPRequestEntityTooLarge:
            return self._unreadable(413, f"a message has {MESSAGE_BYTES_MAX:,} bytes at most; split it")
        message = Message(body, time.time() - (elapsed_s() - began_s), replayed=waited)
        with self._connections.serving(request.transport):
            return await self._answer(message)

    async def _answer(self, message: Message) -> web.Response:
        receiver, intake = self._receiver, self._receiver.intake
        parsed = receiver.parse(message, self._shared)
        problems = parsed.problems + receiver.unlisted(parsed, self._shared)
        if parsed.undated and message.replayed:
            why = "inputs.toml asks for one" if self._withholds else "waited while the gateway was paused"
            problems.append(f"{len(parsed.undated):,} readings have no time, and {why}")
        counted = len(parsed.readings)
        later = {"Retry-After": str(RETRY_AFTER_S)}
        if parsed.readings:
            if not intake.core.filing.has_room(parsed.readings[0].sensor):
                intake.core.counters["held_back"] += 1
                return _refusal(429, "too many readings wait to be filed; send these again later", later)
            try:
                taken = await intake.keep(receiver.readings_of(parsed), not parsed.by_arrival)
            except OSError as error:
                return _refusal(503, f"the gateway cannot save it ({error.strerror}); send this again", later)
            receiver.hold(message, parsed, told=not self._shared)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(FILING_WAIT_S):
                    while not taken.job.done:
                        await asyncio.sleep(0.02)
            problems += receiver.drops(parsed, taken)
        elif self._shared:
            receiver.hold(message, parsed)
        if not await receiver.save_held():
            return _refusal(503, "the gateway's disk fails; send this again", later)
        answer = {"readings": counted, "problems": problems[:PROBLEMS_SHOWN]}
        return web.json_response(answer, status=422 if problems else 202)

    def _unreadable(self, status: int, problem: str) -> web.Response:
        (parsed := Parsed()).lose(problem)
        self._receiver.count_problems(Message(b"", 0.0), parsed)
        return _refusal(status, problem, {})


def _refusal(status: int, problem: str, headers: dict[str, str]) -> web.Response:
    return web.json_response({"readings": 0, "problems": [problem]}, status=status, headers=headers)


def _inflated(body: bytes, encoding: str) -> bytes:
    """Some senders give a character set for an encoding, and some leave the header off a deflate stream."""
    if encoding.lower() not in ("gzip", "x-gzip", "deflate"):
        return body
    bare = encoding.lower() == "deflate" and int.from_bytes(body[:1]) & 0xF != zlib.DEFLATED
    inflater = zlib.decompressobj(-zlib.MAX_WBITS if bare else zlib.MAX_WBITS | 32)
    try:
        body = inflater.decompress(body, MESSAGE_BYTES_MAX + 1)
    except zlib.error as error:
        raise InputError(f"a compressed body must be in gzip or deflate: {error}") from None
    if len(body) > MESSAGE_BYTES_MAX:
        raise web.HTTPRequestEntityTooLarge(MESSAGE_BYTES_MAX, len(body))
    if not inflater.eof or inflater.unused_data:
        raise InputError("the compressed body is cut short, or has more after its end")
    return body


@contextlib.asynccontextmanager
async def serving(
    settings: HttpSettings, sources: dict[str, PostSettings], intake: Intake
) -> AsyncIterator[None]:
    """Serves `POST /v1/readings`, and `/v1/readings/NAME` for each source that has a name.

    A 202 or 422 means that the message's sound readings are on disk.
    """
    core, receivers = (
        intake.core,
        {name: Receiver(intake, each, "http", name) for name, each in sources.items()},
    )
    connections = Connections()
    endpoints = {name: _Endpoint(each, receivers[name], connections) for name, each in sources.items()}
    port, tls = settings.port or core.file.udp_port, None
    if settings.cert_file:
        files, complain = [settings.cert_file, settings.key_file], partial(core.notices.tell, "certificate")
        tls = RenewingContext(files, partial(_tls_context, settings.cert_file, settings.key_file), complain)
    app = web.Application(client_max_size=MESSAGE_BYTES_MAX)
    for name, endpoint in endpoints.items():
        app.router.add_post(f"/v1/readings/{name}".rstrip("/"), endpoint.take)
    # Otherwise even a refused body is inflated, whatever its size.
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=1.0, auto_decompress=False)
    await runner.setup()
    assert runner.server
    stack = contextlib.ExitStack()
    try:
        try:
            sockets = listeners(settings.host, port, stack)
        except OSError as error:
            raise InputError(f"cannot serve HTTP on {authority(settings.host, port)}: {error}") from None
        async with Background() as background:
            for listener in sockets:
                background.spawn(connections.accept(listener, runner.server, tls))
            for name, endpoint in endpoints.items():
                background.spawn(endpoint.beat())
                background.spawn(receivers[name].keep_taking_held())
            yield
    finally:
        stack.close()
        await runner.cleanup()


def _tls_context(cert_file: str, key_file: str | None) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(cert_file, key_file)
    return context
