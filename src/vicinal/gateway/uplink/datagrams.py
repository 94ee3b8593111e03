"""A batch to a replica as a datagram, and which replicas such batches are known to reach.

A path is *open* if its last datagram was answered. Any other is probed with empty batches.
"""

import math
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from vicinal.aio import Signal
from vicinal.core.errors import Unavailable
from vicinal.core.reports import coap
from vicinal.core.reports.report import Batch, Receipt
from vicinal.gateway.uplink.oscore_client import Answer
from vicinal.gateway.uplink.receipts import REVOKED, read_receipt, trouble
from vicinal.gateway.uplink.secrets import keep_secrets, read_secrets
from vicinal.gateway.uplink.trust import Trust
from vicinal.gateway.uplink.udp_exchange import Exchanger, Resending
from vicinal.site.auth.bearer import sender_id, token_proof
from vicinal.site.gateway_file import GatewayFile, Link, Secret, Secrets

PROBE_S_MIN, PROBE_S_MAX = 2.0, 240.0
UNUSED_S = 30.0
_PADDING = bytes(210)
"""Makes a first batch long enough that an answer of full size, with the schedule, is allowed."""
_encode = msgspec.msgpack.Encoder().encode


class Silent(Unavailable):
    """No answer came. Either the replica is down, or datagrams do not reach it."""


class Challenged(Exception):
    """The replica took nothing, but will take the next request."""


class UseHttps(Exception):
    """The replica does not know the secret, or the path cannot be used now."""


class TooLong(UseHttps):
    """The batch or its receipt is."""


class _Path:
    """To one replica."""

    def __init__(self, link: Link, secret: Secret | None) -> None:
        self.link, self.secret = link, secret
        self.open = secret is not None
        self.refused = False
        """Whether the replica seems not to know the secret."""
        self.ask_s = math.inf if secret else -math.inf
        self.asked_s = -math.inf
        """When to ask for a secret, and when it last did without getting a new one."""
        self.probe_s, self.strikes = -math.inf, 0
        """When to probe it, and how many probes in a row have failed although the replica seemed to be up."""
        self.began_s: float | None = None
        """Of the outstanding request."""
        self.answered_s = self.https_s = -math.inf
        """When the replica last answered a datagram, and a request over HTTPS."""
        self.freed = Signal()
        self.exchanger: Exchanger | None = None

    def use(self, secret: Secret | None) -> None:
        self.hang_up()
        self.secret, self.exchanger = secret, None
        self.open, self.refused, self.strikes = False, False, 0
        self.probe_s = self.asked_s = -math.inf

    def hang_up(self) -> None:
        if self.exchanger:
            self.exchanger.hang_up()


class Datagrams:
    """Replicas are numbered as in the gateway's file."""

    enabled = True
    """The bench turns it off, to make gateways act as old ones."""

    def __init__(self, file: GatewayFile, trust: Trust, data_dir: Path | None = None) -> None:
        self._trust, self._data_dir, self._sender = trust, data_dir, sender_id(token_proof(file.token))
        given = (file.secrets, read_secrets(data_dir)) if self.enabled else ()
        own = [each for each in given if each and each.sender == self._sender]
        known = {node: secret for each in own for node, secret in each.by_node.items()}
        self._paths = [_Path(link, known.get(link.name)) for link in file.links]
        self._kept_blocked = any(each.blocked for each in own)
        for path in self._paths if self._kept_blocked else ():
            path.open, path.strikes = False, 1
        self._closed = False
        self._drop_revoked()

    def is_open(self, replica: int) -> bool:
        return self._paths[replica].open

    def any_open(self) -> bool:
        return any(path.open for path in self._paths)

    def may_work(self, replica: int) -> bool:
        """Whether it has a secret, and no sign that datagrams would fail if the replica were up."""
        path = self._paths[replica]
        return path.secret is not None and not (path.refused or path.strikes or self._all_blocked())

    def is_blocked(self, replica: int) -> bool:
        return self._paths[replica].strikes > 0

    def is_waiting(self, replica: int) -> bool:
        return self._paths[replica].began_s is not None

    def wants_secret(self, replica: int) -> bool:
        return self.enabled and time.monotonic() >= self._paths[replica].ask_s

    def answered_s(self, replica: int) -> float:
        return self._paths[replica].answered_s

    def https_s(self, replica: int) -> float:
        return self._paths[replica].https_s

    def hear_https(self, replica: int, receipt: Receipt, serial: str, asked: bool) -> None:
        """Takes a receipt from the holder of this certificate, with any secret that was `asked` for."""
        path, secret = self._paths[replica], Secret(receipt.secret, serial)
        path.https_s = time.monotonic()
        if asked:
            path.ask_s, path.asked_s = math.inf if secret.value else path.https_s + PROBE_S_MAX, path.https_s
        if secret.value and secret != path.secret and not self._closed:
            path.use(secret)
            self._keep()
        self._drop_revoked()

    def doubt(self, since_s: float = math.inf) -> None:
        """Has each path that has not answered since then probed."""
        for path in self._paths:
            path.open &= path.answered_s > since_s

    def to_probe(self) -> set[int]:
        now_s = time.monotonic()
        return {
            replica
            for replica, path in enumerate(self._paths)
            if path.secret and not path.open and path.began_s is None and now_s >= path.probe_s
        }

    def probed(self, replica: int, seems_up: bool) -> None:
        """A replica that is down says nothing of the path, and so is probed as soon as before."""
        path = self._paths[replica]
        path.strikes = path.strikes + 1 if seems_up and not path.open else 0
        path.probe_s = time.monotonic() + min(PROBE_S_MIN * 2 ** min(path.strikes, 8), PROBE_S_MAX)
        if path.strikes == 1:  # A path that has not been used would pass for open for ever.
            self.doubt(time.monotonic() - UNUSED_S)
        if self._all_blocked() != self._kept_blocked:
            self._keep()

    def give_up(self, replica: int, after_s: float) -> None:
        """Ends a request that has had no answer for so long. Its node may have restarted since."""
        path = self._paths[replica]
        if path.began_s is not None and time.monotonic() - path.began_s > after_s:
            path.hang_up()

    async def take_turn(self, replica: int, patience_s: float) -> bool:
        """Whether `post` can be called, at once. An earlier request has `patience_s` in all to end."""
        path = self._paths[replica]
        while path.secret and not self._closed:
            if path.began_s is None:
                return True
            if (left_s := path.began_s + patience_s - time.monotonic()) <= 0:
                break
            await path.freed.wait(left_s + 0.001)
        return False

    async def post(self, replica: int, batch: Batch, resending: Callable[[], Resending]) -> Receipt:
        """Raises `Challenged`, `UseHttps`, or else `Unavailable` unless a receipt for the batch comes."""
        path, now_s = self._paths[replica], time.monotonic()
        secret = path.secret
        held_s = min(now_s - path.exchanger.echo_s, 1e9) if path.exchanger else 1e9
        padding = b"" if batch.reports or batch.schedule else _PADDING
        body = _encode(replace(batch, revoked=self._trust.digest, echo_held_s=held_s, padding=padding))
        if len(body) > coap.BODY_BYTES_MAX or not secret:
            raise TooLong if secret else UseHttps
        exchanger = path.exchanger = path.exchanger or Exchanger(path.link, secret.value, self._sender)
        path.began_s = now_s
        try:
            answer = await _ask_for_all_blocks(exchanger, body, resending)
        except OSError as error:
            if path.secret is not secret:
                raise UseHttps from None
            path.open = False
            raise Silent(trouble(path.link, str(error))) from None
        finally:
            path.began_s = None
            path.freed.fire()
            if self._closed or path.secret is not secret:
                exchanger.hang_up()
        if path.secret is not secret:
            raise UseHttps
        if not answer.protected:  # It may be forged, so the secret stays until HTTPS brings another.
            path.open, path.refused, path.ask_s = False, True, min(path.ask_s, path.asked_s + PROBE_S_MAX)
            raise UseHttps
        path.open, path.refused, path.answered_s, path.strikes = True, False, time.monotonic(), 0
        path.ask_s = min(path.ask_s, path.asked_s + PROBE_S_MAX) if answer.renew else math.inf
        if answer.code == coap.UNAUTHORIZED:
            raise Challenged
        if answer.code == coap.USE_HTTPS:
            raise TooLong
        receipt = read_receipt(path.link, batch, coap.status_of(answer.code), coap.expanded(answer.body))
        self._trust.hear(receipt)
        self._drop_revoked()
        if not path.secret:
            raise Unavailable(trouble(path.link, REVOKED))
        return receipt

    def hang_up(self, but: int | None = None) -> None:
        """Closes the sockets that no request is using."""
        for replica, path in enumerate(self._paths):
            if path.began_s is None and replica != but:
                path.hang_up()

    def close(self) -> None:
        """Requests that are under way may finish."""
        self._closed = True
        self.hang_up()

    def _all_blocked(self) -> bool:
        return any(path.strikes for path in self._paths) and not self.any_open()

    def _drop_revoked(self) -> None:
        for path in self._paths if self._trust.revoked else ():
            if path.secret and path.secret.serial in self._trust.revoked:
                path.use(None)
                path.ask_s = -math.inf
                self._keep()

    def _keep(self) -> None:
        by_node = {path.link.name: path.secret for path in self._paths if path.secret}
        self._kept_blocked = self._all_blocked()
        keep_secrets(self._data_dir, Secrets(self._sender, by_node, self._kept_blocked))


async def _ask_for_all_blocks(
    exchanger: Exchanger, body: bytes, resending: Callable[[], Resending]
) -> Answer:
    """A long answer comes in blocks (RFC 7959). Each request has the body again, which pays for a block."""
    answer, earlier = await exchanger.ask(body, resending()), b""
    while answer.next_block:
        if len(earlier := earlier + answer.body) >= coap.BLOCKS_BYTES_MAX:
            return answer._replace(code=coap.USE_HTTPS)
        answer = await exchanger.ask(body, resending(), answer.next_block)
    return answer._replace(body=earlier + answer.body) if earlier else answer
