"""One cell's part of `/v1/whatif`. It runs in a worker, on a copy of the cell's model."""

import asyncio
from collections import defaultdict

import msgspec
from msgspec.structs import replace

from vicinal.alerts import state as alert_state
from vicinal.alerts.views import rule_view
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import AskWhatIf, Stored
from vicinal.core.errors import Unavailable
from vicinal.core.sensors.places import NO_PLACES
from vicinal.core.settings.rules import for_each_place
from vicinal.results.block import Summary
from vicinal.results.codec import decode, encode
from vicinal.schema.upstream import Upstream
from vicinal.schema.whatif import Bound, DistrictIf

COPY_S = 30.0


class ModelCopy:
    """A copy serves for `COPY_S`, so that no number of readers can keep the publisher busy making them."""

    def __init__(self, upstream: Upstream, cell: str) -> None:
        self._upstream, self._cell, self._fetching = upstream, cell, asyncio.Lock()
        self._held: list[tuple[bytes, int]] = []

    async def get(self) -> tuple[bytes, int]:
        async with self._fetching:
            if not self._held:
                self._held.append(await self._upstream.model(self._cell))
                asyncio.get_running_loop().call_later(COPY_S, self._held.clear)
            return self._held[0]


def suppose(
    catalog: Catalog, cell: str, request: AskWhatIf, model: bytes, window: int
) -> tuple[list[DistrictIf], Stored]:
    """The districts' rows, and the whole block. `model` has lately absorbed that window."""
    # A worker that only reads history need not load the estimator.
    from vicinal.publisher.publisher import Publisher
    from vicinal.publisher.whatif import had_they_died

    if (value := catalog.blocks(cell).value(window)) is None:
        raise Unavailable(f"cell {cell} has published too little to say")
    block = decode(value.summary, value.detail)
    configuration = catalog.site.of_cell(cell, block.summary.configuration)
    layout = configuration.layout
    rules = for_each_place(configuration.settings.rules, NO_PLACES)
    publisher = Publisher(
        layout, [replace(rule, average_s=layout.timing.window_s) for rule in rules if not rule.daily]
    )
    publisher.configuration = configuration
    publisher.restore(model)
    supposed, windows = had_they_died(publisher, block, request.gateways, request.windows)

    city, table = layout.city, catalog.index(cell, block.summary.configuration).table
    dead = [
        each
        for name in request.gateways
        if name in city.gateway_index
        for each in city.members[city.gateway_index[name]]
    ]
    served = {(city.district_ids[city.district[each]], layout.kinds[city.kind[each]].name) for each in dead}
    both = (
        table.districts(each.summary, request.confidence, ("avg", "leq")).to_pylist()
        for each in (supposed, block)
    )
    found, undecided = [], _undecided(supposed.summary)
    for row, actual in zip(*both, strict=True):
        if any((row["id"], spec.name) in served for spec in layout.kinds.measuring(row["kind"])):
            row |= {
                "silent_s": windows * layout.timing.window_s,
                "actual": msgspec.convert(actual, Bound),
                "undecided": undecided[row["id"], row["kind"], row["stat"]],
            }
            found.append(msgspec.convert(row, DistrictIf))
    return found, Stored(window, 0, *encode(supposed))


def _undecided(summary: Summary) -> defaultdict[tuple[str, str, str], list[str]]:
    """The rules without a verdict, by district, kind and statistic."""
    found = defaultdict[tuple[str, str, str], list[str]](list)
    for terms, district in state.undecided if (state := alert_state.decode(summary.alerts)) else ():
        found[district, terms.kind, rule_view(terms).stat].append(terms.name)
    return found
