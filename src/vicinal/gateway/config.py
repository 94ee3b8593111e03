"""A gateway's own file, and the replicas and schedule that the centre has given it since that was made."""

import zlib
from functools import lru_cache
from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged, InputError
from vicinal.core.reports.report import Assignment, ChainProof
from vicinal.core.sensors.roster import Roster
from vicinal.core.sensors.schedule import Schedule, Term
from vicinal.site import paths
from vicinal.site.files import version_of, write_atomic
from vicinal.site.gateway_file import GatewayFile, Link
from vicinal.site.settings import Settings, read_settings

FORMAT = 4
NAME = "plan.json"
PAST_TERMS = 2
"""Kept from before a schedule's first, since a gateway that was cut off went on filing under those."""
FORMER_TERMS_MAX = 32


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
    """`Batch.newest`, from format 4, like the rest."""
    newest_made_s: float = 0.0
    proof: ChainProof = ChainProof()
    overruled: int = 0
    """Up to this plan, the gateway's own file may be of a change that the site has lost."""
    former: tuple[Term, ...] = ()
    """`GatewayFile.former`"""
    disowned: tuple[Term, ...] = ()
    """The terms at a `disowning`, until what they let in and the site's do not is kept by name."""

    def disowning(self, file: GatewayFile) -> "Kept":
        """A copy that goes by the same terms and nodes, but takes any that the centre sends for newer."""
        replace, given = msgspec.structs.replace, self.assignment
        return replace(
            self,
            format=FORMAT,
            assignment=replace(given, plan=1) if given and given.plan > self._plan_of(file) else None,
            schedule=Schedule(1, self.over(file).terms),
            newest=0,
            proof=ChainProof(),
            disowned=(*self.disowned, *(each for each in self.over(file).terms if each not in self.disowned)),
            overruled=max(self.overruled, file.plan),
        )

    def _plan_of(self, file: GatewayFile) -> int:
        return file.plan if file.plan > self.overruled else 0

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
        return self._with(Schedule(schedule.number, (*past[-PAST_TERMS:], *schedule.terms)), file.terms)

    def _with(self, schedule: Schedule, used: tuple[Term, ...]) -> "Kept":
        displaced = [term for term in used if term.first_window >= schedule.terms[0].first_window]
        former = {term.roster.digest(): term for term in (*self.former, *displaced)}
        for term in schedule.terms:
            former.pop(term.roster.digest(), None)
        latest = tuple(former.values())[-FORMER_TERMS_MAX:]
        return msgspec.structs.replace(self, format=FORMAT, schedule=schedule, former=latest)

    def remembering(self, file: GatewayFile) -> "Kept":
        """A copy whose schedule has every term in use. A file names only its own list and the one before."""
        terms, old = self.over(file).terms, self.schedule or Schedule(0, ())
        if (len(terms) == 1 and not old.terms) or terms == old.terms:
            return self
        if self.format == 1 or not self.is_for(file):
            return self
        return self._with(Schedule(old.number, terms), old.terms)

    def is_for(self, file: GatewayFile) -> bool:
        given = self.assignment or (self.schedule.terms[-1] if self.schedule else None)
        return self.site == file.site and (given is None or given.roster.gateway == file.roster.gateway)

    def over(self, file: GatewayFile) -> GatewayFile:
        """The file's own address for a node wins, as it may lead through a relay."""
        if not self.is_for(file):
            return file
        plan, given = self._plan_of(file), self.assignment
        file = msgspec.structs.replace(file, plan=max(plan, 1), schedule=self.schedule, former=self.former)
        if given is None or given.plan <= plan:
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
