"""What a device's HTTP request means, for the servers of gateways and of hubs alike. No I/O but secrets'."""

import base64
import hmac
import ssl
import zlib
from contextlib import suppress

from vicinal.core.errors import InputError
from vicinal.gateway.inputs.readings import MESSAGE_BYTES_MAX
from vicinal.gateway.inputs.settings import PostSettings, read_secret
from vicinal.site.auth.bearer import bearer_proof, token_proof

PROBLEMS_SHOWN = 10
RETRY_AFTER_S = 5
NO_TOKEN = "send the token of inputs.toml as `Authorization: Bearer TOKEN`, or as a Basic password"
TOO_LARGE = f"a message has {MESSAGE_BYTES_MAX:,} bytes at most; split it"


class TooLarge(Exception):
    """The body is, once it is inflated."""


def expected_proof(settings: PostSettings) -> str:
    return token_proof((read_secret(settings.token_file) if settings.token_file else settings.token).strip())


def is_authorized(authorization: str | None, expected: str) -> bool:
    """A Basic password is a token too, under any user name."""
    scheme, _, encoded = (authorization or "").partition(" ")
    if scheme.lower() == "basic":
        with suppress(ValueError):
            return is_token(base64.b64decode(encoded).decode().partition(":")[2], expected)
    return hmac.compare_digest(bearer_proof(authorization), expected)


def is_token(text: str, expected: str) -> bool:
    return hmac.compare_digest(token_proof(text.strip()), expected)


def inflated(body: bytes, encoding: str) -> bytes:
    """Some senders give a character set for an encoding, and some leave the header off a deflate stream."""
    if encoding.lower() not in ("gzip", "x-gzip", "deflate"):
        return body
    bare = encoding.lower() == "deflate" and int.from_bytes(body[:1]) & 0xF != zlib.DEFLATED
    inflater = zlib.decompressobj(-zlib.MAX_WBITS if bare else zlib.MAX_WBITS | 32)
    try:
        body = inflater.decompress(body, MESSAGE_BYTES_MAX + 1)
    except zlib.error as error:
        raise InputError(f"a compressed body must be in gzip or deflate: {error}") from None
    if len(body) > MESSAGE_BYTES_MAX:
        raise TooLarge
    if not inflater.eof or inflater.unused_data:
        raise InputError("the compressed body is cut short, or has more after its end")
    return body


def tls_context(cert_file: str, key_file: str | None) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(cert_file, key_file)
    return context
