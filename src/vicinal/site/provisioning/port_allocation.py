"""Chooses ports for a new site. On loopback, it checks that they are free."""

import errno
import itertools
import random
import re
import socket
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path

from vicinal.core.errors import InputError
from vicinal.site.settings import Hub, Node, is_loopback

LOOPBACK = "127.0.0.1"
PORTS = range(10_000, 32_768)
"""Below the usual ephemeral range, so that no outgoing connection can take one first."""
EPHEMERAL = Path("/proc/sys/net/ipv4/ip_local_port_range")
LINK_OFFSET = 1000
_LINK_KINDS = socket.SOCK_STREAM, socket.SOCK_DGRAM
_BANDS = (16_384, 32_768, 65_536)
"""A link port stays below the same one of these as its reader port, to suit firewalls and that range."""


def loopback_addresses(count: int) -> list[str]:
    """HOST:PORT for this many nodes on this machine."""
    lowest = int(EPHEMERAL.read_text().split()[0]) if EPHEMERAL.exists() else PORTS.stop
    ports = _from_random_start(range(PORTS.start, min(lowest, PORTS.stop)) or PORTS)
    free = (port for port in ports if _is_free(LOOPBACK, port, socket.SOCK_STREAM))
    return [f"{LOOPBACK}:{port}" for port in itertools.islice(free, count)]


def name_nodes(
    addresses: Sequence[str], existing: Sequence[Node] = (), reserved: Collection[int] = ()
) -> list[Node]:
    """Makes nodes of addresses. They are named n1, n2, ..., after any that exist, and get link ports.

    No link port is one of the `reserved`. Where the existing nodes all have the same ports, new ones follow.
    """
    places = [parse_address(address) for address in addresses]
    used = {(_machine(node.host), port) for node in existing for port in (node.port, node.link_port)}
    taken = used | {(_machine(host), port) for host, port in places}
    if len(taken) < len(used) + len(places):
        raise InputError("two nodes or hubs have the same address; give each its own host or port")
    nodes, shared = [], {node.link_port for node in existing if node.port in {port for _, port in places}}
    names = (f"n{number}" for number in itertools.count(len(existing) + 1))
    unused = (name for name in names if name not in {node.name for node in existing})
    for name, (host, port) in zip(unused, places, strict=False):
        link_port = next(
            candidate
            for candidate in itertools.chain(shared if len(shared) == 1 else (), _link_ports(port))
            if (_machine(host), candidate) not in taken
            and candidate not in reserved
            and (not is_loopback(host) or all(_is_free(host, candidate, kind) for kind in _LINK_KINDS))
        )
        taken.add((_machine(host), link_port))
        nodes.append(Node(name, host, port, link_port))
    return nodes


def name_hubs(
    addresses: Sequence[str],
    others: Sequence[Node],
    taken: Collection[str] = (),
    reserved: Collection[int] = (),
) -> list[Hub]:
    """As `name_nodes`, beside the site's `others`. They are h1, h2, ..., but for names that are `taken`."""
    names = (f"h{number}" for number in itertools.count(1))
    unused = (name for name in names if name not in {*taken, *(each.name for each in others)})
    placed = name_nodes(addresses, others, reserved)
    return [
        Hub(name, each.host, each.port, each.link_port) for each, name in zip(placed, unused, strict=False)
    ]


def with_link_ports(nodes: Sequence[Node], ports: Sequence[int]) -> list[Node]:
    """`ports` has one for all the nodes, or one for each."""
    if len(ports) not in (1, len(nodes)):
        raise InputError(f"--link-port takes one port, or one for each of the {len(nodes)} nodes")
    return [Node(node.name, node.host, node.port, port) for node, port in zip(nodes, itertools.cycle(ports))]


def deal_radio_ports(count: int, nodes: Sequence[Node], ports: Sequence[int]) -> list[int]:
    """Gives the operator's ports to the gateways in turn."""
    if is_local(nodes):
        taken = {port for node in nodes for port in (node.port, node.link_port)}
        if len(ports := [port for port in dict.fromkeys(ports) if port not in taken]) < count:
            raise InputError(
                f"on one machine, each of the {count} gateways needs a port that nothing else has; "
                "give --gateway-port a range, FIRST-LAST"
            )
    return list(itertools.islice(itertools.cycle(ports), count))


def parse_ports(text: str) -> list[int]:
    """Reads ports and ranges, such as `9400,9410-9419`."""
    ports: list[int] = []
    for part in text.split(","):
        found = re.fullmatch(r"\s*([0-9]{1,5})(?:-([0-9]{1,5}))?\s*", part)
        if not (found and 0 < (first := int(found[1])) <= (last := int(found[2] or first)) < 65536):
            raise InputError(f"{part!r} is not a port from 1 to 65535, or a range such as 9400-9409")
        ports += range(first, last + 1)
    return ports


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.strip().rpartition(":")
    bracketed = host.startswith("[") and host.endswith("]")
    if not host or (":" in host and not bracketed) or not port.isdecimal() or not 0 < int(port) < 65536:
        raise InputError(f"{address!r} is not HOST:PORT, such as central1:8400 or [fd00::1]:8400")
    return host[1:-1] if bracketed else host, int(port)


def is_local(nodes: Sequence[Node]) -> bool:
    return all(is_loopback(node.host) for node in nodes)


def radio_ports(
    count: int, nodes: Sequence[Node], given: Collection[int] = (), listening: bool = True
) -> list[int]:
    """A port for each gateway's datagrams and HTTP input, so that it can share any part's machine.

    Only gateways that will be `listening` on this machine need ports that are free, and all different.
    If the ports that are `given` to other gateways are all one, the operator chose that for all.
    """
    if listening and len(given) > len(set(given)) == 1:
        return [min(given)] * count
    taken = {*given, *(port for node in nodes for port in (node.port, node.link_port))}
    if not (listening and is_local(nodes)):
        return list(itertools.islice(itertools.cycle([p for p in PORTS if p not in taken] or PORTS), count))
    free = (
        port
        for port in _from_random_start(PORTS)
        if port not in taken
        and _is_free(LOOPBACK, port, socket.SOCK_DGRAM)
        and _is_free(LOOPBACK, port, socket.SOCK_STREAM)
    )
    ports = list(itertools.islice(free, count))
    if len(ports) < count:
        raise InputError(
            f"this machine has ports for {len(ports)} gateways, not {count}; name real hosts in --nodes"
        )
    return ports


def _machine(host: str) -> str:
    return LOOPBACK if host == "localhost" else host.lower()


def _link_ports(port: int) -> Iterator[int]:
    end = next(band for band in _BANDS if port < band)
    return itertools.chain(range(port + LINK_OFFSET, end), range(port - LINK_OFFSET, 1023, -1))


def _from_random_start(ports: range) -> Iterator[int]:
    """The ports from a random one on, so that sites that are not yet running choose different ones."""
    start = random.SystemRandom().randrange(len(ports))
    return itertools.chain(ports[start:], ports[:start])


def _is_free(host: str, port: int, kind: socket.SocketKind) -> bool:
    try:
        with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, kind) as probe:
            probe.bind((host, port))
    except OSError as error:
        if error.errno not in (errno.EADDRINUSE, errno.EACCES):
            raise InputError(f"cannot listen on {host}: {error.strerror}") from None
        return False
    return True
