"""The next configuration, before it has a date."""

import math
from dataclasses import dataclass

import msgspec

from vicinal.core.settings.archive_settings import ArchiveSettings
from vicinal.core.settings.configuration import SharedSettings
from vicinal.site.auth.signatures import Sign
from vicinal.site.list_edit import ListEdit
from vicinal.site.plan import Cell, Configuration, Contents, Header, pack_configuration
from vicinal.site.pool import Pool
from vicinal.site.settings import Node
from vicinal.site.shrinking import shrunk
from vicinal.site.site import Site


@dataclass(frozen=True)
class Change:
    """The next configuration, and how to describe it to the operator."""

    cells: list[Cell]
    nodes: list[Node]
    sensors_max: int
    settings: SharedSettings
    contents: Contents
    recut_because: str
    """Why it needs new cells. Empty for an edit."""
    reassigned: dict[str, tuple[str, ...]]
    lines: list[str]
    """A line for each kind of difference. Empty if there is nothing to apply."""
    founding: SharedSettings | None = None
    stale_s: float = math.inf
    """When a calibration that it calls off would begin. It must apply before then."""
    pool: Pool | None = None
    """None if it stays as it is."""
    list_edit: ListEdit | None = None
    former_archive: ArchiveSettings | None = None

    def packed(self, header: Header, old: Configuration, sign: Sign | None) -> bytes:
        """As small as the site's level allows. `header` is its own, with a date."""
        header, contents = shrunk(header, self.contents, old, edit := self.list_edit)
        patch = (
            old.sensor_file.patch_for(edit.city, edit.gateways)
            if edit and header.edit and contents.city
            else None
        )
        return pack_configuration(header, contents, sign, patch)

    def header(self, site: Site, first_window: int, now_s: float = 0.0) -> Header:
        return Header(
            site.id,
            site.settings.timing,
            site.newest.number + 1,
            first_window,
            self.cells,
            tuple(self.nodes),
            self.sensors_max,
            edit=not self.recut_because,
            settings=self.settings,
            reassigned=self.reassigned,
            made_s=now_s,
            founding=self.founding,
            level=site.level,
            pool=self.pool,
            former_archive=self.former_archive or msgspec.UNSET,
        )
