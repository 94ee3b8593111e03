"""What a gateway remembers of the nodes, so that it takes no receipt from one that will not keep its word."""

from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from vicinal.core.errors import Damaged
from vicinal.core.reports.report import Receipt, digest_of_serials
from vicinal.site.files import unwrap, wrap, write_atomic
from vicinal.site.gateway_file import GatewayFile

if TYPE_CHECKING:
    from vicinal.site.hub_file import HubFile

NAME, FORMAT, _MAGIC = "trust", 1, b"VICITRST"


class _Known(msgspec.Struct, frozen=True):
    site: str
    revoked: frozenset[str] = frozenset()


class Trust:
    """With no `data_dir` it remembers only while it runs. If its file is lost, the nodes tell it again."""

    def __init__(self, file: "GatewayFile | HubFile", data_dir: Path | None = None) -> None:
        self._ca_pem, self._path = file.ca_pem, data_dir / NAME if data_dir else None
        self._saved = _read(self._path, file.site)
        self.revoked = self._saved.revoked.union(file.revoked)
        """The serial numbers of nodes' revoked certificates."""

    @property
    def digest(self) -> int:
        return digest_of_serials(self.revoked)

    def hear(self, receipt: Receipt) -> None:
        for revocation in receipt.revocations:
            if not self.revoked.issuperset(revocation.serials):
                from vicinal.site.auth.ca import is_signed_by  # It is large, and seldom needed.

                if is_signed_by(self._ca_pem, revocation.message(), revocation.signature):
                    self.revoked = self.revoked.union(revocation.serials)
        if self._path and (known := _Known(self._saved.site, self.revoked)) != self._saved:
            with suppress(OSError):
                write_atomic(self._path, wrap(_MAGIC, FORMAT, msgspec.json.encode(known)))
                self._saved = known


def _read(path: Path | None, site: str) -> _Known:
    if path:
        with suppress(OSError, Damaged):
            known = msgspec.json.decode(unwrap(_MAGIC, FORMAT, path.read_bytes(), path), type=_Known)
            if known.site == site:
                return known
    return _Known(site)
