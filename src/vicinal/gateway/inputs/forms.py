"""Turns a form or a query string, as weather stations send them, into the JSON that the parsers read."""

from urllib.parse import parse_qsl

import msgspec

from vicinal.core.errors import InputError

TOKEN_FIELDS = "token", "PASSWORD"
"""A device that can set no header may put the token in its query string, under one of these."""
_FORM = "application/x-www-form-urlencoded"


def token_in(query: bytes) -> str:
    return next((value for name, value in _pairs(query) if name in TOKEN_FIELDS), "")


def payload_of(query: bytes, content_type: str, body: bytes) -> bytes:
    """The message in a request. Raises `InputError`.

    `curl -d` calls JSON a form too, so a body is one only if it begins as one does.
    """
    is_form = content_type.lower().startswith(_FORM) and (body[:1].isalpha() or body[:1] == b"_")
    if not (is_form if body else query):
        return body
    fields: dict[str, str] = {}
    for name, value in _pairs(query) + _pairs(body.rstrip()):
        if name not in TOKEN_FIELDS and fields.setdefault(name, value) != value:
            raise InputError(f"the field {name!r:.60} is given twice, with different values")
    return msgspec.json.encode(fields)


def _pairs(encoded: bytes) -> list[tuple[str, str]]:
    """A field with no value is left out."""
    return parse_qsl(encoded.decode(errors="replace"))
