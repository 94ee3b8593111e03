"""Moved to `core.rules` and `site.alerts_file`."""

from pathlib import Path

from msgspec.structs import replace

from vicinal.core.kinds import Kinds
from vicinal.core.rules import CORRECTION, DARK, DEFAULT_RULES, WATCHDOG, Rule
from vicinal.site import alerts_file
from vicinal.site.alerts_file import AlertSettings

__all__ = ["CORRECTION", "DARK", "DEFAULT_RULES", "WATCHDOG", "AlertSettings", "Rule", "load"]


def load(site_path: Path, kinds: Kinds | None = None) -> AlertSettings:
    settings = alerts_file.load(site_path, kinds)
    return replace(settings, rules=settings.rules_in_force)
