"""Finds since when each silent gateway has been silent, from this node's own copy. Runs in a worker."""

from vicinal.api.query.catalog import Catalog
from vicinal.replication.store import SPAN
from vicinal.results.codec import decode_summary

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


def _within(catalog: Catalog, cell: str) -> dict[str, int]:
    """Further back than a span, it looks at one window a span."""
    archive = catalog.archive(cell)
    if (extent := archive.extent()) is None:
        return {}
    oldest, newest = extent
    seen, before = _last.get(cell, (-1, {}))
    recent = range(newest, max(newest - SPAN, oldest - 1), -1)
    since: dict[str, int] = {}
    silent: set[str] | None = None
    for window in (*recent, *range(recent.stop, oldest - 1, -SPAN)):
        for _, _, stored in archive.summaries(window, window + 1):
            summary = decode_summary(stored)
            here = {
                catalog.index(cell, summary.configuration).layout.city.gateway_ids[gateway]
                for gateway in summary.silent_gateways.tolist()
            }
            silent = here if silent is None else silent & here
            since |= {
                gateway: before.get(gateway, window) if window == seen else window for gateway in silent
            }
        if not silent or window == seen:
            break
    _last[cell] = (newest, since)
    return since
