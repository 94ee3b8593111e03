"""One sensor's or district's rows, window by window. Runs in a worker."""

from dataclasses import replace

import numpy as np

from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import Series
from vicinal.api.rows import fragment, fragment_of
from vicinal.results.codec import decode_sensors, decode_summary
from vicinal.results.table import sensor_values


def load(catalog: Catalog, cell: str, question: Series, windows: list[int]) -> dict[int, tuple[int, bytes]]:
    """The serial and the JSON fragment of each of the windows, which must be in order."""
    index, archive, selection = catalog.index(cell), catalog.archive(cell), question.selection
    rows = np.array(index.rows_of(question.scope, question.id, selection), np.intp)
    loaded = {}
    if question.scope == "district":
        wanted = set(windows)
        for window, serial, stored in archive.summaries(windows[0], windows[-1] + 1):
            if window in wanted:
                summary = decode_summary(stored)
                loaded[window] = serial, fragment(index, summary, "district", rows, selection, "json")
        return loaded
    owner, channel = index.owner["sensor"][rows], index.channel["sensor"][rows]
    for value in filter(None, map(archive.value, windows)):
        # Only the chosen rows are decoded, so they come first, and must be given their own names back.
        chosen = decode_sensors(value.detail, rows)
        values = sensor_values(index.layout, chosen, selection.confidence, np.arange(len(rows)))
        values = replace(values, owner=owner, channel=channel)
        loaded[value.window] = value.serial, fragment_of(index, value.window, values, selection, "json")
    return loaded
