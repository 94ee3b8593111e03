"""TLS contexts. Gateways and peers verify a node by its name, so that its address is free to change."""

import asyncio
import logging
import ssl
from contextlib import suppress
from pathlib import Path
from typing import Any, Protocol, TypeVar

from vicinal.core import levels
from vicinal.core.errors import InputError
from vicinal.site import paths
from vicinal.site.files import version_of

log = logging.getLogger(__name__)
OPERATOR = "the operator"
"""The name in the operator's certificate. No node can have it, as it holds a space."""
PEER_MARK = "vicinal-peer"
"""In the hello of a peer or the operator, so that a node can serve them before a crowd of gateways."""
PEER_PROTOCOLS = [f"{PEER_MARK}/level-{level}" for level in reversed(levels.SPOKEN)]
"""Two ends need one in common. What they then send goes by the site's level."""
CURVES = "X25519", "prime256v1"
"""For the key exchange. The first halves the cost of a handshake, but a system in FIPS mode lacks it.

Some systems would offer P-384, which costs a node six times as much as the second.
"""
_Context = TypeVar("_Context", bound=ssl.SSLContext)


class _Folder(Protocol):
    """A site, as far as TLS goes."""

    path: Path


class _NodeContext(ssl.SSLContext):
    """Presents a node's certificate, and picks up a rotated one at the next connection."""

    _key_path: Path
    _loaded: tuple[int, int, int] | None = None

    def present(self, key_path: Path) -> None:
        self._key_path = key_path
        try:
            self._reload()
        except OSError as error:
            raise InputError(f"cannot load {key_path} ({error}); copy it with `vicinal bundle`") from None

    def wrap_bio(self, *args: Any, **kwargs: Any) -> ssl.SSLObject:
        self._refresh()
        return super().wrap_bio(*args, **kwargs)

    def wrap_socket(self, *args: Any, **kwargs: Any) -> ssl.SSLSocket:
        self._refresh()
        return super().wrap_socket(*args, **kwargs)

    def _refresh(self) -> None:
        try:
            self._reload()
        except OSError as error:
            log.warning("keeping the old certificate, as %s cannot be loaded: %s", self._key_path, error)

    def _reload(self) -> None:
        version = version_of(self._key_path)
        if version != self._loaded:
            self._loaded = version
            # A load that fails halfway leaves a context with no usable key, so try it on a spare one.
            ssl.SSLContext(self.protocol).load_cert_chain(self._key_path)
            self.load_cert_chain(self._key_path)


def link_server_context(site: _Folder, node: str) -> ssl.SSLContext:
    """The context in which a node serves peers and the operator. See `Access.peer`."""
    context = _node_context(site, node, ssl.PROTOCOL_TLS_SERVER)
    context.verify_mode = ssl.CERT_OPTIONAL
    context.set_alpn_protocols(PEER_PROTOCOLS)
    context.num_tickets = 0
    return context


def gateway_server_context(site: _Folder, node: str) -> ssl.SSLContext:
    """The context in which a node serves gateways.

    It trusts no authority, or OpenSSL would check and send the whole chain in every handshake.
    """
    context = _NodeContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version, context.num_tickets = ssl.TLSVersion.TLSv1_3, 0
    context.present(paths.node_key(site.path, node))
    return context


def peer_context(site: _Folder, node: str) -> ssl.SSLContext:
    """The context in which `node` calls a peer, whose name is the `server_hostname`."""
    context = _node_context(site, node, ssl.PROTOCOL_TLS_CLIENT)
    context.set_alpn_protocols(PEER_PROTOCOLS)
    return context


def reader_server_context(site: _Folder, node: str) -> ssl.SSLContext:
    """The context in which a node serves readers, where `Settings.reader_tls` is set."""
    context = gateway_server_context(site, node)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    context.num_tickets = 1
    return context


def twin_context(authority_pem: str, key_path: Path, protocol: int) -> ssl.SSLContext:
    """The context in which a hub calls or serves another. Both show a certificate."""
    context = _strict(_NodeContext(protocol), authority_pem)
    context.verify_mode = ssl.CERT_REQUIRED
    context.present(key_path)
    return context


def client_context(site_path: Path | str) -> ssl.SSLContext:
    """The context in which a reader calls a node, by its name or its host."""
    return trusting(_authority_pem(Path(site_path)))


def trusting(authority_pem: str, curve: str = CURVES[-1]) -> ssl.SSLContext:
    """A client's context that trusts only this authority, and offers only one curve for the key exchange."""
    context = _strict(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), authority_pem)
    with suppress(ValueError, ssl.SSLError):  # A system that lacks the curve offers its own.
        context.set_ecdh_curve(curve)
    return context


def require_common_level(transport: asyncio.BaseTransport) -> None:
    """Hangs up, and raises `ConnectionRefusedError`, unless the other end speaks a level of ours."""
    secure = transport.get_extra_info("ssl_object")
    if secure and secure.selected_alpn_protocol() not in PEER_PROTOCOLS:
        transport.close()
        raise ConnectionRefusedError(
            "it runs another release of Vicinal, with no level in common; upgrade the older"
        )


def common_level(transport: asyncio.BaseTransport) -> int:
    """The newest that both ends of a connection between nodes speak. Zero if there is none."""
    secure = transport.get_extra_info("ssl_object")
    protocol = secure and secure.selected_alpn_protocol()
    return int(protocol.rpartition("-")[2]) if protocol in PEER_PROTOCOLS else 0


def serial_of(peercert: dict[str, Any]) -> str:
    """A verified certificate's serial number, as the credentials spell it."""
    return f"{int(peercert['serialNumber'], 16):x}"


def peer_name(peercert: dict[str, Any] | None) -> str | None:
    """The node that a verified certificate names. `Access.peer` also checks that it is not revoked."""
    names = [
        value for part in (peercert or {}).get("subject", ()) for key, value in part if key == "commonName"
    ]
    return names[0] if names else None


def _node_context(site: _Folder, node: str, protocol: int) -> ssl.SSLContext:
    context = _strict(_NodeContext(protocol), _authority_pem(site.path))
    context.present(paths.node_key(site.path, node))
    return context


def _strict(context: _Context, authority_pem: str) -> _Context:
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    try:
        context.load_verify_locations(cadata=authority_pem)
    except (ssl.SSLError, ValueError, TypeError) as error:
        raise InputError(f"the site's CA certificate is damaged ({error}); copy it again") from None
    return context


def _authority_pem(site_path: Path) -> str:
    return (site_path / paths.AUTHORITY).read_text(encoding="latin-1")
