"""Each district's bound if some gateways were dead."""

import math

from aiohttp import web

from vicinal.api.http.params import confidence_of
from vicinal.api.http.routing import Param, Route, json_response
from vicinal.api.node import ReadNode
from vicinal.api.outages.ranking import order_in
from vicinal.api.query.requests import AskWhatIf
from vicinal.api.routes.directory import in_force, wanted_labels
from vicinal.core.errors import InputError
from vicinal.core.sensors.groups import is_group
from vicinal.schema.errors import NotFound
from vicinal.schema.text import number
from vicinal.schema.whatif import DistrictIf, WhatIf
from vicinal.site.plan import Configuration

MINUTES_DEFAULT, MINUTES_MAX = 10, 1440
BY_ID = "gateway_id"
"""It works as a label on any site."""


async def whatif(node: ReadNode, request: web.Request) -> web.Response:
    confidence, minutes = (
        confidence_of(request),
        number("minutes", request.query.get("minutes", str(MINUTES_DEFAULT))),
    )
    if not 0 < minutes <= MINUTES_MAX:
        raise InputError(f"minutes must be over 0, and at most {MINUTES_MAX}, not {minutes:g}")
    shown = await in_force(node)
    dead, windows = (
        _gateways(shown, request.query.getall("silent", [])),
        math.ceil(60 * minutes / shown.timing.window_s),
    )
    results, blocks = list[DistrictIf](), []
    # One cell at a time, since each costs its publisher a copy of the model.
    for cell in (cell for cell in shown.cells if not dead.isdisjoint(cell.gateways)):
        near = tuple(sorted(dead.intersection(cell.gateways + cell.halo)))
        rows, block = await node.reads.ask(cell.id, AskWhatIf(near, windows, confidence))
        results += rows
        blocks.append((cell.id, block))
    repairs = await node.workers.run(order_in, blocks, sorted(dead))
    return json_response(WhatIf(sorted(dead), confidence, sorted(results, key=lambda each: each.id), repairs))


def _gateways(shown: Configuration, pairs: list[str]) -> set[str]:
    """The gateways that have any of these labels."""
    if not pairs:
        raise InputError(f"say which gateways are silent, such as silent=feeder=F12 or silent={BY_ID}=g07")
    labelled, dead = shown.labels.of_gateways(shown.labels.gateways), set[str]()
    for pair in pairs:
        name, _, value = pair.partition("=")
        if name == BY_ID:
            found = {value for cell in shown.cells if value in cell.gateways and not is_group(value)}
            hint = "see /v1/gateways"
        else:
            [(name, [value])] = wanted_labels([pair], shown.labels, "silent").items()
            found = {gateway for gateway, own in labelled.items() if own.get(name) == value}
            others = sorted({own[name] for own in labelled.values() if name in own})[:5]
            hint = (
                f"some have {', '.join(map(repr, others))}" if others else "each one's sensors differ in it"
            )
        if not found:
            raise NotFound(f"no gateway has the {name} {value!r}; {hint}")
        dead |= found
    return dead


ROUTES = [
    Route(
        "/v1/whatif",
        whatif,
        "What would be published for each district, had some gateways died, and their order of repair",
        (
            Param(
                "silent",
                f"LABEL=VALUE, or {BY_ID}=ID. Repeat it for more gateways",
                {"type": "array", "items": {"type": "string"}},
                required=True,
            ),
            Param(
                "minutes",
                "How long ago they died",
                {"type": "number", "maximum": MINUTES_MAX, "default": MINUTES_DEFAULT},
            ),
        ),
        answer=WhatIf,
    )
]
