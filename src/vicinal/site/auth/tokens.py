"""Who may send, read and replicate. Nodes keep only hashes of tokens."""

import logging
import secrets
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Any

from vicinal.core.errors import InputError
from vicinal.core.reports.report import Revocation, digest_of_serials
from vicinal.core.sensors.groups import hub_of, hub_sender
from vicinal.core.timing import time_text
from vicinal.site import paths
from vicinal.site.auth.bearer import bearer_proof, token_proof
from vicinal.site.auth.grants import Grant, Signed
from vicinal.site.auth.grants import Role as Role
from vicinal.site.auth.tls import serial_of
from vicinal.site.files import SECRET, make_folder, version_of, write_atomic
from vicinal.site.settings import read_settings
from vicinal.site.shared import read_started

RELOAD_S = 1.0
NAMES_MAX = 8

log = logging.getLogger(__name__)


def new_token(role: Role, name: str) -> tuple[str, Grant]:
    token = f"vicinal_{role}_{secrets.token_hex(24)}"
    return token, Grant(role, name, token_proof(token))


def reader_token(site_path: Path | str) -> str | None:
    """The default reader's token, or that of the only reader whom the folder has. None if it has neither."""
    default = paths.reader_file(Path(site_path), paths.DEFAULT_READER)
    files = [default] if default.exists() else list(default.parent.glob("*.token"))
    return files[0].read_text(encoding="utf-8").strip() if len(files) == 1 else None


def node_token(site_path: Path | str, node: str) -> str:
    """Reads the token with which a node reads from others. Rotation changes it, so do not keep it."""
    return paths.node_token(Path(site_path), node).read_text(encoding="utf-8").strip()


class Access:
    """Follows the site's credentials: a new one holds at once, and a revoked one ends within `RELOAD_S`.

    A damaged file is passed over. With no sound one, nobody is admitted until a peer has sent its own.
    """

    def __init__(
        self,
        site_path: Path | str,
        data_dir: Path | None = None,
        confirmed: bool = True,
        now_s: Callable[[], float] = lambda: time.time(),
    ) -> None:
        self._site_path = Path(site_path)
        started = read_started(data_dir) if data_dir else None
        self._public_reads = (started.settings if started else read_settings(self._site_path)).public_reads
        self._given = self._site_path / paths.GRANTS
        self._learned = data_dir / paths.LEARNED / paths.GRANTS if data_dir else None
        self.now_s = now_s
        """The clock by which an overlap ends."""
        self.clock_agreed = True
        """False in a read process while no other clock bears `now_s` out."""
        self.confirmed = confirmed
        """False on a node that has peers, until one of them or the operator has shown its own list."""
        self._signed = Signed()
        self.data = b""
        """The credentials in force, as a file."""
        self._endings = self._signed.merged.endings()
        self._rotated: list[Grant] = []
        self._revoked = 0
        self.hubs: list[str] = []
        """Those that are not revoked."""
        self._given_ended: set[str] | None = None
        """What the site's folder or the bundle knows to have ended, and so the node on an empty disk."""
        self._kept = b""
        """What the data folder holds."""
        self.damage: dict[Path, str] = {}
        """What is wrong with each file that cannot be used."""
        self._grants: dict[str, Grant] = {}
        self._checked_s = time.monotonic()
        self._versions: dict[Path, tuple[int, int, int]] = {}
        self._given.stat()
        self.reload()

    @property
    def revision(self) -> int:
        return self._signed.revision

    def gateway(self, authorization: str | None) -> str | None:
        """The gateway that this header proves."""
        return self.gateway_with(bearer_proof(authorization))

    def gateway_with(self, proof: str) -> str | None:
        """The gateway whose token has this `bearer_proof`, or the `hub_sender` of such a hub."""
        if (gateway := self._holder(Role.GATEWAY, proof)) is not None or proof not in self._grants:
            return gateway
        return (hub := self._holder(Role.HUB, proof)) and hub_sender(hub)

    def gateway_proofs(self, gateway: str) -> list[str]:
        """The proofs of the tokens that admit this gateway now."""
        name = hub_of(gateway) or gateway
        named = [proof for proof, g in self._grants.items() if g.name == name and not g.is_certificate]
        return [proof for proof in named if self.gateway_with(proof) == gateway]

    def all_gateway_proofs(self) -> list[str]:
        senders = (grant for grant in self._grants.values() if grant.role in (Role.GATEWAY, Role.HUB))
        return [grant.proof for grant in senders if not grant.is_certificate]

    def reader(self, authorization: str | None) -> bool:
        """Whether a request with this header may read. On a public site, any may."""
        return self._public_reads or self._holder(Role.READER, bearer_proof(authorization)) is not None

    def node(self, authorization: str | None, name: str | None = None) -> bool:
        """Whether this header is a node's, or the named one's. Its bundle may read with it."""
        holder = self._holder(Role.NODE, bearer_proof(authorization))
        return holder is not None and name in (None, holder)

    def is_rotated(self, authorization: str | None) -> bool:
        """Whether this header's token has a time at which it ends."""
        return self.has_an_end(bearer_proof(authorization))

    def has_an_end(self, proof: str) -> bool:
        return bool((grant := self._grants.get(proof)) and grant.until_s)

    def refusal(self, role: Role, authorization: str | None) -> str:
        """Why this header is not admitted in that role."""
        proof = bearer_proof(authorization)
        grant = self._grants.get(proof)
        if not proof:
            return f"send a {role} token as `Authorization: Bearer TOKEN`"
        if grant is None:
            return "this token has ended, was revoked, or is not this site's; ask the operator for a new one"
        if grant.role is not role or grant.until_s is None:
            return f"this is a {grant.role}'s token, and a {role}'s is needed"
        return f"this token was rotated, and ended at {time_text(grant.until_s)}; use its replacement"

    def endings(self) -> tuple[int, str]:
        """See `GrantList.endings`."""
        self.reload()
        return self._endings

    def problems(self) -> list[str]:
        return self._stale_bundle(revoked=True)

    def _stale_bundle(self, revoked: bool) -> list[str]:
        known = self._given_ended
        ended = [g for g in self._signed.merged.ended if known is not None and g.proof not in known]
        serials = self._signed.merged.revoked_serials()
        names = sorted(
            {g.name for g in ended if g.proof in serials and g.revoked == revoked and g.role is Role.NODE}
        )
        which = f"{'a revoked' if revoked else 'an old'} certificate of {', '.join(names)}"
        return [f"on an empty disk this node would trust {which}; renew its bundle"] if names else []

    def warnings(self) -> list[str]:
        """Warns of each credential that is about to end, and of a bundle that names a replaced node's."""
        ending: dict[tuple[Role, str], dict[str, None]] = defaultdict(dict)
        for grant in self._rotated:
            if grant.until_s is not None and grant.holds(self.now_s()):
                ending[grant.role, time_text(grant.until_s)][grant.name] = None
        return self._stale_bundle(revoked=False) + [
            f"the old credential of {role} {', '.join(islice(names, NAMES_MAX))}"
            + (f" and {len(names) - NAMES_MAX:,} more" if len(names) > NAMES_MAX else "")
            + f" ends at {end}; install the new one before then"
            for (role, end), names in ending.items()
        ]

    def peer(self, peercert: dict[str, Any] | None) -> str | None:
        """The node that this verified certificate proves, unless it was revoked."""
        return self.node_with(serial_of(peercert)) if peercert else None

    def node_with(self, serial: str) -> str | None:
        return self._holder(Role.NODE, serial)

    def revocations(self, known: int) -> tuple[Revocation, ...]:
        """The revocations to send to a gateway, given the digest of what it knows."""
        if known == self._revoked:
            return ()
        return tuple(each.revocation for _, each in self._signed.lists.values() if each.revocation)

    def reload(self) -> None:
        """Reads each file again if it has changed. A half-copied one leaves the last good one in force."""
        self._checked_s = time.monotonic()
        for path in [self._given, *([self._learned] if self._learned and self._learned.exists() else [])]:
            try:
                self._load(path)
            except (OSError, InputError) as error:
                if str(error) != self.damage.get(path):
                    log.warning("keeping the credentials that were last read: %s", error)
                self.damage[path] = str(error)

    def adopt(self, data: bytes) -> None:
        """Puts a file's credentials in force beside these, if the authority signed them. It needs no disk."""
        with suppress(InputError):
            self._join(data, Path("credentials that were sent"))

    def is_kept(self) -> bool:
        """Whether the data folder holds the credentials in force."""
        return self._kept == self.data and self._learned not in self.damage

    def keep(self) -> None:
        """Writes the credentials in force to the data folder. It may run on another thread."""
        assert self._learned, "only a node keeps credentials"
        if data := self.data:
            make_folder(self._learned.parent)
            write_atomic(self._learned, data, SECRET)

    def _load(self, path: Path) -> None:
        version = version_of(path)
        if version != self._versions.get(path):
            data = path.read_bytes()
            self._versions[path] = version  # Unlike a failure to read it, damage will not pass by itself.
            self._join(data, path)
            if path == self._given:
                self._given_ended = {grant.proof for grant in self._alone(data).merged.ended}
            self._kept = data if path == self._learned else self._kept
            self.damage.pop(path, None)

    def _alone(self, data: bytes) -> Signed:
        return self._signed if data == self.data else Signed().joined(data, self._given, self._site_path)

    def _join(self, data: bytes, source: Path) -> None:
        """Merges in these grants, and precomputes what heartbeats and `status` often ask of them."""
        if (signed := self._signed.joined(data, source, self._site_path)) is self._signed:
            return
        self._signed, self.data, self._endings = signed, signed.data, signed.merged.endings()
        self._rotated = [grant for grant in signed.merged.held if grant.until_s is not None]
        self._grants = {grant.proof: grant for grant in self._signed.merged.held}
        self.hubs = sorted({grant.name for grant in signed.merged.held if grant.role is Role.HUB})
        self._revoked = digest_of_serials(self._signed.merged.revoked_serials())

    def _holder(self, role: Role, proof: str) -> str | None:
        if proof not in self._grants or time.monotonic() - self._checked_s > RELOAD_S:
            self.reload()
        grant = self._grants.get(proof)
        if grant and grant.role is role and (grant.until_s is None or grant.holds(self.now_s())):
            return grant.name
        return None
