"""The roster and replicas that the centre has given this gateway since its file was made."""

from pathlib import Path

import msgspec

from vicinal.core.report import Assignment
from vicinal.core.roster import Roster
from vicinal.site.files import write_atomic
from vicinal.site.gateway_file import GatewayFile, Link

FORMAT = 1
NAME = "plan.json"


class Kept(msgspec.Struct, frozen=True):
    format: int
    site: str
    assignment: Assignment
    previous: Roster | None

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
        write_atomic(data_dir / NAME, msgspec.json.encode(self))


def read_kept(data_dir: Path) -> Kept | None:
    """Without one, the centre simply sends it again."""
    try:
        kept = msgspec.json.decode((data_dir / NAME).read_bytes(), type=Kept)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError):
        return None
    return kept if kept.format == FORMAT else None


def _from(assignment: Assignment, first_window: int) -> Assignment:
    return msgspec.structs.replace(assignment, first_window=first_window)
