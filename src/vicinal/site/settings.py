"""The settings that an operator may edit, in `site.toml`."""

import ipaddress
import math
import re
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path
from typing import ClassVar

import msgspec

from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kinds, KindSettings, Ranges
from vicinal.core.settings.archive_settings import ArchiveSettings
from vicinal.core.timing import Timing
from vicinal.core.toml import read_toml
from vicinal.site import paths
from vicinal.site.files import check_format, write_atomic

FORMAT = 1

_ALWAYS_WRITTEN = "format", "reader_tls", "public_reads", "lateness_days", "simulated"
_COMMENTS = {
    "reader_tls": "Whether readers connect with TLS.",
    "public_reads": "Whether they may read without a token.",
    "lateness_days": "Older reports are refused.",
    "simulated": "Whether the readings are made up.",
    "timing": "Fixed for the life of the site.",
    "ranges": "A reading outside its range counts as missing.",
}

_NODE_NAME = re.compile(r"[a-z]([a-z0-9-]{0,30}[a-z0-9])?")
_HOST_NAME = re.compile(r"[A-Za-z0-9_][A-Za-z0-9_.-]{0,252}")


class Node(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A central node's name and addresses."""

    ROLE: ClassVar[str] = "node"

    name: str
    host: str
    port: int
    """The port for readers."""
    link_port: int
    """The TLS port for gateways and peers. Another process serves it, so readers cannot crowd it."""

    def __post_init__(self) -> None:
        if not _NODE_NAME.fullmatch(self.name):
            raise InputError(
                f"a {self.ROLE}'s name has small letters, digits and hyphens, unlike {self.name!r}"
            )
        address = ip_address(self.host)
        if address.is_unspecified if address else not _HOST_NAME.fullmatch(self.host):
            raise InputError(f"{self.host!r} is not a host at which others can reach {self.ROLE} {self.name}")
        for port in (self.port, self.link_port):
            if not 0 < port < 65536:
                raise InputError(f"{self.ROLE} {self.name} has port {port}, but ports run from 1 to 65535")

    @property
    def listen_host(self) -> str:
        """The address to bind: loopback for a loopback node, or else all, since it may be behind NAT."""
        if is_loopback(self.host):
            return self.host
        return "::" if ":" in self.host else "0.0.0.0"


class Hub(Node, frozen=True):
    """A hub takes devices' HTTP on `port`, and its twins call `link_port`."""

    ROLE: ClassVar[str] = "hub"


class Settings(msgspec.Struct, frozen=True, dict=True, forbid_unknown_fields=True, omit_defaults=True):
    """Defaults are not stored or sent, so that the release before can read settings that use nothing new."""

    nodes: list[Node]
    format: int = FORMAT
    timing: Timing = Timing()
    ranges: Ranges = Ranges()
    reader_tls: bool = True
    public_reads: bool = False
    lateness_days: int = 35
    retention_days: int | None = None
    simulated: bool = False
    kinds: dict[str, KindSettings] = {}
    reader_certificate: str | None = None
    reader_key: str | None = None
    """PEM files on each node's machine, for readers. A relative path is in the site's folder."""
    open_to_all: bool = False
    """Whether a site that was made on loopback is meant to be as open to other machines and web pages."""
    archive: ArchiveSettings | None = None
    hubs: list[Hub] = []

    def __post_init__(self) -> None:
        if len({node.name for node in self.nodes}) < len(self.nodes):
            raise InputError("two nodes have the same name")
        if len({each.name for each in (*self.nodes, *self.hubs)}) < len(self.nodes) + len(self.hubs):
            raise InputError("a hub has the name of a node, or of another hub")
        taken: set[tuple[str, int]] = set()
        for node in (*self.nodes, *self.hubs):
            for port in (node.port, node.link_port):
                if (node.host, port) in taken:
                    raise InputError(f"{authority(node.host, port)} is used twice; give each its own port")
                taken.add((node.host, port))
        if (self.reader_key and not self.reader_certificate) or (
            self.reader_certificate and not self.reader_tls
        ):
            raise InputError("reader_key needs reader_certificate, which needs reader_tls = true")
        check_periods(self.lateness_days, self.retention_days, self.archive)
        _ = self.kind_table

    def kinds_after(self, old: Kinds) -> Kinds:
        """The table that these settings ask for. Kinds that the site has defined stay, with their codes."""
        own = tuple(spec for spec in old if spec.name not in DEFAULT_KINDS.by_name)
        return self.ranges.applied_to(Kinds(DEFAULT_KINDS.specs + own)).changed(self.kinds)

    @cached_property
    def kind_table(self) -> Kinds:
        return self.ranges.applied_to(DEFAULT_KINDS).changed(self.kinds)

    def is_private_trial(self) -> bool:
        """Whether reading needs no token only because no other machine can reach the nodes."""
        return self.public_reads and not self.open_to_all and all(is_loopback(n.host) for n in self.nodes)

    def check_exposure(self, name: str, founders: Sequence[Node], bind: str | None = None) -> None:
        """`init` opens a site whose nodes are all on loopback. That must not follow a node elsewhere."""
        lines = ([] if self.reader_tls else ["reader_tls = true"]) + (
            ["public_reads = false"] if self.public_reads else []
        )
        hosts = [node.host for node in self.nodes if node.name == name and not is_loopback(node.host)]
        hosts += [bind] if bind and not is_loopback(bind) else []
        if hosts and lines and not self.open_to_all and all(is_loopback(node.host) for node in founders):
            raise InputError(
                f"this site was made for one machine, and {name} would be open to anyone at {hosts[0]}; in "
                f"{paths.SETTINGS}, set {' and '.join(lines)}, or add open_to_all = true as its first line"
            )

    def reader_urls(self) -> list[str]:
        scheme = "https" if self.reader_tls else "http"
        return [f"{scheme}://{authority(node.host, node.port)}" for node in self.nodes]


def check_periods(lateness_days: int, retention_days: int | None, archive: ArchiveSettings | None) -> None:
    if lateness_days < 1:
        raise InputError("lateness_days must be at least 1")
    if retention_days is not None and retention_days <= lateness_days:
        raise InputError(
            f"retention_days must be more than lateness_days ({lateness_days}), "
            "or late data could bring back a deleted window"
        )
    if archive and (archive.window_days or math.inf) <= lateness_days:
        raise InputError(
            f"window_days must be more than lateness_days ({lateness_days}), since late data revises windows"
        )


def ip_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def is_loopback(host: str) -> bool:
    address = ip_address(host)
    return address.is_loopback if address else host == "localhost"


def authority(host: str, port: int) -> str:
    """HOST:PORT, as a URL spells it."""
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def read_settings(site_path: Path) -> Settings:
    path = site_path / paths.SETTINGS
    try:
        table = read_toml(path)
    except (FileNotFoundError, NotADirectoryError):
        raise InputError(
            f"{site_path} is not a site: it has no {paths.SETTINGS}; see `vicinal init`"
        ) from None
    except ValueError as error:
        raise InputError(f"{path}: {error}") from None
    if isinstance(table.get("format"), int):
        check_format(table["format"], FORMAT, path)
    try:
        return msgspec.convert(table, Settings)
    except (msgspec.ValidationError, InputError) as error:
        raise InputError(f"{path}: {error}") from None


def write_settings(site_path: Path, settings: Settings) -> None:
    """Writes the usual settings even at their defaults, for the operator to edit."""
    import tomlkit  # Gateways only read settings, and have no memory to spare.

    values = {name: getattr(settings, name) for name in _ALWAYS_WRITTEN} | msgspec.to_builtins(settings)
    tables = {
        name: values.pop(name, None) for name in ("timing", "ranges", "kinds", "archive", "nodes", "hubs")
    }
    tables["timing"] = {"window_s": settings.timing.window_s, "period_s": settings.timing.period_s}
    tables["ranges"] = msgspec.structs.asdict(settings.ranges)
    document = tomlkit.document()
    document.update(values)
    if settings.retention_days is None:
        document.add(tomlkit.comment("retention_days = 400  # Unset keeps all history."))
    document.update({name: table for name, table in tables.items() if table})
    for name, comment in _COMMENTS.items():
        entry = document.item(name)
        assert isinstance(entry, tomlkit.items.Item)
        entry.comment(comment).trivia.comment_ws = "  "
    write_atomic(site_path / paths.SETTINGS, document.as_string().encode())


def append_nodes(site_path: Path, nodes: Sequence[Node]) -> None:
    """Adds nodes or hubs to `site.toml`, and keeps the rest of the file as the operator wrote it."""
    import tomlkit

    path = site_path / paths.SETTINGS
    document = tomlkit.parse(path.read_bytes().decode("utf-8-sig"))
    for node in nodes:
        entries = document.setdefault(f"{node.ROLE}s", tomlkit.aot())
        entries.append(msgspec.structs.asdict(node))
        if isinstance(entries, tomlkit.items.AoT):
            entries[-1].trivia.indent = "\n"
    write_atomic(path, document.as_string().encode())
