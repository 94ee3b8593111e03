"""The connections that the measuring clients use."""

import aiohttp

from vicinal.site.auth.tls import client_context
from vicinal.site.auth.tokens import reader_token
from vicinal.site.site import Site

FAILURES = (aiohttp.ClientError, OSError)
"""A timeout is among them."""


def open_session(site: Site, connections_per_node: int) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(
            ssl=client_context(site.path), limit=0, limit_per_host=connections_per_node, keepalive_timeout=60
        ),
        headers={"Authorization": f"Bearer {reader_token(site.path)}"},
        cookie_jar=aiohttp.DummyCookieJar(),
    )


def node_urls(site: Site) -> dict[str, str]:
    return dict(zip((node.name for node in site.settings.nodes), site.reader_urls(), strict=True))
