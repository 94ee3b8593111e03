"""A three-way merge of a folder's rules and settings with those in force.

Any copy of the folder can make a change, and the others' files then say what no longer holds. So each folder
notes what its files said at its last `apply`, and only what has been edited since is asked for.
"""

import math
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from vicinal.admin.differences import some
from vicinal.core.errors import Damaged, InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.settings.archive_settings import ArchiveSettings
from vicinal.core.settings.configuration import SharedSettings
from vicinal.site import paths
from vicinal.site.files import SECRET, unwrap, wrap, write_atomic
from vicinal.site.keeping import deleting_periods
from vicinal.site.plan import Configuration
from vicinal.site.settings import check_periods
from vicinal.site.shared import wanted_settings
from vicinal.site.site import Site

FORMAT = 1
NOTED_FROM_LEVEL = 3
"""Earlier releases kept no note."""
_MAGIC = b"VICIAPPL"
_PLAIN = ("lateness_days", "retention_days", "simulated")
_STORE = "url or durable"
_OF_ARCHIVE = {
    _STORE: ("url", "endpoint", "region", "durable"),
    "mirror_url": ("mirror_url", "mirror_endpoint", "mirror_region"),
    **{name: (name,) for name in ("quiet_s", "hot_days", "window_days", "time_zone")},
}

Parts = dict[str, Any]
"""Each thing that can be changed by itself, by its name for the operator."""


class _Applied(msgspec.Struct, frozen=True):
    files: SharedSettings
    number: int
    signed: SharedSettings
    """The note counts only if configuration `number` came to have these."""


class Merged(NamedTuple):
    settings: SharedSettings
    outdated: list[str]
    """What stays as it is, although the files say otherwise."""


def merged(site: Site, files: SharedSettings) -> Merged:
    """Raises `InputError` where it cannot tell which is meant."""
    if not (signed := [each for each in site.configurations if each.signed_settings]):
        return Merged(files, [])
    base = _last_applied(site)
    noted = base.files if base else SharedSettings()
    in_force = replace(_settings_of(site, site.newest, files), mutes=files.mutes)
    before, theirs, ours = map(_parts, (noted, in_force, files))
    since = site.configurations[base.number - 1 if base else 0 :]
    history = [_parts(_settings_of(site, each, noted)) for each in since]
    may_be_own = not base and signed[0].level < NOTED_FROM_LEVEL
    outdated, disputed = list[str](), list[str]()
    for name in (name for name in theirs | ours if theirs.get(name) != ours.get(name)):
        value, held = ours.get(name), [each.get(name) for each in history]
        changed_since = any(each != before.get(name) for each in held)
        if base and value == before.get(name):
            outdated.append(name)
        elif not base and value in held:
            if not (may_be_own and _keeps_more(name, files, in_force)):
                disputed.append(name)
        elif not may_be_own and (changed_since or (not base and name in deleting_periods(files))):
            disputed.append(name)
    if files.archive and not in_force.archive and _STORE in outdated:
        disputed += (name for name in _OF_ARCHIVE if ours[name] != before[name] and name not in disputed)
    if disputed:
        raise InputError(
            f"nothing is changed, since the files in {site.path} may be older than the last change of "
            f"{some(disputed)}; take the files of the copy of the folder that made it, or if these are "
            "meant, add --overrule"
        )
    if not outdated:
        return Merged(files, [])
    reordered = base and [r.name for r in base.files.rules] != [r.name for r in files.rules]
    order = (files, in_force) if reordered else (in_force, files)
    try:
        return Merged(_whole(ours | {name: theirs.get(name) for name in outdated}, order), outdated)
    except InputError as error:
        raise InputError(f"{error}; another copy of the folder has changed {some(outdated)}") from None


def note_applied(site: Site, files: SharedSettings, number: int, signed: SharedSettings) -> None:
    """Call it before configuration `number` is proposed, since the command may not live to see the end."""
    last, new = _last_applied(site), _Applied(files, number, signed)
    if new != last:
        body = msgspec.msgpack.encode([last, new] if last else [new])
        write_atomic(site.path / paths.APPLIED, wrap(_MAGIC, FORMAT, body), SECRET)


def note_if_current(site: Site) -> None:
    """Gives a folder that has no note one, if its files say what its newest configuration does."""
    with suppress(InputError, OSError):
        if site.newest.signed_settings and not _last_applied(site):
            files = wanted_settings(site.path, site.settings, site.shared)
            if _parts(files) == _parts(site.shared):
                note_applied(site, files, site.newest.number, site.shared)


def _keeps_more(name: str, new: SharedSettings, old: SharedSettings) -> bool:
    days, were = (deleting_periods(each).get(name) or math.inf for each in (new, old))
    return days > were


def _last_applied(site: Site) -> _Applied | None:
    path = site.path / paths.APPLIED
    with suppress(FileNotFoundError, Damaged):
        body = unwrap(_MAGIC, FORMAT, path.read_bytes(), path)
        for each in reversed(msgspec.msgpack.decode(body, type=list[_Applied])):
            for made in site.configurations[each.number - 1 : each.number]:
                if _parts(site.shared_settings(made)) == _parts(each.signed):
                    return each
    return None


def _settings_of(site: Site, configuration: Configuration, like: SharedSettings) -> SharedSettings:
    """One from before any `[archive]` was signed says nothing of that, and so has the table of `like`."""
    settings, signed_from = site.shared_settings(configuration), site.first_to_sign_archive
    has_table = signed_from and configuration.number >= signed_from
    return settings if has_table else replace(settings, archive=like.archive)


def _parts(settings: SharedSettings) -> Parts:
    parts: Parts = {name: getattr(settings, name) for name in _PLAIN}
    parts |= {f"kind {spec.name}": spec for spec in settings.kinds}
    parts |= {f"rule {rule.name}": rule for rule in settings.rules}
    table = msgspec.to_builtins(settings.archive or {})
    for name, fields in _OF_ARCHIVE.items():
        parts[name] = {field: table[field] for field in fields if field in table}
    return parts


def _whole(parts: Parts, order: Sequence[SharedSettings]) -> SharedSettings:
    """Kinds and rules are listed as in the first of `order` that has them."""

    def listed(what: str) -> tuple[Any, ...]:
        names = dict.fromkeys(one.name for each in order for one in getattr(each, f"{what}s"))
        return tuple(filter(None, (parts.get(f"{what} {name}") for name in names)))

    table = {field: value for name in _OF_ARCHIVE for field, value in parts[name].items()}
    archive = ArchiveSettings(**table) if "url" in table else None
    check_periods(parts["lateness_days"], parts["retention_days"], archive)
    return SharedSettings(
        Kinds(listed("kind")),
        listed("rule"),
        mutes=order[0].mutes,
        archive=archive or msgspec.UNSET,
        **{name: parts[name] for name in _PLAIN},
    )
