"""`POST /v1/readings`: takes the same payloads as MQTT, from a device or a network server's webhook."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from functools import partial

from aiohttp import web

from vicinal.aio import Background
from vicinal.core.errors import InputError
from vicinal.gateway.inputs.certificates import RenewingContext
from vicinal.gateway.inputs.connections import Connections, listeners
from vicinal.gateway.inputs.forms import payload_of, token_in
from vicinal.gateway.inputs.readings import MESSAGE_BYTES_MAX, Message, Parsed
from vicinal.gateway.inputs.receiver import AGE_S_MAX, Receiver, elapsed_s
from vicinal.gateway.inputs.requests import (
    NO_TOKEN,
    PROBLEMS_SHOWN,
    RETRY_AFTER_S,
    TOO_LARGE,
    TooLarge,
    expected_proof,
    inflated,
    is_authorized,
    is_token,
    tls_context,
)
from vicinal.gateway.inputs.settings import HttpSettings, PostSettings
from vicinal.gateway.intake import Intake
from vicinal.site.settings import authority

FILING_WAIT_S = 2.0
"""An answer waits this long for a backlog to be filed, so that it can name every reading that is dropped."""
BEAT_S = 0.5
DISK_FAILS = "the gateway's disk fails; send this again"
UNSAVED = "the gateway's disk fails, so the readings of sensors that its list lacks may not be kept"


class _Endpoint:
    def __init__(self, settings: PostSettings, receiver: Receiver, connections: Connections) -> None:
        self._connections = connections
        self._expected, self._shared = expected_proof(settings), bool(settings.shared)
        self._receiver, self._withholds = receiver, settings.undated == "withhold"
        self._beats_s = [elapsed_s()] * 3
        """A request may have waited since the first, as the loop needs a few turns to reach it."""

    async def beat(self) -> None:
        while True:
            await asyncio.sleep(BEAT_S)
            self._beats_s = [*self._beats_s[1:], elapsed_s()]

    async def take(self, request: web.Request) -> web.Response:
        headers, query = request.headers, request.raw_path.partition("?")[2].encode(errors="surrogateescape")
        if request.method == "GET" and not query:
            raise web.HTTPMethodNotAllowed("GET", ["POST"])
        if not (
            is_authorized(headers.get("Authorization"), self._expected)
            or is_token(token_in(query), self._expected)
        ):
            self._receiver.core.tally.add("unauthorized", request.remote or "")
            return _refusal(401, NO_TOKEN, {"WWW-Authenticate": "Bearer"})
        began_s = elapsed_s()
        waited = self._withholds or began_s - self._beats_s[0] > AGE_S_MAX + 2 * BEAT_S
        try:
            body = inflated(await request.read(), headers.get("Content-Encoding", "identity"))
            body = payload_of(query, headers.get("Content-Type", ""), body)
        except InputError as error:
            return self._unreadable(400, str(error))
        except (web.HTTPRequestEntityTooLarge, TooLarge):
            return self._unreadable(413, TOO_LARGE)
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
            is_saved = await receiver.hold_post(message, parsed, self._shared)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(FILING_WAIT_S):
                    while not taken.job.done:
                        await asyncio.sleep(0.02)
            problems += receiver.drops(parsed, taken)
            if not is_saved and parsed.by_arrival:  # Its readings have counted, and a repeat would too.
                problems.append(UNSAVED)
            elif not is_saved:
                return _refusal(503, DISK_FAILS, later)
        elif self._shared and not await receiver.hold_post(message, parsed, shared=True):
            receiver.strangers.let_go(message.payload)
            return _refusal(503, DISK_FAILS, later)
        answer = {"readings": counted, "problems": problems[:PROBLEMS_SHOWN]}
        return web.json_response(answer, status=422 if problems else 202)

    def _unreadable(self, status: int, problem: str) -> web.Response:
        (parsed := Parsed()).lose(problem)
        self._receiver.count_problems(Message(b"", 0.0), parsed)
        return _refusal(status, problem, {})


def _refusal(status: int, problem: str, headers: dict[str, str]) -> web.Response:
    return web.json_response({"readings": 0, "problems": [problem]}, status=status, headers=headers)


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
        tls = RenewingContext(files, partial(tls_context, settings.cert_file, settings.key_file), complain)
    app = web.Application(client_max_size=MESSAGE_BYTES_MAX)
    for name, endpoint in endpoints.items():
        for method in "POST", "GET":
            app.router.add_route(method, f"/v1/readings/{name}".rstrip("/"), endpoint.take)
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
