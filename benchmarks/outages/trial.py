"""A city that is stopped in the middle of an outage, so that any set of repairs can really be tried."""

import copy
from collections.abc import Collection, Iterator
from dataclasses import dataclass, replace

import numpy as np

from benchmarks.accuracy.cases import TIMING, Case
from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT, offsets_at
from vicinal.core.quantities.channels import is_leq
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import DEFAULT_RULES
from vicinal.publisher.publisher import Publisher
from vicinal.recording.source import Source, kinds_of
from vicinal.replay.gateways import sent_reports
from vicinal.results.block import Block

AFTER = 3
"""So many windows are published after a repair, and their widths averaged."""

Reports = dict[int, bytes]


def every_report(source: Source) -> Iterator[tuple[int, Reports]]:
    """Each window's reports, had no gateway failed."""
    whole = replace(source, outages=[each for each in source.outages if each.target != "gateway"])
    gateways = list(range(len(source.city.gateway_ids)))
    for frame, sent in sent_reports(whole, TIMING, kinds_of(source), gateways):
        yield frame.window, {gateway: body for tick, gateway, body in sent if tick <= frame.window}


def publish(publisher: Publisher, window: int, reports: Reports, dark: Collection[int]) -> Block:
    block = publisher.first(window, [body for gateway, body in reports.items() if gateway not in dark], [])
    publisher.absorb_block(block, [])
    return block


def widths_of(block: Block) -> np.ndarray:
    """Of each district row's bound. NaN where it is unknown."""
    rows = block.summary.districts
    widths = offsets_at(rows.offsets, CONFIDENCE_DEFAULT).sum(axis=1)
    return np.where(rows.reason == Reason.KNOWN, widths, np.nan)


def dark_in(source: Source, window: int) -> set[int]:
    close_s, index = TIMING.close_s(window), source.city.gateway_index
    outages = (each for each in source.outages if each.target == "gateway")
    return {index[each.id] for each in outages if each.start_s < close_s < each.end_s}


@dataclass
class Trial:
    publisher: Publisher
    block: Block
    """The last before the repairs."""
    following: list[tuple[int, Reports]]

    @classmethod
    def of(cls, case: Case) -> "Trial":
        """Stops at a time that the seed chooses, from 30% to 80% of the way through the outage."""
        source = case.source()
        spans = [(each.start_s, each.end_s) for each in source.outages if each.target == "gateway"]
        start_s, end_s = np.median(spans, axis=0)
        share = np.random.default_rng(case.seed).uniform(0.3, 0.8)
        last = TIMING.window_at(start_s + share * (end_s - start_s))
        publisher = Publisher(Layout(source.city, len(source.city), TIMING, kinds_of(source)), DEFAULT_RULES)
        for window, reports in (windows := every_report(source)):
            block = publish(publisher, window, reports, dark_in(source, window))
            publisher.learn()
            if window == last:
                break
        return cls(publisher, block, [next(windows) for _ in range(AFTER)])

    @property
    def dark(self) -> list[int]:
        return self.block.summary.silent_gateways.tolist()

    def widths(self, repaired: Collection[int]) -> np.ndarray:
        """Of each district row, after these repairs."""
        layout = self.publisher.layout
        publisher, dark = copy.deepcopy(self.publisher, {id(layout): layout}), set(self.dark) - set(repaired)
        return np.mean([widths_of(publish(publisher, *each, dark)) for each in self.following], axis=0)

    def gain(self, before: np.ndarray, after: np.ndarray) -> float:
        """The share of the districts' summed width that has gone, averaged over the kinds."""
        channel, known = self.publisher.layout.total_channel, np.isfinite(before + after)
        kinds = [known & (channel == each) for each in np.unique(channel[~is_leq(channel)])]
        return float(np.mean([1 - after[rows].sum() / before[rows].sum() for rows in kinds]))
