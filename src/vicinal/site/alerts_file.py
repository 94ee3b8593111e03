"""The alert settings that an operator may edit, in `alerts.toml`: rules, and who is told."""

import logging
import re
import time
from collections import Counter
from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import parse_qsl, urlsplit

import msgspec
from msgspec import Meta

from vicinal.core.dates.zones import zone_of
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.settings.rules import DEFAULT_RULES, SPAN_S_MAX, Rule, check_kinds
from vicinal.core.toml import read_toml
from vicinal.site import paths
from vicinal.site.files import SECRET, make_folder, write_atomic
from vicinal.site.settings import is_loopback

log = logging.getLogger(__name__)
RULES_MAX = 32
RECEIVERS = ("alertmanagers", "webhooks", "outage_alertmanagers", "outage_webhooks")
SENDERS = "senders.json"
KEPT = "alerts"
"""The folder in a node's data with the last sound copy of the file, and the log of deliveries."""
_SECRET = re.compile("token|key|secret|pass|pwd|auth|credential|^sig|^code$", re.IGNORECASE)
"""Matches the names under which receivers take a credential in the query."""


class AlertSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    format: Literal[1] = 1
    rules: tuple[Rule, ...] = ()
    default_rules: bool | tuple[str, ...] = True
    """Whether the default rules apply too, or the names of those that do."""
    time_zone: str = ""
    """The zone of the rules' hours and days, unless a rule names its own."""
    alertmanagers: tuple[str, ...] = ()
    """The base address of every instance."""
    webhooks: tuple[str, ...] = ()
    outage_alertmanagers: tuple[str, ...] = ()
    outage_webhooks: tuple[str, ...] = ()
    """These two are told when gateways fall silent, and when they are back."""
    webhook_watchdog_s: Annotated[int, Meta(ge=0, le=SPAN_S_MAX)] = 300
    """How often a webhook is told that publishing goes on. Zero means never."""
    sender: str = "vicinal"
    """Names this site in CAP messages and in Alertmanager's labels."""
    map_url: str | None = None
    """Where messages link to. By default, a node's own address."""
    cleartext_password: bool = False
    """Lets a receiver's password or token travel over `http://` to another machine."""

    def __post_init__(self) -> None:
        names = Counter(rule.name for rule in self.rules)
        if repeated := [name for name, count in names.items() if count > 1]:
            raise InputError(f"two rules are named {min(repeated)}")
        if len(names) > RULES_MAX:
            raise InputError(f"a site can have {RULES_MAX} rules of its own, not {len(names)}")
        defaults = [rule.name for rule in DEFAULT_RULES]
        if isinstance(self.default_rules, tuple) and (unknown := set(self.default_rules) - set(defaults)):
            raise InputError(f"default_rules has {min(unknown)!r}, but they are {', '.join(defaults)}")
        self._check_time_zones()
        for field in RECEIVERS:
            for place, url in enumerate(getattr(self, field), 1):
                _check_url(url, name := f"entry {place} of {field}")
                if _exposes_secret(url) and not self.cleartext_password:
                    raise InputError(
                        f"the password or token in {name} would travel in the clear; use https://, "
                        "or add cleartext_password = true as the file's first line"
                    )
        if self.map_url is not None:
            _check_url(self.map_url, "map_url")
        if not re.fullmatch(r"[A-Za-z0-9@_.-]{1,128}", self.sender):
            raise InputError(f"sender is 1 to 128 letters, digits, '@', '-', '_' or '.', not {self.sender!r}")

    def _check_time_zones(self) -> None:
        if self.time_zone:
            zone_of(self.time_zone, "time_zone")
        elif lacking := [rule.name for rule in self.rules if rule.calendar and not rule.time_zone]:
            raise InputError(
                f"rule {lacking[0]} goes by local time; add a line such as "
                'time_zone = "Europe/Dublin" as the file\'s first'
            )

    @property
    def has_receivers(self) -> bool:
        return any(getattr(self, field) for field in RECEIVERS)

    @property
    def rules_in_force(self) -> tuple[Rule, ...]:
        """The default rules and the listed ones. A listed rule replaces a default of the same name."""
        kept = self.default_rules
        defaults = [rule for rule in DEFAULT_RULES if (kept if isinstance(kept, bool) else rule.name in kept)]
        listed = (
            msgspec.structs.replace(rule, time_zone=rule.time_zone or self.time_zone)
            if rule.calendar
            else rule
            for rule in self.rules
        )
        return tuple({rule.name: rule for rule in (*defaults, *listed)}.values())


def load(site_path: Path, kinds: Kinds | None = None) -> AlertSettings:
    """Reads `alerts.toml`, or gives the defaults if there is none.

    With `kinds`, it checks the rules' kinds.
    """
    path = Path(site_path) / paths.ALERTS
    try:
        settings = msgspec.convert(read_toml(path), AlertSettings)
        if kinds:
            check_kinds(settings.rules, kinds)
    except FileNotFoundError:
        return AlertSettings()
    except (OSError, ValueError, msgspec.ValidationError, InputError) as error:
        raise InputError(f"{path}: {error}") from error
    return settings


def load_kept(site_path: Path, data_dir: Path) -> AlertSettings:
    """Reads the node's last valid copy, which a later mistake in the site's file cannot spoil."""
    return load(data_dir / KEPT if (data_dir / KEPT / paths.ALERTS).exists() else site_path)


def keep(site_path: Path, data_dir: Path) -> AlertSettings:
    """Loads the site's file, and copies it for `load_kept` if it is sound."""
    settings, source = load(site_path), site_path / paths.ALERTS
    try:
        make_folder(data_dir / KEPT)
        _keep_sender(data_dir, settings.sender)
        write_atomic(data_dir / KEPT / paths.ALERTS, source.read_bytes() if source.exists() else b"", SECRET)
    except OSError as error:
        log.warning("cannot keep a copy of %s: %s", source, error)
    return settings


class _Senders(msgspec.Struct):
    present: str = ""
    former: dict[str, float] = {}
    format: Literal[1] = 1


def former_senders(data_dir: Path) -> dict[str, float]:
    """When this node gave up each earlier `sender`. Receivers may hold alerts under those names."""
    return _senders(data_dir).former


def _senders(data_dir: Path) -> _Senders:
    try:
        return msgspec.json.decode((data_dir / KEPT / SENDERS).read_bytes(), type=_Senders)
    except (OSError, msgspec.DecodeError):
        return _Senders()


def _keep_sender(data_dir: Path, sender: str) -> None:
    if (kept := _senders(data_dir)).present != sender:
        former = kept.former | {kept.present: time.time()}
        former = {name: until_s for name, until_s in former.items() if name not in ("", sender)}
        write_atomic(data_dir / KEPT / SENDERS, msgspec.json.encode(_Senders(sender, former)))


def _exposes_secret(url: str) -> bool:
    parts = urlsplit(url)
    has_secret = bool(parts.username or parts.password) or any(
        _SECRET.search(name) for name, _ in parse_qsl(parts.query)
    )
    return has_secret and parts.scheme == "http" and not is_loopback(parts.hostname or "")


def _check_url(url: str, name: str) -> None:
    """Raises unless it is an HTTP address. The message leaves the address out, as it may hold a password."""
    try:
        parts = urlsplit(url)
        if parts.scheme in ("http", "https") and parts.hostname and parts.port != 0:
            return
    except ValueError:
        pass
    raise InputError(f"{name} must begin http://HOST or https://HOST, with a port if need be")
