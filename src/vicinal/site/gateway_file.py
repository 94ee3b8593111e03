"""The one file that a gateway's machine needs. Its imports are light, to suit that machine."""

import ssl
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path

import msgspec

from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kind, Kinds, KindSpec, Ranges
from vicinal.core.sensors.roster import MEANS_FORMAT, Roster
from vicinal.core.sensors.schedule import Schedule, Term, place_of
from vicinal.core.timing import Timing
from vicinal.site import paths
from vicinal.site.auth.tls import trusting
from vicinal.site.files import check_format
from vicinal.site.settings import Settings, authority, read_settings

FORMAT = 3
"""A file has the oldest format whose gateways can serve it. Format 3 is for sensors that give means."""


class Link(msgspec.Struct, frozen=True):
    """A node, as a gateway reaches it."""

    name: str
    """The node's name. Verify its certificate against this, as `server_hostname`, and not the host."""
    host: str
    port: int

    @property
    def url(self) -> str:
        return f"https://{authority(self.host, self.port)}"


class Secret(msgspec.Struct, frozen=True):
    """The OSCORE Master Secret of a gateway's datagrams to one node."""

    value: bytes
    serial: str
    """Of the node's certificate, with which it is revoked."""


class Secrets(msgspec.Struct, frozen=True, omit_defaults=True):
    sender: bytes
    """The Sender ID of the token that they are for."""
    by_node: dict[str, Secret]
    blocked: bool = False
    """In a gateway's own copy: whether datagrams reached no node, so that it should start on HTTPS."""


def links_to(names: Sequence[str], settings: Settings) -> tuple[Link, ...]:
    nodes = {node.name: node for node in settings.nodes}
    return tuple(Link(name, nodes[name].host, nodes[name].link_port) for name in names)


def _read_by(spec: KindSpec) -> tuple[object, ...]:
    """What a gateway uses of a kind."""
    return spec.low, spec.high, spec.transform, spec.averaging


class _Format(msgspec.Struct):
    format: int


class GatewayFile(msgspec.Struct, frozen=True, omit_defaults=True, dict=True):
    """A gateway's sensors, token and nodes, as `gateways/ID.json` stores them."""

    format: int
    site: str
    plan: int
    roster: Roster
    token: str
    """Sent as `Authorization: Bearer TOKEN`."""
    ca_pem: str
    links: tuple[Link, ...]
    """Its cell's replicas, in the order to try them."""
    udp_host: str
    udp_port: int
    timing: Timing
    ranges: Ranges
    lateness_days: int
    first_window: int = 0
    """The window from which `roster` applies."""
    previous: Roster | None = None
    """The roster before that."""
    proof: bytes = b""
    """In a bundle, the authority's signature of `plan`, for nodes that have lost it."""
    kinds: Kinds | None = None
    """The site's table, where it is more than the shipped one with `ranges`."""
    enrolled_s: int = 0
    """When the site got this gateway. Releases before 0.3.0 do not say."""
    added_window: int = 0
    """The first window of a gateway that was added to a running site."""
    newcomers: tuple[str, ...] = ()
    """The sensors that came to the site with it, which can have no readings before that window."""
    revoked: tuple[str, ...] = ()
    """The serial numbers of nodes' revoked certificates. Releases before 0.3.0 pass over them."""
    schedule: Schedule | None = None
    """From the nodes, and never in the file itself. It wins over the sensors and limits above."""
    patience_s: int = 0
    """Stands for `Receipt.patience_s` until the first receipt, so that a large site can start all at once."""
    level: int = 0
    """The site's when it got this gateway, which stands for `Receipt.level` likewise."""
    secrets: Secrets | None = None
    """Only in a large site, so that its first start needs no handshakes. Nodes give newer ones."""
    former: tuple[Term, ...] = ()
    """Terms that the gateway has gone by, and that a `schedule` has displaced. Never in the file itself."""

    @cached_property
    def terms(self) -> tuple[Term, ...]:
        """What the gateway files readings under, oldest first."""
        own = Term(self.first_window, self.roster, self.kind_table, self.lateness_days)
        if self.schedule:
            last = self.schedule.terms[-1]
            if self.schedule.number >= self.plan or last.roster == self.roster:
                return self.schedule.terms
            earlier = (term for term in self.schedule.terms if term.first_window < own.first_window)
            return *earlier, msgspec.structs.replace(own, lateness_days=last.lateness_days)
        # 0.2.0 left the site's kinds out of a file where only `previous` had any.
        if self.previous and {spec.code for spec in own.kinds}.issuperset(self.previous.kinds):
            return msgspec.structs.replace(own, first_window=0, roster=self.previous), own
        return (own,)

    def term_at(self, window: int) -> Term:
        return self.terms[place_of(window, self.terms)]

    @property
    def kind_table(self) -> Kinds:
        return self.kinds or self.ranges.applied_to(DEFAULT_KINDS)

    @classmethod
    def load(cls, site_path: Path | str, gateway_id: str, settings: Settings | None = None) -> "GatewayFile":
        """Reads a gateway's file, and applies the folder's `site.toml` if there is one.

        Its limits are what nodes start with, so they count only until the first `apply`, which writes its
        own here. To load many quickly, pass `settings`.
        """
        site_path = Path(site_path)
        stored = cls.read(site_path, gateway_id)
        if settings is None and (site_path / paths.SETTINGS).exists():
            settings = read_settings(site_path)
        if settings is None:
            return stored
        if not paths.plan_file(site_path, 2).exists():
            stored = stored.with_limits(settings.kinds_after(stored.kind_table), settings.lateness_days)
        current = {node.name: Link(node.name, node.host, node.link_port) for node in settings.nodes}
        links = tuple(current.get(link.name, link) for link in stored.links)
        return msgspec.structs.replace(stored, links=links)

    @classmethod
    def read(cls, site_path: Path, gateway_id: str) -> "GatewayFile":
        """Reads a gateway's file, without applying `site.toml`."""
        path = paths.gateway_file(site_path, gateway_id)
        try:
            data = path.read_bytes()
            check_format(msgspec.json.decode(data, type=_Format).format, FORMAT, path)
            stored = msgspec.json.decode(data, type=cls)
        except (FileNotFoundError, NotADirectoryError):
            raise InputError(f"{site_path} has no gateway {gateway_id!r}: {path} is missing") from None
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"{path} is damaged ({error}); copy it again with `vicinal bundle`") from None
        if stored.roster.gateway != gateway_id:
            raise InputError(f"{path} belongs to gateway {stored.roster.gateway!r}, not {gateway_id!r}")
        return stored

    def with_limits(self, kinds: Kinds, lateness_days: int) -> "GatewayFile":
        """A copy with these settings. It stores the whole table of kinds unless `ranges` say it all."""
        ranges = Ranges(*(kinds.of(code) for code in Kind))
        table = None if kinds == ranges.applied_to(DEFAULT_KINDS) else kinds
        return msgspec.structs.replace(self, ranges=ranges, kinds=table, lateness_days=lateness_days)

    def assigned(
        self, plan: int, first_window: int, roster: Roster, links: tuple[Link, ...]
    ) -> "GatewayFile":
        """A copy for a later configuration. If the roster changes, the old one becomes `previous`."""
        file = msgspec.structs.replace(self, plan=plan, links=links)
        if roster == self.roster:
            return file
        return msgspec.structs.replace(file, roster=roster, first_window=first_window, previous=self.roster)

    def encode(self) -> bytes:
        rosters, plain = [*filter(None, (self.roster, self.previous))], self.ranges.applied_to(DEFAULT_KINDS)
        plain_will_do = all(roster.format() == 1 for roster in rosters) and all(
            _read_by(plain[code]) == _read_by(self.kind_table[code]) for code in set(self.roster.kinds)
        )
        needed = 3 if self.roster.format() >= MEANS_FORMAT else 1 if plain_will_do else 2
        return msgspec.json.encode(msgspec.structs.replace(self, format=needed)) + b"\n"

    def ssl_context(self) -> ssl.SSLContext:
        """A TLS context that trusts only this site's nodes. All gateways of a site can share one."""
        return trusting(self.ca_pem)
