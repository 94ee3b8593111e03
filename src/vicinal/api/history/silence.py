"""Finds since when each silent gateway has been silent, from this node's own copy. Runs in a worker."""

from vicinal.api.query.catalog import Catalog
from vicinal.replication.store import SPAN
from vicinal.results.codec import decode_summary
from vicinal.storage.reader import BlockReader

_last: dict[str, tuple[int, dict[str, int]]] = {}
"""For each cell, the newest window at the last call and what was found then."""


def silent_since(catalog: Catalog, node: str, cell: str) -> dict[str, int]:
    """The first window of each gateway's silence, as far back as the cells on this node show it."""
    site, since = catalog.site, _within(catalog, cell)
    first, _ = site.span(cell)
    if first and (unbroken := {gateway for gateway, window in since.items() if window == first}):
        for earlier in site.plan_at(first - 1).cells:
            held = site.cell(earlier.id)
            if node in held.replicas and not unbroken.isdisjoint(held.gateways):
                found = silent_since(catalog, node, earlier.id)
                since = since | {gateway: found[gateway] for gateway in unbroken & found.keys()}
    return since


def _unbroken_from(reader: BlockReader, span: int) -> int:
    """The first span of the run, up to this one, whose summaries are on the disk."""
    spans, evicted = reader.spans(), reader.evicted()
    while span - 1 in spans and (span - 1 not in evicted or evicted[span - 1].pointer.summaries):
        span -= 1
    return span


def _within(catalog: Catalog, cell: str) -> dict[str, int]:
    """Further back than a span, it looks at one window a span, and at the rest where a silence began."""
    reader = catalog.blocks(cell)
    if (extent := reader.extent()) is None:
        return {}
    oldest, newest = max(extent[0], _unbroken_from(reader, extent[1] // SPAN) * SPAN), extent[1]
    seen, before = _last.get(cell, (-1, {}))

    def silent_in(window: int) -> set[str] | None:
        for _, _, stored in reader.summaries(window, window + 1):
            summary = decode_summary(stored)
            names = catalog.index(cell, summary.configuration).layout.city.gateway_ids
            return {names[gateway] for gateway in summary.silent_gateways.tolist()}
        return None

    since: dict[str, int] = {}
    silent: set[str] | None = None
    window, step_until = newest, newest - SPAN
    while window >= oldest:
        if (here := silent_in(window)) is not None:
            silent = here if silent is None else silent & here
            since |= {each: before.get(each, window) if window == seen else window for each in silent}
        if not silent or window == seen:
            break
        earlier = max(window - SPAN, oldest)
        if window > step_until or earlier == window:
            window -= 1
        elif silent <= (silent_in(earlier) or set()):
            window = earlier
        else:
            window, step_until = window - 1, earlier
    _last[cell] = (newest, since)
    return since
