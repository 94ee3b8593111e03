"""A gateway's own file, and the roster and replicas that the centre has given it since that was made."""

import zlib
from functools import lru_cache
from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged, InputError
from vicinal.core.report import Assignment
from vicinal.core.roster import Roster
from vicinal.site import paths
from vicinal.site.files import version_of, write_atomic
from vicinal.site.gateway_file import GatewayFile, Link
from vicinal.site.settings import Settings, read_settings

FORMAT = 2
NAME = "plan.json"


class Kept(msgspec.Struct, frozen=True, omit_defaults=True):
    format: int
    site: str
    assignment: Assignment
    previous: Roster | None
    checksum: int = 0
    """A CRC-32 of the file as it is without this field. Format 1 has none."""

    @classmethod
    def of(cls, assignment: Assignment, file: GatewayFile, window: int) -> "Kept":
        """A roster that comes late starts with the next window. The centre translates the reports before."""
        first_window, previous = max(assignment.first_window, window + 1), file.roster
        if assignment.roster == file.roster:
            return cls(FORMAT, file.site, _from(assignment, file.first_window), file.previous)
        if file.previous and window < file.first_window:
            previous = file.previous
        return cls(FORMAT, file.site, _from(assignment, first_window), previous)

    def over(self, file: GatewayFile) -> GatewayFile:
        """The file's own address for a node wins, as it may lead through a relay."""
        given = self.assignment
        if (self.site, given.roster.gateway) != (file.site, file.roster.gateway) or given.plan <= file.plan:
            return file
        known = {link.name: link for link in file.links}
        return msgspec.structs.replace(
            file,
            plan=given.plan,
            proof=given.proof,
            roster=given.roster,
            links=tuple(known.get(link[0], Link(*link)) for link in given.links),
            first_window=given.first_window,
            previous=self.previous,
            kinds=given.kinds or file.kinds,
        )

    def save(self, data_dir: Path) -> None:
        write_atomic(data_dir / NAME, msgspec.json.encode(msgspec.structs.replace(self, checksum=self.sum())))

    def sum(self) -> int:
        return zlib.crc32(msgspec.json.encode(msgspec.structs.replace(self, checksum=0)))


def read_kept(data_dir: Path) -> Kept | None:
    """Reads the assignment that the centre last sent.

    If it is missing or `Damaged`, the centre resends it.
    """
    path = data_dir / NAME
    try:
        kept = msgspec.json.decode(path.read_bytes(), type=Kept)
    except FileNotFoundError:
        return None
    except (OSError, InputError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Damaged(f"{path} cannot be read ({error})") from None
    if kept.checksum != (0 if kept.format == 1 else kept.sum()):
        raise Damaged(f"{path} fails its checksum")
    return kept


def _from(assignment: Assignment, first_window: int) -> Assignment:
    return msgspec.structs.replace(assignment, first_window=first_window)


def current_file(site_path: Path, gateway_id: str) -> GatewayFile:
    """The gateway's file, which is read again only when it or the site's settings have changed."""
    watched = site_path / paths.SETTINGS, paths.gateway_file(site_path, gateway_id)
    return _file(site_path, gateway_id, *(version_of(path) if path.exists() else None for path in watched))


@lru_cache(maxsize=1)
def _file(site_path: Path, gateway_id: str, settings_version: object, _version: object) -> GatewayFile:
    settings = _settings(site_path, settings_version) if settings_version else None
    return GatewayFile.load(site_path, gateway_id, settings)


@lru_cache(maxsize=1)
def _settings(site_path: Path, _version: object) -> Settings:
    return read_settings(site_path)
