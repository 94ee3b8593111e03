"""Posts to a site's hubs as a careful device does: to each in turn, under one `Idempotency-Key`."""

import asyncio
import itertools
import secrets
import ssl
import time
from contextlib import suppress
from http import HTTPStatus
from pathlib import Path
from typing import Self

import aiohttp

from vicinal.gateway.inputs.settings import PostSettings, read_inputs, read_secret
from vicinal.site import paths
from vicinal.site.input_secrets import make_secrets
from vicinal.site.settings import authority, read_settings

ATTEMPT = aiohttp.ClientTimeout(total=3.0)
PATIENCE_S, PAUSE_S, SHUN_S = 60.0, 0.2, 2.0
AT_ONCE = 500
SETTLED = HTTPStatus.ACCEPTED, HTTPStatus.UNPROCESSABLE_ENTITY, HTTPStatus.UNAUTHORIZED


class Poster:
    """`source` is a name under `[sources]`, or empty for `[http]`."""

    def __init__(self, site_path: Path, source: str = "") -> None:
        make_secrets(site_path, paths.HUBS)
        inputs = read_inputs(site_path).of(paths.HUBS)
        own, certificate = inputs.all_of(PostSettings)[source], inputs.http and inputs.http.cert_file
        self._token = (read_secret(own.token_file) if own.token_file else own.token).strip()
        self._tls = _trusting(certificate) if certificate else None
        scheme = "https" if certificate else "http"
        self._urls = [
            f"{scheme}://{authority(hub.host, hub.port)}/v1/readings/{source}".rstrip("/")
            for hub in read_settings(site_path).hubs
        ]
        self._failed_s = dict.fromkeys(self._urls, 0.0)
        self._turns, self._slots = itertools.count(), asyncio.Semaphore(AT_ONCE)

    async def __aenter__(self) -> Self:
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=self._tls or True),
            headers={"Authorization": f"Bearer {self._token}"},
            timeout=ATTEMPT,
        )
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()

    async def post(self, payload: bytes) -> tuple[int, str]:
        """The status and text of the first answer that settles it. Status 0 means that there was none."""
        headers, until_s = {"Idempotency-Key": secrets.token_hex(8)}, time.monotonic() + PATIENCE_S
        while time.monotonic() < until_s:
            async with self._slots:
                url = self._next_url()
                with suppress(aiohttp.ClientError, OSError):
                    async with self._session.post(url, data=payload, headers=headers) as answer:
                        if answer.status in SETTLED:
                            return answer.status, await answer.text()
            self._failed_s[url] = time.monotonic()
            await asyncio.sleep(PAUSE_S)
        return 0, "no hub answered"

    def _next_url(self) -> str:
        since_s = time.monotonic() - SHUN_S
        urls = [url for url in self._urls if self._failed_s[url] < since_s] or self._urls
        return urls[next(self._turns) % len(urls)]


def _trusting(certificate: str) -> ssl.SSLContext:
    """Trusts the hubs' own certificate, which may be for a name that stands before them all."""
    context = ssl.create_default_context(cafile=certificate)
    context.check_hostname = False
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    return context
