"""What a route module gives the read service.

A module lists its `ROUTES`. The service checks tokens, rates and parameter names, turns errors into answers,
and describes each route in `/openapi.json`.
"""

from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from typing import Any

import msgspec
from aiohttp import web

from vicinal.api.node import ReadNode

JSON = "application/json"
GEOJSON = "application/geo+json"
ARROW = "application/vnd.apache.arrow.stream"
TEXT = "text/plain"
CSV = "text/csv"
MSGPACK = "application/msgpack"

Handler = Callable[[ReadNode, web.Request], Awaitable[web.StreamResponse]]


@dataclass(frozen=True)
class Param:
    """A query parameter. `schema` is its JSON Schema."""

    name: str
    description: str
    schema: dict[str, Any] = field(default_factory=lambda: {"type": "string"})
    required: bool = False


@dataclass(frozen=True)
class Route:
    path: str
    handler: Handler
    summary: str
    params: tuple[Param, ...] = ()
    public: bool = False
    """Whether it needs no reader token."""
    monitoring: bool = False
    """Whether it tells the node's own state, and so is answered even while other reads are shed."""
    method: str = "GET"
    answer: Any = None
    """The msgspec type of its JSON answer, if it has one."""
    media: tuple[str, ...] = (JSON,)
    errors: Mapping[int, tuple[str, str]] | None = None
    """The meaning and media type of each status of failure, if they are not the usual ones."""


def json_response(value: Any, status: int = 200) -> web.Response:
    """Strict JSON: a NaN or an infinity becomes null."""
    return web.Response(body=msgspec.json.encode(value), status=status, content_type=JSON)


def cacheable(node: ReadNode, lifetime: str) -> dict[str, str]:
    """The headers of an answer that caches may keep. A shared cache may only if it needs no token."""
    who = "public" if node.site.settings.public_reads else "private"
    if node.site.settings.is_private_trial():
        return {"Cache-Control": f"{who}, {lifetime}"}
    return {"Cache-Control": f"{who}, {lifetime}", "Access-Control-Allow-Origin": "*"}


def choice(*values: str) -> dict[str, Any]:
    """The schema of a parameter with these values. The first is the default."""
    return {"type": "string", "enum": list(values), "default": values[0]}
