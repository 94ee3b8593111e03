"""Puts estimates into a block that was published with no time for them.

Only a result that was unknown, and is no longer, gets a new version. Every other reads as it did.
"""

from dataclasses import replace

import numpy as np

from vicinal.core.bounds.estimates import DistrictError, Reason
from vicinal.core.settings.layout import Layout
from vicinal.publisher.districts import revised_rows
from vicinal.results.block import Block, DistrictRows, Overlay, SensorRows, View

LEVEL = 3


def is_unestimated(block: Block) -> bool:
    reason = block.sensors.reason[block.sensors.count == 0]
    return bool((reason == Reason.OVERLOADED).any() and (reason != Reason.KNOWN).all())


def with_estimates(layout: Layout, block: Block, new: Block) -> Block:
    """`new` is a first block of the same readings. Neither has derived rows."""
    before, summary = block.sensors, block.summary
    renewed = (before.reason != Reason.KNOWN) & (new.sensors.reason == Reason.KNOWN)
    if not renewed.any():
        return block
    changed = (summary.districts.reason != Reason.KNOWN) & (new.summary.districts.reason == Reason.KNOWN)

    def districts(view: View) -> DistrictRows:
        old = replace(summary.view(view), likely_offsets=summary.view(view).likely().offsets)
        return revised_rows(old, new.summary.view(view), changed)

    def holes(old: list[DistrictError], fresh: list[DistrictError]) -> list[DistrictError]:
        taken = [
            replace(each, shape=each.shape + len(before.curves)) for each in fresh if changed[each.total]
        ]
        return sorted(taken + [each for each in old if not changed[each.total]], key=lambda each: each.total)

    sensors = _filled(before, new.sensors)
    sensors = replace(sensors, reason=before.reason * ~renewed, version=before.version + renewed)
    revised = np.flatnonzero(sensors.version > 1)
    overlays = {View.FIRST: Overlay(revised, block.view(View.FIRST).take(revised))}
    if overlay := block.overlays.get(View.SCREENED):
        screened = _filled(block.view(View.SCREENED), new.view(View.SCREENED))
        overlays[View.SCREENED] = Overlay(overlay.rows, screened.take(overlay.rows))
    suspects = summary.suspects
    estimate = np.where(
        layout.by_row(changed)[suspects.row], new.summary.suspects.estimate, suspects.estimate
    )
    return replace(
        block,
        summary=replace(
            summary,
            districts=districts(View.READ),
            screened=summary.screened and districts(View.SCREENED),
            first=summary.view(View.FIRST),
            suspects=replace(suspects, estimate=estimate),
        ),
        sensors=sensors,
        holes=holes(block.holes, new.holes),
        screened_holes=holes(block.screened_holes, new.screened_holes),
        evidence=new.evidence,
        overlays=overlays,
    )


def _filled(old: SensorRows, new: SensorRows) -> SensorRows:
    """The unknown rows get the numbers that their districts count them at. No reader sees those yet."""
    unknown = old.reason != Reason.KNOWN
    return replace(
        old,
        mean=np.where(unknown, new.mean, old.mean),
        sd=np.where(unknown, new.sd, old.sd),
        shape=np.where(unknown, new.shape + len(old.curves), old.shape),
        curves=np.concatenate([old.curves, new.curves]),
        likely_curves=np.concatenate([old.likely().curves, new.likely().curves]),
    )
