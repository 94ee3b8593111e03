"""A window as it was first published. Every answer about what was known then takes it from here.

Verdicts, places and the record of outages are never revised. The rest is put back from what revisions keep.
"""

from dataclasses import replace

import numpy as np

from vicinal.api.query.entry import Entry
from vicinal.core.arrays import Ints
from vicinal.outages import record
from vicinal.results.block import ORIGINALS_LEVEL, Overlay, SensorRows, Summary, Suspects, View
from vicinal.results.index import Index


def is_filled_in(entry: Entry) -> bool:
    """Whether it was published only after later windows. Level 1 does not say."""
    return entry.index.level >= 2 and not entry.summary.outages


def lacks_suspects(summary: Summary, index: Index) -> bool:
    """Whether a revision may have changed its suspects without keeping the first ones."""
    return summary.first is not None and index.level < ORIGINALS_LEVEL


def summary_in(entry: Entry, view: View, detail: bool = False) -> Summary:
    """In the view `FIRST` it has the first districts, silent gateways and suspects."""
    summary = replace(entry.summary, districts=entry.summary.view(view))
    if view != View.FIRST:
        return summary
    listed = suspects(entry.summary, entry.index, entry if detail else None)
    return replace(summary, silent_gateways=_silent_gateways(entry), suspects=listed)


def suspects(summary: Summary, index: Index, detail: Entry | None = None) -> Suspects:
    """If it `lacks_suspects`, only those that were surely listed. Its sensors' rows vouch for more."""
    listed = summary.first_suspects or summary.suspects
    if not lacks_suspects(summary, index):
        return listed
    if detail:
        first = detail.sensors(View.FIRST).take(listed.row)
        sure = first.suspect | (detail.sensors(View.READ).version[listed.row] == 1)
        listed = replace(listed, read=np.where(first.count > 0, first.mean, np.nan))
    else:
        unrevised = summary.districts.version == summary.view(View.FIRST).version
        sure = index.layout.by_row(unrevised[: len(index.layout.total_size)])[listed.row]
    return replace(listed, **{name: each[sure] for name, each in vars(listed).items() if each is not None})


def screened(entry: Entry) -> SensorRows:
    """The screened view of its sensors."""
    first = entry.sensors(View.FIRST)
    rows = np.flatnonzero(first.suspect)
    present = Overlay(rows, entry.sensors(View.SCREENED).take(rows))
    return ((entry.summary.first and entry.block.first_stand_ins) or present).over(first)


def _silent_gateways(entry: Entry) -> Ints:
    """Only the record of outages still has those whose reports came later."""
    page, numbers = record.decode(entry.summary.outages), entry.index.layout.city.gateway_index
    names = [spell.gateway.id for spell in page.spells if spell.end is None] if page else []
    recorded = np.array([numbers[name] for name in names if name in numbers], np.int32)
    return np.union1d(entry.summary.silent_gateways, recorded)
