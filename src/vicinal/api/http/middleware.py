"""What every request passes through: its token, the limits, its parameters' names, and errors as JSON."""

import asyncio
import logging
import re
import time
from collections.abc import Awaitable, Callable
from functools import lru_cache, partial

from aiohttp import web

from vicinal.api.http import admission
from vicinal.api.http.catching_up import CATCHING_UP, CatchingUp
from vicinal.api.http.params import CONFIDENCE
from vicinal.api.http.routing import Route, json_response
from vicinal.api.node import ReadNode
from vicinal.core.errors import InputError, VicinalError
from vicinal.schema.errors import Forbidden, Unauthorized, Unconfirmed, refusal_of
from vicinal.site.auth.tokens import Role

GONE = 499
"""Counted, as nginx does, for a reader that left before its answer ended."""

HEADERS = {"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"}
"""No cache may keep an answer, as it could go stale."""

log = logging.getLogger(__name__)


def guarded(node: ReadNode, route: Route) -> Callable[[web.Request], Awaitable[web.StreamResponse]]:
    repeatable = {param.name: param.schema.get("type") == "array" for param in (CONFIDENCE, *route.params)}

    async def handle(request: web.Request) -> web.StreamResponse:
        began_s = time.perf_counter()
        if request.method == "OPTIONS":
            return web.Response(status=204, headers=PREFLIGHT)
        try:
            response = await _answer(node, route, repeatable, request)
        except web.HTTPRequestEntityTooLarge as error:
            response = refusal(error.status, "too_large", error.text or "")
        except asyncio.CancelledError:
            node.traffic.count(route.path, GONE, time.perf_counter() - began_s)
            raise
        except ConnectionError:
            response = web.Response(status=GONE)
        except Exception as error:
            node.note_failure(error)
            response = refusal_for(error, f"{request.method} {request.rel_url}")
        if not response.prepared and request.writer.output_size and request.transport:
            # Part of another answer has gone out, so all that is left is to break it off.
            request.transport.abort()
        node.traffic.count(route.path, response.status, time.perf_counter() - began_s)
        return response

    return handle


async def _answer(
    node: ReadNode, route: Route, repeatable: dict[str, bool], request: web.Request
) -> web.StreamResponse:
    if route.public:
        return await route.handler(node, request)
    headers = request.headers
    reader = identify(node, headers.get("Authorization", ""), request.remote or "", headers.get("Host", ""))
    if route.monitoring:
        gate = node.limits.admit_monitor(reader)
    else:
        await node.limits.turns.take(reader, _is_eager(request))
        node.limits.rates.admit(reader, admission.READS_PER_S)
        gate = node.limits.requests
    if request.query_string:
        _check_names(request, repeatable)
    with gate:
        if route.monitoring or route.method != "GET":
            return await route.handler(node, request)
        catching_up = request[CATCHING_UP] = CatchingUp(node.site)
        return await catching_up.run(partial(route.handler, node, request))


def _is_eager(request: web.Request) -> bool:
    return bool(request.transport and getattr(request.transport.get_protocol(), "eager", False))


def identify(node: ReadNode, authorization: str, address: str, host: str) -> str:
    """The name under which a reader's rate is limited. Raises if it may not read."""
    if _is_domain(host) and node.site.settings.is_private_trial():
        raise Forbidden(
            f"this site needs no token, so it is not served under the name {host[:100]!r}; "
            "to publish it through a proxy, add open_to_all = true as the first line of site.toml"
        )
    if authorization:
        node.require_credentials(authorization)
    if not node.admits(authorization):
        raise Unauthorized(node.access.refusal(Role.READER, authorization))
    return address if node.site.settings.public_reads else authorization.split()[-1]


@lru_cache(maxsize=8)
def _is_domain(host: str) -> bool:
    """Whether a stranger could own this name, and so point a page's own origin here (DNS rebinding)."""
    return not re.fullmatch(
        r"([\w-]*|[0-9.]+|\[[0-9a-f:.]+\]|([\w-]+\.)*localhost\.?)(:[0-9]*)?", host.lower()
    )


def refusal_for(error: Exception, what: str) -> web.Response:
    if isinstance(error, Unconfirmed):
        return refusal(*refusal_of(error), str(error), readable_from=error.readable_from)
    if isinstance(error, VicinalError):
        return refusal(*refusal_of(error), str(error))
    log.error("%s failed", what, exc_info=error)
    return refusal(500, "internal", "this is a bug in Vicinal; the node's log has the details")


def refusal(status: int, code: str, detail: str, **more: str) -> web.Response:
    response = json_response(
        {"error": code, "detail": detail.encode(errors="replace").decode()} | more, status
    )
    if status in (429, 503):
        response.headers["Retry-After"] = "1"
    elif status == 401:
        response.headers["WWW-Authenticate"] = "Bearer"
    return response


def _check_names(request: web.Request, repeatable: dict[str, bool]) -> None:
    seen = set()
    for name, _ in request.query.items():
        if name not in repeatable:
            raise InputError(f"there is no parameter {name!r} here, only {', '.join(sorted(repeatable))}")
        if name in seen and not repeatable[name]:
            raise InputError(f"{name} is given twice; separate several values by commas")
        seen.add(name)


_LOCAL_ORIGIN = re.compile(r"https?://(localhost|127(\.[0-9]{1,3}){3}|\[::1\])(:[0-9]+)?")
PREFLIGHT = {
    "Access-Control-Allow-Headers": "Authorization, Last-Event-ID, Prefer",
    "Access-Control-Allow-Methods": "GET",
    "Access-Control-Max-Age": "3600",
}


async def add_headers(private: bool, request: web.Request, response: web.StreamResponse) -> None:
    """Adds the standard headers, and those that let a page from one node read from the others.

    On a `private` site no token guards the results, so only pages from this machine may read them.
    """
    headers = response.headers
    for name, value in HEADERS.items():
        headers.setdefault(name, value)
    if private and headers["Cache-Control"] != HEADERS["Cache-Control"]:
        headers.add("Vary", "Origin")
    headers.update(cross_origin(private, request.headers.get("Origin")))


def cross_origin(private: bool, origin: str | None) -> dict[str, str]:
    if origin is None or (private and not _LOCAL_ORIGIN.fullmatch(origin)):
        return {}
    return {
        "Access-Control-Allow-Origin": origin if private else "*",
        "Access-Control-Expose-Headers": "Link, Retry-After, Vicinal-Rest",
    }
