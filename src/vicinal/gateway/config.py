"""A gateway's own file, and the replicas and schedule that the centre has given it since that was made."""

import zlib
from functools import lru_cache
from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged, InputError
from vicinal.core.report import Assignment
from vicinal.core.roster import Roster
from vicinal.core.schedule import Schedule
from vicinal.site import paths
from vicinal.site.files import version_of, write_atomic
from vicinal.site.gateway_file import GatewayFile, Link
from vicinal.site.settings import Settings, read_settings

FORMAT = 4
NAME = "plan.json"
PAST_TERMS = 2
"""Kept from before a schedule's first, since a gateway that was cut off went on filing under those."""


class Kept(msgspec.Struct, frozen=True, omit_defaults=True):
    format: int
    site: str
    assignment: Assignment | None = None
    previous: Roster | msgspec.UnsetType | None = msgspec.UNSET
    checksum: int = 0
    """A CRC-32 of the file as it is without this field. Format 1 has none."""
    schedule: Schedule | None = None
    """Formats 1 and 2 have none."""
    newest: int = 0
    """`Batch.newest`, from format 4."""

    def assigned(self, assignment: Assignment, file: GatewayFile) -> "Kept":
        """A copy with a later plan than that of `file`, which is the one in use."""
        previous: Roster | None = file.roster
        if assignment.roster == file.roster:
            assignment = msgspec.structs.replace(assignment, first_window=file.first_window)
            previous = file.previous
        return msgspec.structs.replace(self, format=FORMAT, assignment=assignment, previous=previous)

    def scheduled(self, schedule: Schedule, file: GatewayFile) -> "Kept":
        """A copy with a later schedule than that of `file`, which is the one in use."""
        past = [term for term in file.terms if term.first_window < schedule.terms[0].first_window]
        schedule = Schedule(schedule.number, (*past[-PAST_TERMS:], *schedule.terms))
        return msgspec.structs.replace(self, format=FORMAT, schedule=schedule)

    def remembering(self, file: GatewayFile) -> "Kept":
        """A copy whose schedule has every term in use. A file names only its own list and the one before."""
        if len(terms := self.over(file).terms) == 1 or self.format == 1 or not self.is_for(file):
            return self
        schedule = Schedule(self.schedule.number if self.schedule else 0, terms)
        return msgspec.structs.replace(self, format=FORMAT, schedule=schedule)

    def is_for(self, file: GatewayFile) -> bool:
        given = self.assignment or (self.schedule.terms[-1] if self.schedule else None)
        return self.site == file.site and (given is None or given.roster.gateway == file.roster.gateway)

    def over(self, file: GatewayFile) -> GatewayFile:
        """The file's own address for a node wins, as it may lead through a relay."""
        if not self.is_for(file):
            return file
        file, given = msgspec.structs.replace(file, schedule=self.schedule), self.assignment
        if given is None or given.plan <= file.plan:
            return file
        known = {link.name: link for link in file.links}
        return msgspec.structs.replace(
            file,
            plan=given.plan,
            proof=given.proof,
            roster=given.roster,
            links=tuple(known.get(link[0], Link(*link)) for link in given.links),
            first_window=given.first_window,
            previous=self.previous or None,
            kinds=given.kinds or file.kinds,
        )

    def save(self, data_dir: Path) -> None:
        write_atomic(data_dir / NAME, msgspec.json.encode(msgspec.structs.replace(self, checksum=self.sum())))

    def sum(self) -> int:
        return zlib.crc32(msgspec.json.encode(msgspec.structs.replace(self, checksum=0)))


def read_kept(data_dir: Path) -> Kept | None:
    """Reads what the centre last sent.

    If it is missing or `Damaged`, the centre resends it.
    """
    path = data_dir / NAME
    try:
        data = path.read_bytes()
        kept = msgspec.json.decode(data, type=Kept)
    except FileNotFoundError:
        return None
    except (OSError, InputError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Damaged(f"{path} cannot be read ({error})") from None
    # Encoding it again would not give the same bytes, once any of its structs has gained a field.
    unsummed = data.replace(b',"checksum":%d' % kept.checksum, b"", 1)
    if kept.checksum != (0 if kept.format == 1 else zlib.crc32(unsummed)):
        raise Damaged(f"{path} fails its checksum")
    return kept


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
