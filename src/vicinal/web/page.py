"""The map's page and its files. They hold no data, so they need no token."""

import hashlib
from functools import cache
from pathlib import Path

from aiohttp import web

from vicinal.api.http.routing import Route
from vicinal.api.node import ReadNode
from vicinal.schema.errors import NotFound
from vicinal.site import map_file
from vicinal.web import data, devices

STATIC = Path(__file__).with_name("static")
MEDIA = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
    ".txt": "text/plain",
}
POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; connect-src 'self'"
)


async def page(node: ReadNode, request: web.Request) -> web.StreamResponse:
    # A policy is fixed at load, and an open page must reach nodes that are added later, at any address.
    policy = f"{POLICY} {'https:' if node.site.settings.reader_tls else 'http:'}"
    policy += f"; img-src 'self' data: {map_file.load_leniently(node.site.path)[0].tile_origin}".rstrip()
    headers = {"Content-Security-Policy": policy, "Referrer-Policy": "no-referrer"}
    body = (STATIC / "index.html").read_bytes()
    return web.Response(body=body, content_type="text/html", charset="utf-8", headers=headers)


async def file(node: ReadNode, request: web.Request) -> web.StreamResponse:
    if (path := _files().get(request.match_info["name"])) is None:
        raise NotFound(f"the map has no file {request.match_info['name']!r}")
    body, tag = _content(path, path.stat().st_mtime_ns)
    headers = {"Cache-Control": "no-cache", "ETag": tag}
    if request.headers.get("If-None-Match") == tag:
        return web.Response(status=304, headers=headers)
    return web.Response(body=body, content_type=MEDIA[path.suffix], charset="utf-8", headers=headers)


@cache
def _files() -> dict[str, Path]:
    """The map's files by name. A request picks from these, and never names a path."""
    return {path.name: path for path in STATIC.rglob("*") if path.suffix in MEDIA.keys() - {".html"}}


@cache
def _content(path: Path, changed_ns: int) -> tuple[bytes, str]:
    body = path.read_bytes()
    return body, f'"{hashlib.sha256(body).hexdigest()[:20]}"'


ROUTES = [
    Route("/", page, "The map", public=True, media=("text/html",)),
    Route("/map/files/{name}", file, "One of the map's files", public=True, media=tuple(MEDIA.values())[1:]),
    *data.ROUTES,
    *devices.ROUTES,
]
