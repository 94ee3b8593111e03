"""Gives a change its first window, and makes its calibrations and mutes agree with that date."""

import math
from dataclasses import replace
from functools import cache

import msgspec

from vicinal.admin.changes import work_out
from vicinal.admin.proposal import Change
from vicinal.admin.request import Request
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.sensors.schedule import LIST_LEAD_WINDOWS
from vicinal.core.settings.configuration import Mute, SharedSettings
from vicinal.core.timing import time_text
from vicinal.site.plan import (
    LEAP_S,
    Configuration,
    Header,
)
from vicinal.site.site import Site

RECUT_LEAD_S = 60


def _asked_window(site: Site, change: Change, lead_s: int | None, now_s: float) -> int:
    window_s = site.settings.timing.window_s
    if lead_s is None and change.recut_because:
        lead_s = RECUT_LEAD_S
    elif lead_s is None:
        lead_s = LIST_LEAD_WINDOWS * window_s if change.contents.city else 0
    return math.ceil((now_s + lead_s) / window_s)


def work_out_in_time(
    site: Site, request: Request, old: SharedSettings, new: SharedSettings, now_s: float
) -> Change:
    """A calibration that begins while the change waits for its first window counts as begun."""
    request = replace(request, sensors=request.sensors and cache(request.sensors))
    change = work_out(site, request, old, new, now_s)
    first = max(
        _asked_window(site, change, request.lead_s, now_s),
        site.earliest_change(now_s, bool(change.recut_because)),
    )
    last_s = site.settings.timing.start_s(first - 1)
    if any(now_s < each.from_s <= last_s for each in site.newest.calibrations):
        return work_out(site, request, old, new, last_s)
    return change


def check_plan_begun(site: Site, change: Change, now_s: float) -> None:
    """A recut or a reassignment must wait for the last plan, unless it is a recut that passes a leap's."""
    plan = site.plans[-1]
    waits = not plan.made_in_a_leap(now_s) if change.recut_because else change.reassigned
    if waits and plan.first_window > site.settings.timing.window_at(now_s):
        raise InputError(f"plan {plan.number} only begins at {start_text(site, plan)}; run this after that")


def dated_header(site: Site, change: Change, lead_s: int | None, now_s: float) -> Header:
    check_plan_begun(site, change, now_s)
    timing = site.settings.timing
    first_window = _asked_window(site, change, lead_s, now_s)
    earliest = site.earliest_change(now_s, bool(change.recut_because))
    header = change.header(site, max(first_window, earliest), now_s)
    if change.stale_s <= timing.start_s(header.first_window - 1):
        raise Unavailable(
            "the change was held up until a calibration that it drops had begun; run this again"
        )
    mutes = _dated_mutes(site, change.settings.mutes, now_s, header.first_window > first_window)
    return msgspec.structs.replace(header, settings=msgspec.structs.replace(change.settings, mutes=mutes))


def empty_edit(site: Site, now_s: float) -> Header:
    """The header of an edit that changes nothing, and begins as soon as one can."""
    old, timing = site.newest, site.settings.timing
    return Header(
        site.id,
        timing,
        old.number + 1,
        max(timing.window_at(now_s) + 1, site.earliest_change(now_s)),
        old.cells,
        old.nodes,
        old.sensors_max,
        edit=True,
        settings=old.signed_settings,
        made_s=now_s,
        level=old.level,
    )


def _dated_mutes(site: Site, wanted: tuple[Mute, ...], now_s: float, waits: bool) -> tuple[Mute, ...]:
    """The mutes, with their dates put right.

    One that was asked for in the future keeps its length. If the change `waits` behind another, one that it
    removes is kept, as having ended now.
    """
    mutes = {(each.target, each.id): each for each in wanted}
    for key, mute in mutes.items():
        if mute.start_s > now_s + LEAP_S:
            mutes[key] = msgspec.structs.replace(mute, start_s=now_s, end_s=now_s + mute.end_s - mute.start_s)
    for mute in site.shared.mutes if waits else ():
        if mute.end_s > now_s:
            mutes.setdefault((mute.target, mute.id), msgspec.structs.replace(mute, end_s=now_s))
    return tuple(mutes.values())


def start_text(site: Site, configuration: Configuration) -> str:
    return time_text(site.settings.timing.start_s(configuration.first_window))
