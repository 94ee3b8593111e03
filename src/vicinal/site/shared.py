"""Reads the shared settings that a site's files ask for, and keeps those that a node started with.

A node's processes go by the kept copy, so that a half-made edit to a file cannot stop one that starts later.
"""

import logging
from pathlib import Path
from typing import TypeVar

import msgspec

from vicinal.core import levels
from vicinal.core.errors import Damaged
from vicinal.core.settings.configuration import SharedSettings
from vicinal.core.settings.rules import DEFAULT_RULES
from vicinal.site import alerts_file, paths
from vicinal.site.files import SECRET, make_folder, unwrap, wrap, write_atomic
from vicinal.site.settings import Settings

log = logging.getLogger(__name__)
T = TypeVar("T")
FORMAT = 1
EARLIER_CHANCES = (0.43, 0.43, 0.47, 0.47)
"""Those of the default rules in 0.3.0."""
_MAGIC = b"VICISETS"


class Started(msgspec.Struct, frozen=True):
    """The settings that a node started with."""

    settings: Settings
    """`site.toml` at the node's last start."""
    founding: SharedSettings
    """The shared settings in its files at its first start."""


class _Kept(msgspec.Struct, frozen=True):
    """`Started`, as any release wrote it."""

    settings: msgspec.Raw
    founding: SharedSettings


def wanted_settings(site_path: Path, settings: Settings, old: SharedSettings) -> SharedSettings:
    """`old`, as `site.toml` and `alerts.toml` change it. With no `alerts.toml`, a site's own rules stay."""
    kinds = settings.kinds_after(old.kinds)
    earlier = zip(DEFAULT_RULES, EARLIER_CHANCES, strict=True)
    defaults = tuple(msgspec.structs.replace(rule, chance=chance) for rule, chance in earlier)
    reads_rules = (site_path / paths.ALERTS).exists() or old.rules == defaults
    rules = alerts_file.load(site_path, kinds).rules_in_force if reads_rules else old.rules
    return SharedSettings(
        kinds=kinds.deriving(rule.kind for rule in rules),
        rules=rules,
        lateness_days=settings.lateness_days,
        retention_days=settings.retention_days,
        simulated=settings.simulated,
        mutes=old.mutes,
        archive=settings.archive or msgspec.UNSET,
    )


def check_level(settings: SharedSettings, level: int) -> None:
    """Refuses the kinds and rules that nodes at this level may not know."""
    for spec in settings.kinds.derived:
        levels.require(level, 2, f"the kind {spec.name}")
    for rule in (rule for rule in settings.rules if rule.calendar or rule.advice):
        levels.require(level, 2, f"rule {rule.name}: a rule with hours, days or advice")


def keep_started(data_dir: Path, started: Started) -> None:
    settings = msgspec.Raw(msgspec.msgpack.encode(started.settings))
    if _read(data_dir, _Kept) != _Kept(settings, started.founding):
        make_folder(_path(data_dir).parent)
        write_atomic(_path(data_dir), wrap(_MAGIC, FORMAT, msgspec.msgpack.encode(started)), SECRET)


def read_started(data_dir: Path) -> Started | None:
    return _read(data_dir, Started)


def read_founding(data_dir: Path) -> SharedSettings | None:
    """Reads the founding settings, even after a node has gone back from a release that had more."""
    kept = _read(data_dir, _Kept)
    return kept.founding if kept else None


def _read(data_dir: Path, type_: type[T]) -> T | None:
    try:
        body = unwrap(_MAGIC, FORMAT, _path(data_dir).read_bytes(), _path(data_dir))
    except (FileNotFoundError, NotADirectoryError):
        return None
    except Damaged as damage:
        log.warning("going by the site's files, since %s", damage)
        return None
    return msgspec.msgpack.decode(body, type=type_)


def _path(data_dir: Path) -> Path:
    return data_dir / paths.LEARNED / "settings"
