"""The alert settings that an operator may edit, in `alerts.toml`."""

import re
import tomllib
from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta

from vicinal.core.errors import InputError
from vicinal.core.kinds import KIND_BY_LABEL, LEQ, Kind, Kinds
from vicinal.core.spread import CONFIDENCE_DEFAULT, check_confidence

FILE_NAME = "alerts.toml"
DARK = "dark"
"""The name of the built-in notice for a district that cannot be seen."""
WATCHDOG = "watchdog"
CORRECTION = "correction"
SPAN_S_MAX = 86_400
RULES_MAX = 32

Severity = Literal["minor", "moderate", "severe", "extreme"]


class Rule(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Fires when a district's average has been surely at or over `threshold` for `duration_s`.

    Times are rounded up to whole windows.
    """

    name: str
    kind: Literal["temperature", "pm25", "noise"]
    threshold: float
    average_s: int = 300
    duration_s: int = 60
    clear_s: int = 300
    """How long the average must be surely under the threshold before the alert ends."""
    severity: Severity = "moderate"
    confidence: float = CONFIDENCE_DEFAULT
    """A verdict is sure when the bound at this confidence lies wholly on one side of the threshold."""

    def __post_init__(self) -> None:
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}", self.name):
            raise InputError(f"a rule's name is 1 to 64 letters, digits, '-', '_' or '.', not {self.name!r}")
        if self.name in (DARK, WATCHDOG, CORRECTION):
            raise InputError(f"the name {self.name!r} belongs to a built-in notice: choose another")
        if not abs(self.threshold) < 1e9:
            raise InputError(f"rule {self.name}: threshold must be a number, not {self.threshold}")
        for field, least in (("average_s", 1), ("duration_s", 0), ("clear_s", 0)):
            if not least <= (value := getattr(self, field)) <= SPAN_S_MAX:
                raise InputError(
                    f"rule {self.name}: {field} must be from {least} to {SPAN_S_MAX}, not {value}"
                )
        check_confidence(self.confidence)

    @property
    def channel(self) -> int:
        """Noise is judged by its energy average."""
        kind = KIND_BY_LABEL[self.kind]
        return LEQ if kind == Kind.NOISE else kind

    @property
    def unit(self) -> str:
        return KIND_BY_LABEL[self.kind].unit


DEFAULT_RULES = (
    Rule("heat", "temperature", 35.0, duration_s=300),
    Rule("extreme-heat", "temperature", 40.0, duration_s=300, severity="severe"),
    Rule("smoke", "pm25", 55.5),
    Rule("dense-smoke", "pm25", 125.5, severity="severe"),
)


class AlertSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    format: Literal[1] = 1
    rules: Annotated[tuple[Rule, ...], Meta(max_length=RULES_MAX)] = DEFAULT_RULES
    alertmanagers: tuple[str, ...] = ()
    """The base address of every instance."""
    webhooks: tuple[str, ...] = ()
    webhook_watchdog_s: Annotated[int, Meta(ge=0, le=SPAN_S_MAX)] = 300
    """How often a webhook is told that publishing goes on. Zero means never."""
    sender: str = "vicinal"
    """Names this site in CAP messages and in Alertmanager's labels."""

    def __post_init__(self) -> None:
        names = [rule.name for rule in self.rules]
        if repeated := sorted({name for name in names if names.count(name) > 1}):
            raise InputError(f"two rules are named {repeated[0]}")
        for field in ("alertmanagers", "webhooks"):
            for place, url in enumerate(getattr(self, field), 1):
                parts = urlsplit(url)
                if parts.scheme not in ("http", "https") or not parts.hostname or parts.port == 0:
                    raise InputError(f"entry {place} of {field} must begin http://HOST or https://HOST")
        if not re.fullmatch(r"[A-Za-z0-9@_.-]{1,128}", self.sender):
            raise InputError(f"sender is 1 to 128 letters, digits, '@', '-', '_' or '.', not {self.sender!r}")


def load(site_path: Path, kinds: Kinds | None = None) -> AlertSettings:
    """The defaults if the site has no such file. With `kinds`, a threshold must be a possible reading."""
    path = Path(site_path) / FILE_NAME
    try:
        settings = msgspec.convert(tomllib.loads(path.read_text("utf-8-sig")), AlertSettings)
    except FileNotFoundError:
        return AlertSettings()
    except (OSError, ValueError, msgspec.ValidationError, InputError) as error:
        raise InputError(f"{path}: {error}") from error
    for rule in settings.rules if kinds else ():
        low, high = (kinds or Kinds()).of(KIND_BY_LABEL[rule.kind])
        if not low < rule.threshold < high:
            raise InputError(
                f"{path}: rule {rule.name}: no reading can cross {rule.threshold:g} {rule.unit}, "
                f"since they run from {low:g} to {high:g}"
            )
    return settings
