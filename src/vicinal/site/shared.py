"""Reads the shared settings that a site's files ask for, and keeps those that a node started with.

A node's processes go by the kept copy, so that a half-made edit to a file cannot stop one that starts later.
"""

import logging
import tomllib
from pathlib import Path
from typing import Any

import msgspec

from vicinal.core.configuration import SharedSettings
from vicinal.core.errors import Damaged, InputError
from vicinal.core.kinds import DEFAULT_KINDS, Kinds
from vicinal.site import paths
from vicinal.site.files import SECRET, make_folder, seal, unseal, write_atomic
from vicinal.site.settings import Settings

log = logging.getLogger(__name__)
FORMAT = 1
_MAGIC = b"VICISETS"


class Started(msgspec.Struct, frozen=True):
    settings: Settings
    """`site.toml` at the node's last start."""
    founding: SharedSettings
    """The files at its first."""


def wanted_settings(site_path: Path, settings: Settings, kinds: Kinds | None) -> SharedSettings:
    """From `site.toml` and `alerts.toml`. Those of `kinds` that the site defined stay, with their codes."""
    own = tuple(spec for spec in kinds or () if spec.name not in DEFAULT_KINDS.by_name)
    return SharedSettings(
        kinds=settings.ranges.applied_to(Kinds(DEFAULT_KINDS.specs + own)).changed(settings.kinds),
        alerts=_alert_tables(site_path / paths.ALERTS),
        lateness_days=settings.lateness_days,
        retention_days=settings.retention_days,
        simulated=settings.simulated,
    )


def _alert_tables(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(path.read_text("utf-8-sig"))
    except FileNotFoundError:
        return {}
    except (OSError, ValueError) as error:
        raise InputError(f"{path}: {error}") from None


def keep_started(data_dir: Path, started: Started) -> None:
    if started != read_started(data_dir):
        make_folder(_path(data_dir).parent)
        write_atomic(_path(data_dir), seal(_MAGIC, FORMAT, msgspec.msgpack.encode(started)), SECRET)


def read_started(data_dir: Path) -> Started | None:
    try:
        body = unseal(_MAGIC, FORMAT, _path(data_dir).read_bytes(), _path(data_dir))
    except (FileNotFoundError, NotADirectoryError):
        return None
    except Damaged as damage:
        log.warning("going by the site's files, since %s", damage)
        return None
    return msgspec.msgpack.decode(body, type=Started)


def _path(data_dir: Path) -> Path:
    return data_dir / paths.LEARNED / "settings"
