"""Finds the last block of a cell that has a sensor or district which its newest block lacks."""

from functools import partial

from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coordinator import Coordinator
from vicinal.api.query.entry import Entry
from vicinal.replication.store import SPAN
from vicinal.results.index import Index
from vicinal.results.selection import Selection
from vicinal.site.chain import Chain
from vicinal.site.parts import EditedPart
from vicinal.site.plan import Configuration

STEP = 30
"""Windows that are looked at together."""


async def last_window(
    catalog: Catalog, reads: Coordinator, newest: Entry, scope: str, name: str, rows: Selection | None = None
) -> int | None:
    """The last window that has a retired sensor or district, or None if it has yet to appear.

    With `rows`, it is the last that has any of those rows of the id.

    It left with some edit. A replica that lacked the edit may have gone on publishing it for a few windows,
    so the search goes forwards from the edit's first window before it goes back.
    """
    cell, chain = newest.cell, catalog.site.configurations
    edit = catalog.site.named(cell, newest.summary.configuration)
    if scope == "sensor" and rows is None and name not in edit.retired:
        return None
    earliest = partial(_earliest, catalog, cell, scope, name, rows)

    async def having(first: int, end: int) -> list[int]:
        return [
            each.window
            for each in await reads.windows(cell, first, end)
            if holds(each.index, scope, name, rows)
        ]

    # A run of configurations may have no window, as when a return was called off.
    while (edit := earliest(edit, has=False)).edit:
        found, start = list[int](), min(edit.first_window, newest.window)
        while later := await having(start + STEP * len(found), start + STEP * (len(found) + 1)):
            found.append(later[-1])
        if found:
            return found[-1]
        added = earliest(chain[edit.number - 2], has=True)
        for span in sorted(await reads.spans(cell, added.first_window // SPAN), reverse=True):
            for end in range(min(start, (span + 1) * SPAN), span * SPAN, -STEP):
                if windows := await having(max(end - STEP, span * SPAN), end):
                    return windows[-1]
        if not added.edit:
            break
        edit = chain[added.number - 2]
    return None


def holds(index: Index, scope: str, name: str, rows: Selection | None) -> bool:
    return index.has(scope, name) if rows is None else bool(index.rows_of(scope, name, rows))


def _earliest(
    catalog: Catalog,
    cell: str,
    scope: str,
    name: str,
    rows: Selection | None,
    configuration: Configuration,
    has: bool,
) -> Configuration:
    """The first of the unbroken run of configurations, up to this one, that have it or that lack it."""
    while configuration.edit:
        before = catalog.site.configurations[configuration.number - 2]
        if (
            _may_differ(catalog.site, before, configuration, scope, name, rows is not None)
            and holds(catalog.index(cell, before.name), scope, name, rows) != has
        ):
            break
        configuration = before
    return configuration


def _may_differ(
    chain: Chain, old: Configuration, new: Configuration, scope: str, name: str, by_kind: bool
) -> bool:
    """Whether an edit may have added or retired it. Asking the two indexes would lay the cell out twice."""
    if scope == "place" or chain.shared_settings(old).kinds != chain.shared_settings(new).kinds:
        return scope != "place" or new.replaces("places", old)
    if (gateways := new.sensor_file.changed_since(old.sensor_file)) is None:
        return True
    if scope == "district":
        return bool(gateways) and any(name in each.sensors.district_sizes(gateways) for each in (old, new))
    if by_kind:  # An edit names an id only if it adds a sensor of it, or retires its last.
        return bool(gateways) and old.sensors.districts_of(name) != new.sensors.districts_of(name)
    parts = (new.parts[part] for part in ("city", "retired") if new.replaces(part, old))
    return any(not isinstance(each, EditedPart) or name.encode() in each.delta.data for each in parts)
