"""The open data's optional settings, in `publish.toml`."""

import re
from pathlib import Path
from typing import Literal

import msgspec

from vicinal.core.errors import InputError
from vicinal.core.toml import read_toml
from vicinal.site import paths
from vicinal.site.map_file import MapSettings

LICENCES = {
    "CC-BY-4.0": "https://creativecommons.org/licenses/by/4.0/",
    "CC0-1.0": "https://creativecommons.org/publicdomain/zero/1.0/",
    "ODbL-1.0": "https://opendatacommons.org/licenses/odbl/1-0/",
}


class PublishSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    format: Literal[1] = 1
    title: str = "Sensor readings"
    publisher: str = ""
    """Whom the data's users are to credit."""
    licence: str = "CC-BY-4.0"
    licence_url: str = ""
    labels: tuple[str, ...] = ()
    """Those that may be public."""
    references: str = ""
    """A table of the reference stations, from the site's folder. Without it, nothing is corrected."""
    model: str = ""
    """The label that names each device's model."""
    index: str = ""
    """The one that the page shows first. By default, the first in the table of bands."""
    tiles: str | None = None
    attribution: str = ""
    """As in `map.toml`, whose own address may hold a key that is not for the public."""
    endpoint: str = ""
    region: str = ""

    def __post_init__(self) -> None:
        if not re.fullmatch(r"[-a-zA-Z0-9._]+", self.licence):
            raise InputError(f"licence must be a short name such as CC-BY-4.0, not {self.licence!r}")
        if not re.fullmatch(r"https?://\S+", self.terms_url):
            raise InputError(
                "licence_url must be the licence's address, from https://, "
                f"unless licence is one of {', '.join(LICENCES)}"
            )
        MapSettings(tiles=self.tiles)
        if self.model and not self.references:
            raise InputError("model does nothing without references")

    @property
    def terms_url(self) -> str:
        return self.licence_url or LICENCES.get(self.licence, "")


def load(folder: Path) -> PublishSettings:
    try:
        return msgspec.convert(read_toml(folder / paths.PUBLISH), PublishSettings)
    except FileNotFoundError:
        return PublishSettings()
    except (OSError, ValueError, msgspec.ValidationError, InputError) as error:
        raise InputError(f"{folder / paths.PUBLISH}: {error}") from error
