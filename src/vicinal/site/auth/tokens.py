"""Who may send, read and replicate. Nodes keep only hashes of tokens."""

import hashlib
import logging
import secrets
import time
from contextlib import suppress
from enum import StrEnum
from pathlib import Path
from typing import Any

import msgspec

from vicinal.core.errors import InputError
from vicinal.site import paths
from vicinal.site.files import SECRET, check_format, make_folder, version_of, write_atomic
from vicinal.site.settings import read_settings

FORMAT = 2
RELOAD_S = 1.0

log = logging.getLogger(__name__)


class Role(StrEnum):
    GATEWAY = "gateway"
    READER = "reader"
    NODE = "node"


class Grant(msgspec.Struct, frozen=True, omit_defaults=True):
    role: Role
    name: str
    proof: str
    """The SHA-256 of a token, or the serial number of a node's certificate, in hexadecimal."""
    until_s: float | None = None
    """Set on a credential that has been rotated, to end the overlap."""

    def holds(self) -> bool:
        return self.until_s is None or time.time() < self.until_s


class _GrantFile(msgspec.Struct):
    format: int
    grants: msgspec.Raw
    revision: int = 0
    """Of two files, the higher is in force."""
    signature: bytes = b""
    """The site's authority's, so that a node can take the file from anyone. Format 1 has none."""

    def message(self) -> bytes:
        return b"vicinal credentials %d %s" % (self.revision, bytes(self.grants))


def new_token(role: Role, name: str) -> tuple[str, Grant]:
    token = f"vicinal_{role}_{secrets.token_hex(24)}"
    return token, Grant(role, name, _proof(token))


def read_grants(site_path: Path) -> list[Grant]:
    return _decode((site_path / paths.GRANTS).read_bytes(), site_path / paths.GRANTS)[1]


def write_grants(site_path: Path, grants: list[Grant]) -> None:
    """Revisions follow the clock, so that a folder restored from a backup still overrules the nodes."""
    from vicinal.site.auth.ca import Authority

    path, earlier = site_path / paths.GRANTS, 0
    with suppress(FileNotFoundError, InputError):
        earlier = _decode(path.read_bytes(), path)[0].revision
    revision = max(earlier + 1, int(time.time() * 1000))
    stored = _GrantFile(FORMAT, msgspec.Raw(msgspec.json.encode(grants)), revision)
    stored.signature = Authority.load(site_path).sign(stored.message())
    write_atomic(path, msgspec.json.encode(stored) + b"\n", SECRET)


def _decode(data: bytes, path: Path) -> tuple[_GrantFile, list[Grant]]:
    try:
        stored = msgspec.json.decode(data, type=_GrantFile)
        check_format(stored.format, FORMAT, path)
        return stored, msgspec.json.decode(stored.grants, type=list[Grant])
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path} is damaged ({error}); copy it again with `vicinal bundle`") from None


def reader_token(site_path: Path | str) -> str | None:
    """The default reader's token, or that of the only reader whom the folder has. None if it has neither."""
    default = paths.reader_file(Path(site_path), paths.DEFAULT_READER)
    files = [default] if default.exists() else list(default.parent.glob("*.token"))
    return files[0].read_text(encoding="utf-8").strip() if len(files) == 1 else None


def node_token(site_path: Path | str, node: str) -> str:
    """What a node sends to read from another. Rotation changes it, so read it afresh when it is refused."""
    return paths.node_token(Path(site_path), node).read_text(encoding="utf-8").strip()


class Access:
    """Follows the site's credentials: a new one holds at once, and a revoked one ends within `RELOAD_S`."""

    def __init__(self, site_path: Path | str, data_dir: Path | None = None) -> None:
        self._public_reads = read_settings(Path(site_path)).public_reads
        self._paths = [Path(site_path) / paths.GRANTS]
        self._paths += [data_dir / paths.LEARNED / paths.GRANTS] if data_dir else []
        self.revision, self.data = 0, b""
        """Of the file in force."""
        self._signed = False
        self._checked_s = time.monotonic()
        self._versions: dict[Path, tuple[int, int, int]] = {}
        self._complaint = ""
        self._load(self._paths[0])
        self.reload()

    def gateway(self, authorization: str | None) -> str | None:
        """The gateway that this header proves."""
        return self._holder(Role.GATEWAY, _bearer_proof(authorization))

    def reader(self, authorization: str | None) -> bool:
        """Whether a request with this header may read. On a public site, any may."""
        return self._public_reads or self._holder(Role.READER, _bearer_proof(authorization)) is not None

    def node(self, authorization: str | None) -> bool:
        """Whether this header is another node's, on the reader port."""
        return self._holder(Role.NODE, _bearer_proof(authorization)) is not None

    def peer(self, peercert: dict[str, Any] | None) -> str | None:
        """The node that this verified certificate proves, unless it was revoked."""
        return self._holder(Role.NODE, f"{int(peercert['serialNumber'], 16):x}") if peercert else None

    def reload(self) -> None:
        """A `stat` of each file, unless it changed. A half-copied one leaves the last good one in force."""
        self._checked_s = time.monotonic()
        for path in self._paths:
            try:
                if path == self._paths[0] or path.exists():
                    self._load(path)
            except (OSError, InputError) as error:
                if str(error) != self._complaint:
                    log.warning("keeping the credentials that were last read: %s", error)
                self._complaint = str(error)

    def accepts(self, data: bytes, from_stranger: bool = False) -> bool:
        """Whether the file is newer, and the authority's. Only an unsigned one gives way to another such."""
        from vicinal.site.auth.ca import is_signed

        stored = _decode(data, Path("a list of credentials that was sent"))[0]
        if stored.revision <= self.revision:
            return False
        on_trust = not (from_stranger or self._signed)
        return on_trust or is_signed(self._paths[0].parent, stored.message(), stored.signature)

    def adopt(self, data: bytes, from_stranger: bool = False) -> None:
        """Keeps a file that it `accepts` in the data folder. `reload` puts it in force."""
        if self.accepts(data, from_stranger):
            make_folder(self._paths[1].parent)
            write_atomic(self._paths[1], data, SECRET)

    def _load(self, path: Path) -> None:
        version = version_of(path)
        if version != self._versions.get(path):
            data = path.read_bytes()
            self._versions[path] = version  # Unlike a failure to read it, damage will not pass by itself.
            stored, grants = _decode(data, path)
            if stored.revision >= self.revision:
                self.revision, self.data, self._signed = stored.revision, data, bool(stored.signature)
                self._grants = {grant.proof: grant for grant in grants}
            self._complaint = ""

    def _holder(self, role: Role, proof: str) -> str | None:
        if proof not in self._grants or time.monotonic() - self._checked_s > RELOAD_S:
            self.reload()
        grant = self._grants.get(proof)
        return grant.name if grant and grant.role is role and grant.holds() else None


def _bearer_proof(authorization: str | None) -> str:
    scheme, _, token = (authorization or "").partition(" ")
    return _proof(token.strip()) if scheme.lower() == "bearer" else ""


def _proof(token: str) -> str:
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()
