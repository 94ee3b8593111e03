"""`desk.toml`: where the log is, who signs staff on, and what each group may do."""

from collections.abc import Iterable
from pathlib import Path, PurePath
from typing import Literal
from urllib.parse import urlsplit

import msgspec

from vicinal.core.errors import InputError
from vicinal.core.settings.archive_settings import S3, check_url
from vicinal.core.toml import read_toml
from vicinal.site import paths
from vicinal.site.settings import is_loopback

Right = Literal["devices", "mute", "acknowledge", "amend"]


class Group(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    may: tuple[Right, ...] = ()
    """With none, its members only read."""
    districts: tuple[str, ...] | None = None
    """Unset, all of them."""


class DeskSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    store: str
    issuer: str
    audience: str
    groups: dict[str, Group]
    format: Literal[1] = 1
    durable: bool = False
    """The operator's word that the store may hold the log's only copy."""
    endpoint: str = ""
    region: str = ""
    groups_claim: str = "groups"
    url: str = ""
    """The desk's address in a browser, if the proxy does not pass `Host` on."""
    open_data: str = ""
    """The folder or bucket in which the desk publishes the validated hours."""
    licence: str = ""
    """In place of that in `publish.toml`."""

    def __post_init__(self) -> None:
        check_url(self.store)
        if not (self.store.startswith(S3) or PurePath(self.store.removeprefix("file://")).is_absolute()):
            raise InputError(
                "the desk and the clerk share the store, so give its full path, or s3://BUCKET/PREFIX"
            )
        if self.open_data and not (self.open_data.startswith(S3) or PurePath(self.open_data).is_absolute()):
            raise InputError("open_data must be a folder's full path, or s3://BUCKET/PREFIX")
        if not self.durable:
            raise InputError(
                "the store holds the log's only copy; choose one that outlives any one machine, "
                "and set durable = true"
            )
        check_provider_url("issuer", self.issuer)

    def districts_for(self, groups: Iterable[str], right: Right) -> tuple[str, ...] | None:
        """Where a member of these groups has the right. None is everywhere."""
        having = [
            self.groups[name] for name in groups if name in self.groups and right in self.groups[name].may
        ]
        if any(group.districts is None for group in having):
            return None
        return tuple(sorted({district for group in having for district in group.districts or ()}))


def check_provider_url(name: str, url: str) -> None:
    """Whoever could alter the provider's keys on their way could sign on as anyone."""
    try:
        parts = urlsplit(url)
    except ValueError as error:
        raise InputError(f"{name} is no URL: {error}") from None
    if not (
        parts.hostname
        and (parts.scheme == "https" or (parts.scheme == "http" and is_loopback(parts.hostname)))
    ):
        raise InputError(f"{name} must begin with https://, unlike {url!r}")


def read_desk_settings(folder: Path) -> DeskSettings:
    path = folder / paths.DESK
    try:
        return msgspec.convert(read_toml(path), DeskSettings)
    except FileNotFoundError:
        raise InputError(
            f"{folder} has no {paths.DESK}; write one in the site's folder, as docs/desk.md shows"
        ) from None
    except (ValueError, msgspec.ValidationError, InputError) as error:
        raise InputError(f"{path}: {error}") from None
