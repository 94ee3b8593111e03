"""The map's optional settings, in `map.toml`."""

import re
from pathlib import Path
from typing import Literal

import msgspec

from vicinal.core.errors import InputError
from vicinal.core.toml import read_toml
from vicinal.site import paths

_ORIGIN = re.compile(r"https?://(\{s\}\.)?[A-Za-z0-9.-]+(:\d+)?(?=/)")


class MapSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    format: Literal[1] = 1
    tiles: str | None = None
    """A server of street tiles. Every reader's browser calls it, so by default there is none."""
    attribution: str = ""
    """The credit that the server asks for, as plain text."""
    desk_url: str | None = None
    """Where staff reach the desk. The map then links to its forms."""

    def __post_init__(self) -> None:
        if self.desk_url is not None and not re.fullmatch(r"https?://[^\s/?#]+/?", self.desk_url):
            raise InputError("desk_url must be like https://desk.example")
        if self.tiles is not None:
            fields = set(re.findall(r"\{(.*?)\}", self.tiles.replace("{-y}", "{y}")))
            if not _ORIGIN.match(self.tiles) or fields - {"s", "r"} != {"x", "y", "z"}:
                raise InputError("tiles must be like https://tiles.example/{z}/{x}/{y}.png")

    @property
    def tile_origin(self) -> str:
        """As a content security policy names it. Empty if there is none."""
        found = _ORIGIN.match(self.tiles or "")
        return found[0].replace("{s}", "*") if found else ""


def load(site_path: Path) -> MapSettings:
    try:
        return msgspec.convert(read_toml(site_path / paths.MAP), MapSettings)
    except FileNotFoundError:
        return MapSettings()
    except (OSError, ValueError, msgspec.ValidationError, InputError) as error:
        raise InputError(f"{paths.MAP}: {error}") from error


def load_leniently(site_path: Path) -> tuple[MapSettings, list[str]]:
    """With what to warn of. A mistake costs only the streets, and never the map."""
    try:
        return load(site_path), []
    except InputError as mistake:
        return MapSettings(), [f"the map has no streets, because of {mistake}"]
