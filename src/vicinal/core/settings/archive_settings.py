"""The `[archive]` table of `site.toml`."""

import math
from pathlib import PurePath
from typing import NamedTuple
from urllib.parse import urlsplit

import msgspec

from vicinal.core.errors import InputError

S3 = "s3://"


class Address(NamedTuple):
    """Where a store is."""

    url: str
    endpoint: str
    region: str
    profile: str
    """Its section in `archive.keys`."""


class ArchiveSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    url: str
    """A folder, or `s3://BUCKET/PREFIX`. A relative folder is in the site's."""
    endpoint: str = ""
    region: str = ""
    mirror_url: str = ""
    mirror_endpoint: str = ""
    mirror_region: str = ""
    durable: bool = False
    """Whether the store at `url` may hold the only copy."""
    quiet_s: float = 3600.0
    hot_days: float | None = None
    """How long nodes keep what the archive has. Unset, for ever."""
    window_days: float | None = None
    """How long the archive keeps windows. Unset, for as long as hours."""
    time_zone: str = ""
    """Whose hours outlive their windows, besides UTC's. Unset, those of all whole and half offsets."""

    def __post_init__(self) -> None:
        if not self.url:
            raise InputError("the archive's url must be a folder, or s3://BUCKET/PREFIX")
        for url in filter(None, (self.url, self.mirror_url)):
            check_url(url)
        if self.mirror_url and self._stores_overlap():
            raise InputError("mirror_url must be another store than url: another bucket, server or folder")
        if not 0 <= self.quiet_s < math.inf:
            raise InputError("quiet_s must be zero or more")
        if self.hot_days is not None and not 0 <= self.hot_days < math.inf:
            raise InputError("hot_days must be zero or more; leave it out to keep all history on the nodes")
        if self.window_days is not None and not (
            self.hot_days is not None and self.hot_days < self.window_days < math.inf
        ):
            raise InputError("window_days must be more than hot_days, which must be set too")
        if self.time_zone:
            self._check_time_zone()

    @property
    def stores(self) -> list[Address]:
        """The store at `url`, and then the mirror."""
        server = self.mirror_endpoint or self.endpoint, self.mirror_region or self.region
        mirror = [Address(self.mirror_url, *server, "mirror")] if self.mirror_url else []
        return [Address(self.url, self.endpoint, self.region, "default"), *mirror]

    def _check_time_zone(self) -> None:
        from zoneinfo import (  # Gateways import this module, and need no zones.
            ZoneInfo,
            ZoneInfoNotFoundError,
        )

        try:
            ZoneInfo(self.time_zone)
        except (ZoneInfoNotFoundError, ValueError, OSError):
            raise InputError(
                f"time_zone must be a name like Asia/Kathmandu, not {self.time_zone!r}"
            ) from None

    def _stores_overlap(self) -> bool:
        if self.url.startswith(S3) and self.mirror_url.startswith(S3):
            same_server = self.mirror_endpoint in ("", self.endpoint)
            return same_server and urlsplit(self.url).netloc == urlsplit(self.mirror_url).netloc
        first, second = PurePath(self.url), PurePath(self.mirror_url)
        return first.is_relative_to(second) or second.is_relative_to(first)


def check_url(url: str) -> None:
    if url.startswith(S3):
        if "@" in url or "?" in url:
            raise InputError("an archive's URL is just s3://BUCKET/PREFIX; keys go in archive.keys")
        if not url.removeprefix(S3).partition("/")[0]:
            raise InputError(f"{url!r} names no bucket; write s3://BUCKET/PREFIX")
    elif "://" in url and not url.startswith("file:///"):
        raise InputError(
            f"an archive is a folder or s3://BUCKET/PREFIX, and its server goes in endpoint: {url!r}"
        )
