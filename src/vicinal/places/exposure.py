"""How many people live at places that are past a rule's threshold."""

from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from vicinal.core.quantities.channels import leq_channel
from vicinal.core.settings.rules import Rule
from vicinal.core.timing import time_text
from vicinal.results.block import SensorRows
from vicinal.results.index import Index
from vicinal.results.table import place_values


class Exposure(msgspec.Struct):
    """The people at a district's places, by each place's bound in one window."""

    window_start: str
    district: str
    rule: str
    kind: str
    threshold: float
    confidence: float
    population: int
    surely_over: int
    """Where the whole bound is on the hazard's side of the threshold."""
    maybe_over: int
    """Where any of it is, or the result is unknown. It includes `surely_over`."""
    unknown: int


def exposures(
    index: Index, window: int, rows: SensorRows, rules: Sequence[Rule], confidence: float | None
) -> Iterator[Exposure]:
    """For each rule, and each district in which it watches people. By default at the rule's confidence.

    One window says nothing of a daily rule, or of one that is outside its hours.
    """
    layout, people = index.layout, np.array(index.places.population)
    names, district = np.unique(index.places.districts, return_inverse=True)
    start = time_text(layout.timing.start_s(window))
    for rule in rules:
        is_off = rule.calendar and rule.calendar.is_off(layout.timing.start_s(window))
        if rule.daily or is_off or (spec := layout.kinds.by_name.get(rule.kind)) is None:
            continue
        channel, asked = leq_channel(spec.code) if spec.has_leq else spec.code, confidence or rule.confidence
        if not len(chosen := np.flatnonzero(index.channel["place"] == channel)):
            continue
        values = place_values(layout, rows, asked, chosen)
        past = (np.array([values.lo, values.hi]) - rule.threshold) * (-1 if rule.below else 1) >= 0
        unknown = np.isnan(values.mean)
        groups = True, past.all(axis=0), past.any(axis=0) | unknown, unknown
        watched = np.isin(names, rule.districts)[district] | (not rule.districts and not rule.places)
        watched[[index.places.index[name] for name in rule.places if name in index.places.index]] = True
        counts = np.column_stack([np.bincount(district, people * watched * each) for each in groups]).astype(
            np.int64
        )
        for name, figures in zip(names.tolist(), counts.tolist(), strict=True):
            if figures[0]:
                yield Exposure(start, name, rule.name, rule.kind, rule.threshold, asked, *figures)
