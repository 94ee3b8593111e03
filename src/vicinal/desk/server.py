"""The desk's routes. The API and the forms take the same requests."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable
from functools import partial
from urllib.parse import quote, urlsplit

import msgspec
from aiohttp import web

from vicinal.core.errors import InputError, VicinalError
from vicinal.desk import pages, reads
from vicinal.desk.desk import AnyRequest, Conflict, Desk
from vicinal.desk.jobs import Jobs
from vicinal.desk.requests import Acknowledge, Amend, EditSensors, Mute
from vicinal.desk.sign_on import SignOn, User
from vicinal.schema.errors import Forbidden, refusal_of
from vicinal.schema.text import time_s

log = logging.getLogger(__name__)
BODY_BYTES_MAX = 4 << 20
HEADER_BYTES_MAX = 256 << 10
"""A token names all of a user's groups, and the proxy's cookies hold it too."""
LIMIT_DEFAULT, LIMIT_MAX = 100, 1000
HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'none'; style-src 'self'; frame-ancestors 'none'",
    "Referrer-Policy": "same-origin",  # With `no-referrer`, a form's `Origin` would be null.
    "X-Content-Type-Options": "nosniff",
}
WRITES: list[tuple[str, str, type[AnyRequest]]] = [
    ("PATCH", "/v1/sensors", EditSensors),
    ("POST", "/v1/mutes", Mute),
    ("POST", "/v1/acknowledgements", Acknowledge),
    ("POST", "/v1/amendments", Amend),
]

Handler = Callable[[Desk, User, web.Request], Awaitable[web.Response]]


def application(desk: Desk, jobs: Jobs | None = None) -> web.Application:
    app, guarded = (
        web.Application(client_max_size=BODY_BYTES_MAX, handler_args={"max_field_size": HEADER_BYTES_MAX}),
        partial(_guarded, desk, SignOn(desk.settings)),
    )
    routes: list[tuple[str, str, Handler]] = [
        *((method, path, partial(_write, sort)) for method, path, sort in WRITES),
        ("GET", "/v1/log", _log),
        ("GET", "/v1/log/{key:.+}", _line),
        ("GET", "/v1/acknowledgements", _acknowledgements),
        ("GET", "/v1/validated", _validated),
        ("GET", "/v1/devices", partial(_devices, jobs)),
        *pages.ROUTES,
    ]
    app.add_routes(web.route(method, path, partial(guarded, handler)) for method, path, handler in routes)
    app.add_routes([web.get("/healthz", partial(_health, jobs))])
    return app


async def _guarded(desk: Desk, sign_on: SignOn, handler: Handler, request: web.Request) -> web.Response:
    try:
        if request.method != "GET":
            _check_origin(request, desk.settings.url)
        user = await asyncio.to_thread(sign_on.user, request.headers.get("Authorization", ""))
        response = await handler(desk, user, request)
    except VicinalError as error:
        status, code = (409, "conflict") if isinstance(error, Conflict) else refusal_of(error)
        if status >= 500:
            log.warning("%s", error)
        if request.path.startswith("/v1/"):
            response = json_response({"error": code, "detail": str(error)}, status)
        else:
            response = pages.refusal(str(error), status)
        if status == 401:
            response.headers["WWW-Authenticate"] = "Bearer"
    response.headers.update(HEADERS)
    return response


def _check_origin(request: web.Request, url: str) -> None:
    """The proxy's cookie signs on a form that any other site has made. Scripts send neither header."""
    own = urlsplit(url).netloc or request.host
    origin, relation = request.headers.get("Origin"), request.headers.get("Sec-Fetch-Site", "same-origin")
    if relation != "same-origin" or origin not in (None, f"https://{own}", f"http://{own}"):
        raise Forbidden(
            f"only the desk's own pages, at {own}, may write; if that is not its address, set `url`"
        )


def json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


async def _health(jobs: Jobs | None, _: web.Request) -> web.Response:
    """Anyone may ask, so the causes are only in the log."""
    if jobs and (failing := jobs.failing()):
        return web.Response(status=503, text=f"cannot update {' or '.join(failing)}; see the desk's log\n")
    return web.Response(text="ok\n")


async def _write(sort: type[AnyRequest], desk: Desk, user: User, request: web.Request) -> web.Response:
    try:
        asked = msgspec.json.decode(await request.read(), type=sort)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"the body is not the JSON that this route takes: {error}") from None
    key = request.headers.get("Idempotency-Key", "").removeprefix('"').removesuffix('"')
    response = json_response(await asyncio.to_thread(desk.submit, user, key, asked), 202)
    response.headers["Location"] = f"/v1/log/{quote(key, safe='')}"
    return response


async def _log(desk: Desk, _: User, request: web.Request) -> web.Response:
    query = request.query
    limit = query.get("limit", str(LIMIT_DEFAULT))
    if not (limit.isdecimal() and len(limit) < 10 and 0 < int(limit) <= LIMIT_MAX):
        raise InputError(f"limit must be from 1 to {LIMIT_MAX}")
    before_s = time_s(query["to"], "to") if "to" in query else math.inf
    lines = await asyncio.to_thread(desk.log, int(limit), before_s, query.get("sensor_id"))
    following = None
    if len(lines) >= int(limit):
        following = str(request.rel_url.update_query(to=repr(lines[-1].time.timestamp())))
    damaged = sorted(desk.intake.damaged.values())
    return json_response({"entries": lines, "next": following} | ({"damaged": damaged} if damaged else {}))


async def _line(desk: Desk, _: User, request: web.Request) -> web.Response:
    return json_response(await asyncio.to_thread(desk.line, request.match_info["key"]))


async def _acknowledgements(desk: Desk, _: User, request: web.Request) -> web.Response:
    if not (alert_id := request.query.get("alert_id")):
        raise InputError("give an alert_id")
    return json_response({"entries": await asyncio.to_thread(desk.acknowledgements, alert_id)})


async def _validated(desk: Desk, _: User, request: web.Request) -> web.Response:
    query = request.query
    return json_response(
        await asyncio.to_thread(reads.validated, desk.book, desk.client, query, query.getall("id", ()))
    )


async def _devices(jobs: Jobs | None, desk: Desk, _: User, request: web.Request) -> web.Response:
    return json_response(
        await asyncio.to_thread(reads.devices, jobs.devices if jobs else None, request.query)
    )
