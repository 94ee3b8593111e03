"""Adds and removes mutes. Each is an edit that changes nothing else."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

from vicinal.admin.apply import apply
from vicinal.admin.request import Request
from vicinal.core.configuration import Mute
from vicinal.core.errors import InputError
from vicinal.site.site import Site

DAYS_MAX = 366
REASON_CHARACTERS_MAX = 300

Mutes = tuple[Mute, ...]


def change(site_path: Path, edit: Callable[[Site, Mutes], Mutes]) -> None:
    apply(Site.open(site_path), Request(mute=edit), partial(print, flush=True))


def added(mute: Mute, site: Site, mutes: Mutes) -> Mutes:
    """The mutes with this one, which replaces any other of the same sensor or gateway."""
    due = site.due(site.settings.timing.window_at(mute.start_s))
    lists = (each.sensors for each in reversed(site.configurations[due.number - 1 :]))
    if not any(
        each.districts_of(mute.id) if mute.target == "sensor" else each.roster(mute.id) for each in lists
    ):
        raise InputError(f"the sensor list has no {mute.target} {mute.id!r}")
    if not 0 < mute.end_s - mute.start_s <= DAYS_MAX * 86_400:
        raise InputError(f"a mute must end in the future, and within {DAYS_MAX} days")
    if not (mute.reason.strip() and mute.reason.isprintable() and len(mute.reason) <= REASON_CHARACTERS_MAX):
        raise InputError(f"a reason is one line of up to {REASON_CHARACTERS_MAX} characters")
    return (*(each for each in mutes if (each.target, each.id) != (mute.target, mute.id)), mute)


def removed(target: str, name: str, _: Site, mutes: Mutes) -> Mutes:
    kept = tuple(each for each in mutes if (each.target, each.id) != (target, name))
    if kept == mutes:
        raise InputError(f"{target} {name!r} is not muted; see `vicinal mute list`")
    return kept
