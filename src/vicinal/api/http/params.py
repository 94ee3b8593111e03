"""Reads the parameters of a request. Every mistake is an `InputError` that names the parameter."""

import re
from collections.abc import Sequence
from functools import lru_cache

from aiohttp import web

from vicinal.api.http.routing import ARROW, CSV, GEOJSON, JSON, Param, choice
from vicinal.api.node import ReadNode
from vicinal.api.query.partial import Omissions
from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT, CONFIDENCES, check_confidence
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.results.block import View
from vicinal.results.selection import Box, Selection
from vicinal.results.table import ALL_SCOPES, PLAIN, STATS
from vicinal.schema.text import number, one_of, some_of

CONFIDENCE = Param(
    "confidence",
    "The share of bounds that must hold the truth",
    {"type": "number", "minimum": CONFIDENCES[0], "maximum": CONFIDENCES[-1], "default": CONFIDENCE_DEFAULT},
)
VIEWS = tuple(view.value for view in View)
MEDIA = {"arrow": ARROW, "geojson": GEOJSON, "csv": CSV, "json": JSON}
"""Of those that a reader names and likes equally, it gets the first."""
KIND = Param("kind", "Any of the site's kinds, separated by commas. By default all")
STAT = Param("stat", f"Any of {', '.join(STATS)}, separated by commas. By default {','.join(PLAIN)}")
LIKELY = Param(
    "likely",
    "Adds likely_lo and likely_hi: the range at the same confidence if nothing unseen is happening",
    {"type": "boolean", "default": False},
)
SELECTORS = ("confidence", "kind", "stat", "view", "likely")
"""The parameters of `parse_selection`."""
PARTIAL = Param(
    "partial",
    "Answers with the cells that can be confirmed, and names the districts of the others in `unavailable`",
    {"type": "boolean", "default": False},
)
SELECTION = (
    KIND,
    STAT,
    Param("view", "As read, with suspect sensors estimated, or as first published", choice(*VIEWS)),
    LIKELY,
)


def selection_of(request: web.Request, kinds: Kinds, stats: tuple[str, ...] = STATS) -> Selection:
    return parse_selection(kinds, *map(request.query.get, SELECTORS), stats)


@lru_cache(maxsize=256)
def parse_selection(
    kinds: Kinds,
    confidence: str | None,
    kind: str | None,
    stat: str | None,
    view: str | None,
    likely: str | None,
    stats: tuple[str, ...] = STATS,
) -> Selection:
    return Selection(
        _confidence(confidence),
        () if kind is None else some_of("kind", kind, list(kinds.by_name)),
        PLAIN if stat is None else some_of("stat", stat, stats),
        View(one_of("view", view, VIEWS)),
        _flag("likely", likely),
    )


def confidence_of(request: web.Request) -> float:
    return _confidence(request.query.get("confidence"))


def _confidence(text: str | None) -> float:
    return CONFIDENCE_DEFAULT if text is None else check_confidence(number("confidence", text))


def scopes_of(request: web.Request, default: str) -> tuple[str, ...]:
    return some_of("scope", request.query.get("scope", default), ALL_SCOPES)


def flag_of(request: web.Request, name: str) -> bool:
    return _flag(name, request.query.get(name))


def _flag(name: str, text: str | None) -> bool:
    return one_of(name, text, ("false", "true")) == "true"


def omissions_of(node: ReadNode, request: web.Request, form: str = "json") -> Omissions:
    if (allowed := flag_of(request, "partial")) and form == "csv":
        raise InputError(
            "CSV cannot say which districts are left out; drop partial, or ask for JSON or Arrow"
        )
    return Omissions(node.site, node.reads, allowed)


def format_of(request: web.Request, allowed: Sequence[str]) -> str:
    if "format" in request.query:
        return one_of("format", request.query["format"], allowed)
    weights = _weights(",".join(request.headers.getall("Accept", ())))

    def liking(name: str) -> tuple[float, bool]:
        ranges = MEDIA[name], MEDIA[name].partition("/")[0] + "/*", "*/*"
        weight = next((weights[each] for each in ranges if each in weights), 0.0)
        return weight, weight > 0 and MEDIA[name] in weights

    best = max((name for name in MEDIA if name in allowed), key=liking)
    return allowed[0] if liking(best) == (liking(allowed[0])[0], False) else best


def _weights(accept: str) -> dict[str, float]:
    """The quality value of each media range in an `Accept` header (RFC 9110, 12.5.1)."""
    weights = {}
    for item in accept.lower().split(","):
        quality = re.search(r";\s*q\s*=\s*([01]?\.\d+|[01])", item)
        weights[item.partition(";")[0].strip()] = float(quality[1]) if quality else 1.0
    return weights


def box_of(request: web.Request) -> Box | None:
    if (text := request.query.get("bbox")) is None:
        return None
    sides = [number("each side of bbox", side) for side in text.split(",")]
    if len(sides) != 4 or not -90 <= sides[1] <= sides[3] <= 90 or max(map(abs, sides)) > 180:
        raise InputError(f"bbox must be west,south,east,north in degrees, not {text!r}")
    return sides[0], sides[1], sides[2], sides[3]
