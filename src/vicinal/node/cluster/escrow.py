"""Leaves with the gateways a copy of each edit that one lost disk could hide, and takes it back from them.

A rule or a mute needs only a majority of the registrars. If one of those then loses its disk while the other
is down, the nodes that run have no trace of it. Gateways do, and without them there is no reading to judge.

A copy is encrypted under the configuration before it. So no gateway can read it, and it fits one chain.
"""

import asyncio
import hashlib
import logging
import zlib
from contextlib import suppress
from functools import lru_cache

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from vicinal.core.errors import Damaged, Unavailable
from vicinal.core.report import SEALED_BYTES_MAX
from vicinal.node.cluster.context import NodeContext
from vicinal.node.cluster.start_read import StartRead
from vicinal.replication.reconfiguration.protocol import Reconfiguration
from vicinal.site.plan import Configuration

log = logging.getLogger(__name__)
LEVEL = 3
NONCE_BYTES = 12


class Escrow:
    def __init__(self, node: NodeContext, start_read: StartRead, protocol: Reconfiguration) -> None:
        self._node, self._site = node, node.site
        self._start_read, self._protocol = start_read, protocol
        self._sealed_after = lru_cache(1)(self._seal_after)
        self._taking: asyncio.Task[None] | None = None

    def sealed(self) -> dict[int, bytes]:
        """`ChainProof.sealed`"""
        with suppress(Damaged, OSError):
            if self._site.level >= LEVEL:
                return self._sealed_after(self._start_read.safely_held(), self._site.newest.number)
        return {}

    def take_back(self, sealed: dict[int, bytes]) -> None:
        """While every registrar answers, a change comes from them, or else from the operator."""
        is_idle = self._taking is None or self._taking.done()
        if self._site.newest.number + 1 in sealed and is_idle and self._start_read.misses_a_registrar():
            self._taking = self._node.background.spawn(self._install(sealed))

    async def _install(self, sealed: dict[int, bytes]) -> None:
        with suppress(InvalidTag, ValueError, OSError, Unavailable):
            while (number := self._site.newest.number + 1) in sealed:
                await self._protocol.learn((number, 0), _opened(sealed[number], self._site.newest))
                log.info("a gateway has brought edit %d", number)
                self._protocol.nudge()

    def _seal_after(self, held: int, newest: int) -> dict[int, bytes]:
        """An edit with large parts is left to the registrars, and so are those before it."""
        chain, sealed, room = self._site.configurations, {}, SEALED_BYTES_MAX
        first = max(held, *(int(part.path.stem) for part in chain[newest - 1].parts.values()))
        for each in chain[first:newest]:
            if (room := room - len(copy := _sealed(each, chain[each.number - 2]))) < 0:
                break
            sealed[each.number] = copy
        return sealed


def _sealed(edit: Configuration, previous: Configuration) -> bytes:
    """The cells are most of a header, and are left out if they are unchanged."""
    pieces = edit.packed().split(msgspec.msgpack.encode(previous.signed_cells), 1)
    plain = zlib.compress(msgspec.msgpack.encode(pieces))
    nonce = hashlib.sha256(plain).digest()[:NONCE_BYTES]
    return nonce + _cipher(previous).encrypt(nonce, plain, None)


def _opened(sealed: bytes, previous: Configuration) -> bytes:
    plain = _cipher(previous).decrypt(sealed[:NONCE_BYTES], sealed[NONCE_BYTES:], None)
    pieces = msgspec.msgpack.decode(zlib.decompress(plain), type=list[bytes])
    return msgspec.msgpack.encode(previous.signed_cells).join(pieces)


@lru_cache(1)
def _cipher(previous: Configuration) -> AESGCM:
    return AESGCM(hashlib.sha256(b"vicinal escrow " + previous.path.read_bytes()).digest())
