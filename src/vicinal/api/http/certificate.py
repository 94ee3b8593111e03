"""The city's own certificate for the read port, so that browsers need not trust the site's authority."""

import logging
import ssl
import time
from pathlib import Path

from cryptography import x509

from vicinal.site.renewal import Renewed
from vicinal.site.site import Site

WARNING_S = 14 * 86_400

log = logging.getLogger(__name__)


class CityCertificate:
    """Follows its files, so that a renewal needs no restart. While they are unusable, the last one stays."""

    def __init__(self, site: Site, node: str) -> None:
        settings = site.settings
        self._node = node
        self._paths = [
            site.path / name for name in (settings.reader_certificate, settings.reader_key) if name
        ]
        self._renewed = Renewed(self._paths, lambda: _load(self._paths[0], self._paths[-1]))
        self._ends_s = float("inf")
        self._failure = ""

    def offer_on(self, context: ssl.SSLContext) -> None:
        """A client that asks for the node by its name, as the site's own do, still gets the site's."""

        def choose(connection: ssl.SSLObject | ssl.SSLSocket, name: str | None, _: object) -> None:
            if name != self._node and (own := self._current()):
                connection.context = own

        if self._paths:
            context.sni_callback = choose
            self._current()

    def problems(self) -> list[str]:
        self._current()
        ended = self._ends_s < time.time()
        return [text for text in (self._failure, ended and f"{self._paths[0]} has expired; renew it") if text]

    def warnings(self) -> list[str]:
        left_s = self._ends_s - time.time()
        return [f"{self._paths[0]} expires in {left_s / 86_400:.0f} days"] if 0 <= left_s < WARNING_S else []

    def _current(self) -> ssl.SSLContext | None:
        if not self._paths:
            return None
        context, self._ends_s = self._renewed.current() or (None, float("inf"))
        failure = ""
        if error := self._renewed.error:
            failure = f"cannot use reader_certificate {self._paths[0]}, so readers see another: {error}"
            if failure != self._failure:
                log.error("%s", failure)
        self._failure = failure
        return context


def _load(chain: Path, key: Path) -> tuple[ssl.SSLContext, float]:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(chain, key, password=b"")
    return context, x509.load_pem_x509_certificates(chain.read_bytes())[0].not_valid_after_utc.timestamp()
