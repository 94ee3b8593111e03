"""Reads the parameters of a request. Every mistake is an `InputError` that names the parameter."""

from collections.abc import Sequence
from functools import lru_cache

import msgspec
from aiohttp import web

from vicinal.api.http.routing import ARROW, GEOJSON, Param
from vicinal.core.errors import InputError
from vicinal.core.kinds import LEQ, Kind
from vicinal.core.spread import CONFIDENCE_DEFAULT, CONFIDENCES, check_confidence
from vicinal.results.table import KINDS, PLAIN, SCOPES, STATS
from vicinal.schema.text import number as number
from vicinal.schema.text import one_of as one_of
from vicinal.schema.text import some_of
from vicinal.schema.text import time_s as time_s

CONFIDENCE = Param(
    "confidence",
    "The share of bounds that must hold the truth",
    {"type": "number", "minimum": CONFIDENCES[0], "maximum": CONFIDENCES[-1], "default": CONFIDENCE_DEFAULT},
)
SELECTION = (
    Param("kind", f"Any of {', '.join(KINDS)}, separated by commas. By default all"),
    Param("stat", f"Any of {', '.join(STATS)}, separated by commas. By default {','.join(PLAIN)}"),
)


class Selection(msgspec.Struct, array_like=True, frozen=True, cache_hash=True):
    """Which rows of a sensor or district a reader wants, and at what confidence."""

    confidence: float = CONFIDENCE_DEFAULT
    kinds: tuple[str, ...] = KINDS
    stats: tuple[str, ...] = PLAIN

    def channels(self) -> list[int]:
        plain = [KINDS.index(kind) for kind in self.kinds] if set(PLAIN) & set(self.stats) else []
        return [*plain, LEQ] if "leq" in self.stats and Kind.NOISE.label in self.kinds else plain


def selection_of(request: web.Request) -> Selection:
    query = request.query
    return parse_selection(query.get("confidence"), query.get("kind"), query.get("stat"))


@lru_cache(maxsize=256)
def parse_selection(confidence: str | None, kind: str | None, stat: str | None) -> Selection:
    return Selection(
        CONFIDENCE_DEFAULT if confidence is None else check_confidence(number("confidence", confidence)),
        KINDS if kind is None else some_of("kind", kind, KINDS),
        PLAIN if stat is None else some_of("stat", stat, STATS),
    )


def confidence_of(request: web.Request) -> float:
    return parse_selection(request.query.get("confidence"), None, None).confidence


def scopes_of(request: web.Request, default: str) -> tuple[str, ...]:
    return some_of("scope", request.query.get("scope", default), SCOPES)


def flag_of(request: web.Request, name: str) -> bool:
    return one_of(name, request.query.get(name), ("false", "true")) == "true"


def format_of(request: web.Request, allowed: Sequence[str]) -> str:
    if "format" not in request.query:
        accepted = request.headers.get("Accept", "")
        for name, media in (("arrow", ARROW), ("geojson", GEOJSON)):
            if name in allowed and media in accepted:
                return name
    return one_of("format", request.query.get("format"), allowed)


Box = tuple[float, float, float, float]


def box_of(request: web.Request) -> Box | None:
    """West, south, east, north. A box whose west is past its east crosses the 180th meridian."""
    if (text := request.query.get("bbox")) is None:
        return None
    sides = [number("each side of bbox", side) for side in text.split(",")]
    if len(sides) != 4 or not -90 <= sides[1] <= sides[3] <= 90 or max(map(abs, sides)) > 180:
        raise InputError(f"bbox must be west,south,east,north in degrees, not {text!r}")
    return sides[0], sides[1], sides[2], sides[3]
