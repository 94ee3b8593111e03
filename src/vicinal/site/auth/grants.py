"""The signed lists of credentials, and how they merge.

A list names the credentials that have ended as well as those that hold, so any two merge without reviving
one (a two-phase set). A list that was edited from an old copy of the site's folder thus only adds to what
the nodes know. A revocation also ends whatever its holder was issued in a copy that did not know of it.
`credentials.json` has one list a line: more than one only until the operator next signs.
"""

import hashlib
import math
import secrets
import time
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from enum import StrEnum
from pathlib import Path

import msgspec

from vicinal.core.errors import InputError
from vicinal.core.reports.report import Revocation
from vicinal.site import paths
from vicinal.site.files import SECRET, check_format, write_atomic

FORMAT = 3
"""Format 2 has only the credentials that hold, and its highest revision overrules the others."""
SERIAL_DIGITS_MAX = 40
"""The hash of a node's token is longer."""


class Role(StrEnum):
    GATEWAY = "gateway"
    READER = "reader"
    NODE = "node"
    HUB = "hub"
    """From level 4, as earlier releases cannot read a list that has one."""


class Grant(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """One valid credential, without its secret."""

    role: Role
    name: str
    proof: str
    """The SHA-256 of a token, or the serial number of a certificate, in hexadecimal."""
    until_s: float | None = None
    """Set on a credential that has been rotated, to end the overlap."""
    inherited: bool = False
    """Whether it comes from a list of format 2."""
    revoked: bool = False
    """Set on one that has ended because its holder was shut out, and not because it was replaced."""

    @property
    def is_certificate(self) -> bool:
        return self.role in (Role.NODE, Role.HUB) and len(self.proof) <= SERIAL_DIGITS_MAX

    def holds(self, now_s: float) -> bool:
        return self.until_s is None or now_s < self.until_s


class GrantList(msgspec.Struct, frozen=True):
    held: tuple[Grant, ...] = ()
    ended: tuple[Grant, ...] = ()
    """The grants that were revoked or replaced."""
    base: int = 0
    """The revision of the list of format 2 that it inherits from."""
    revocation: Revocation | None = None
    """Signed apart, for gateways, which do not get the rest."""

    def revoked_serials(self) -> tuple[str, ...]:
        return tuple(grant.proof for grant in self.ended if grant.is_certificate)

    def endings(self) -> tuple[int, str]:
        """How many times a credential was ended or given a time to end, and a digest of which.

        The count only rises as lists merge, so a list with a lower one lacks some.
        """
        proofs = [g.proof for g in self.held if g.until_s is not None] + 2 * [g.proof for g in self.ended]
        return len(proofs), hashlib.sha256(" ".join(sorted(proofs)).encode()).hexdigest()[:16]


class _Line(msgspec.Struct):
    format: int
    grants: msgspec.Raw
    revision: int
    signature: bytes
    """The authority's signature, which lets a node take the list from anyone."""

    def message(self) -> bytes:
        return b"vicinal credentials %d %s" % (self.revision, bytes(self.grants))


class Signed(msgspec.Struct, frozen=True):
    """Lists whose signatures have been checked, less those that add nothing to the rest."""

    lists: Mapping[bytes, tuple[int, GrantList]] = {}
    """Each line's revision and contents, oldest first."""
    merged: GrantList = GrantList()

    @property
    def data(self) -> bytes:
        return b"".join(line + b"\n" for line in self.lists)

    @property
    def revision(self) -> int:
        """The sum of the lists' revisions, which tells one set of them from another."""
        return sum(revision for revision, _ in self.lists.values())

    def joined(self, data: bytes, source: Path, site_path: Path) -> "Signed":
        """These lists and a file's. Raises `InputError` unless the site's authority signed them all."""
        new = set(data.splitlines() or [b""]) - self.lists.keys()
        if not new:
            return self
        found = {**self.lists, **{line: _decode(line, source, site_path) for line in new}}
        lists = dict(sorted(found.items(), key=lambda item: (item[1][0], item[0])))
        merged = _merged([each for _, each in lists.values()])
        for line in list(lists):
            others = [each for other, (_, each) in lists.items() if other != line]
            if others and _merged(others) == merged:
                del lists[line]
        return Signed(lists, merged)


def read_signed(site_path: Path) -> Signed:
    return Signed().joined((site_path / paths.GRANTS).read_bytes(), site_path / paths.GRANTS, site_path)


def read_grants(site_path: Path, now_s: float | None = None) -> list[Grant]:
    """The grants that hold at that time, or by this machine's clock."""
    now_s = time.time() if now_s is None else now_s
    return [grant for grant in read_signed(site_path).merged.held if grant.holds(now_s)]


def revoked_certificates(site_path: Path) -> frozenset[str]:
    """The serial numbers that a site's folder or a bundle knows to have ended."""
    if (path := site_path / paths.REVOKED).exists():
        return frozenset(path.read_text(encoding="latin-1").split())
    if not (site_path / paths.GRANTS).exists():
        return frozenset()
    merged = read_signed(site_path).merged
    past = tuple(grant for grant in merged.held if not grant.holds(time.time()))
    return frozenset(GrantList(ended=merged.ended + past).revoked_serials())


def write_grants(site_path: Path, grants: Iterable[Grant], revoked: tuple[Role, str] | None = None) -> None:
    """Signs and stores the grants. The folder's other credentials end, and a `revoked` holder is shut out."""
    from vicinal.site.auth.ca import Authority

    earlier, held = Signed(), tuple(grants)
    with suppress(FileNotFoundError):
        earlier = read_signed(site_path)
    kept = {grant.proof for grant in held}
    dropped = [
        Grant(g.role, g.name, g.proof, revoked=(g.role, g.name) == revoked)
        for g in earlier.merged.held
        if g.proof not in kept
    ]
    if revoked:  # An ending of its own, which no list from before this revocation can have.
        dropped.append(Grant(*revoked, secrets.token_hex(32), revoked=True))
    contents = GrantList(held, (*earlier.merged.ended, *dropped), earlier.merged.base)
    sign = Authority.load(site_path).sign
    if serials := contents.revoked_serials():
        revocation = Revocation(serials, sign(Revocation(serials).message()))
        contents = msgspec.structs.replace(contents, revocation=revocation)
    revision = max([int(time.time() * 1000), *(revision + 1 for revision, _ in earlier.lists.values())])
    line = _Line(FORMAT, msgspec.Raw(msgspec.json.encode(contents)), revision, b"")
    line.signature = sign(line.message())
    write_atomic(site_path / paths.GRANTS, msgspec.json.encode(line) + b"\n", SECRET)


def _merged(lists: Collection[GrantList]) -> GrantList:
    """A credential holds if no list has ended it, until the earliest time that any gives."""
    base, endings = max(each.base for each in lists), (g for each in lists for g in each.ended)
    ended = {g.proof: g for g in sorted(endings, key=lambda g: g.revoked)}
    listed = {
        grant.proof for each in lists for grant in each.held if each.base == base or not grant.inherited
    }
    grants = [grant for each in lists for grant in each.held]
    earliest = {g.proof: g for g in sorted(grants, key=lambda g: g.until_s or math.inf, reverse=True)}
    for proof in _overruled(lists, ended) & listed:
        ended[proof] = Grant(earliest[proof].role, earliest[proof].name, proof)
    held = tuple(earliest[proof] for proof in sorted(listed - ended.keys()))
    return GrantList(held, tuple(ended[proof] for proof in sorted(ended)), base)


def _overruled(lists: Collection[GrantList], ended: Mapping[str, Grant]) -> set[str]:
    """The credentials that are held only by lists which lack some revocation of their holder."""
    revocations = {grant for grant in ended.values() if grant.revoked}
    unaware, aware = set[str](), set[str]()
    for each in lists:
        shut_out = {(g.role, g.name) for g in revocations.difference(each.ended)}
        for grant in each.held:
            (unaware if (grant.role, grant.name) in shut_out else aware).add(grant.proof)
    return unaware - aware - ended.keys()


def _decode(data: bytes, source: Path, site_path: Path) -> tuple[int, GrantList]:
    from vicinal.site.auth.ca import is_signed

    try:
        line = msgspec.json.decode(data, type=_Line)
        check_format(line.format, FORMAT, source)
        if not is_signed(site_path, line.message(), line.signature):
            reason = "its signature does not match"
        elif line.format == FORMAT:
            return line.revision, msgspec.json.decode(line.grants, type=GrantList)
        else:
            grants = msgspec.json.decode(line.grants, type=list[Grant])
            held = tuple(msgspec.structs.replace(grant, inherited=True) for grant in grants)
            return line.revision, GrantList(held, base=line.revision)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        reason = str(error)
    raise InputError(
        f"{source} is damaged ({reason}); `vicinal apply` mends the operator's copy and the nodes' own, "
        "and `vicinal bundle` a bundle's"
    )
