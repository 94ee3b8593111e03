"""Issues, rotates and revokes credentials, in the operator's copy of a site."""

import math
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from vicinal.core import levels
from vicinal.core.errors import InputError
from vicinal.core.sensors import groups
from vicinal.site import paths
from vicinal.site.auth.ca import Authority
from vicinal.site.auth.grants import Grant, Role, read_grants, read_signed, write_grants
from vicinal.site.auth.tokens import new_token
from vicinal.site.files import SECRET, write_atomic
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.locks import lock_folder
from vicinal.site.provisioning.hubs import hub_secrets
from vicinal.site.site import Site


def add_reader(site: Site, name: str) -> Path:
    """Gives a new reader a token, and returns the file that holds it."""
    if not name.strip() or not name.isprintable():
        raise InputError("a reader's name must be printable, and not blank")
    with editing(site) as grants:
        if any(_is_of(grant, Role.READER, name) for grant in grants):
            raise InputError(f"reader {name!r} already has a token; rotate it instead")
        return _issue(site, Role.READER, name, grants)[0]


def rotate(site: Site, role: Role, name: str, overlap_s: float, now_s: float | None = None) -> list[Path]:
    """Issues a new credential, even after a revocation. Returns the files that its holder needs.

    `now_s` is the nodes' time. Without it, the overlap is dated by this machine's clock.
    """
    if not (math.isfinite(overlap_s) and overlap_s >= 0):
        raise InputError("the overlap must be zero or more")
    with editing(site, now_s) as grants:
        if role is Role.READER:
            _require([*grants, *read_signed(site.path).merged.ended], role, name)
        until_s = (now_s or time.time()) + overlap_s
        old = [
            msgspec.structs.replace(grant, until_s=min(grant.until_s or until_s, until_s))
            for grant in grants
            if _is_of(grant, role, name) and overlap_s
        ]
        return _issue(site, role, name, [grant for grant in grants if not _is_of(grant, role, name)] + old)


def revoke(site: Site, role: Role, name: str, only_old: bool = False) -> None:
    """Ends a holder's credentials, or with `only_old` just those that a rotation has replaced.

    It may be repeated, as when the first time did not reach every node.
    """
    with editing(site) as grants:
        _require([*grants, *read_signed(site.path).merged.ended], role, name)
        kept = [g for g in grants if not _is_of(g, role, name) or (only_old and g.until_s is None)]
        write_grants(site.path, kept, None if only_old else (role, name))
        if role is Role.READER and not only_old:
            paths.reader_file(site.path, name).unlink(missing_ok=True)


@contextmanager
def editing(site: Site, now_s: float | None = None) -> Iterator[list[Grant]]:
    """Locks the operator's credentials, and yields those that still hold. It refuses a node's copy.

    Only the nodes' time, `now_s`, ends an overlap for good.
    """
    require_authority(site)
    with lock_folder(site.path / paths.NODES):
        yield read_grants(site.path, now_s or 0.0)


def require_authority(site: Site) -> None:
    if not (site.path / paths.AUTHORITY_KEY).exists():
        raise InputError(
            f"{site.path} has no {paths.AUTHORITY_KEY}; use the folder that `vicinal init` wrote"
        )


def _issue(site: Site, role: Role, name: str, kept: list[Grant]) -> list[Path]:
    token, grant = new_token(role, name)
    grants, token_line = [grant], f"{token}\n".encode()
    redated: list[Path] = []
    if role is Role.GATEWAY:
        file = msgspec.structs.replace(GatewayFile.load(site.path, name, site.settings), token=token)
        secrets = {paths.gateway_file(site.path, name): file.encode()}
    elif role is Role.HUB:
        levels.require(site.level, groups.LEVEL, "a hub")
        secrets, grants = hub_secrets(site.path, site.id, site.settings, name)
    elif role is Role.READER:
        secrets = {paths.reader_file(site.path, name): token_line}
    else:
        authority = Authority.load(site.path)
        pem, serial = authority.issue(site.node(name))
        redated = [site.path / paths.AUTHORITY] if authority.redate(site.path) else []
        secrets = {paths.node_key(site.path, name): pem, paths.node_token(site.path, name): token_line}
        grants.append(Grant(role, name, serial))
    # Nodes must know a credential before its holder can pick it up.
    write_grants(site.path, kept + grants)
    for path, secret in secrets.items():
        write_atomic(path, secret, SECRET)
    return [*secrets, *redated]


def _is_of(grant: Grant, role: Role, name: str) -> bool:
    return grant.role is role and grant.name == name


def _require(grants: list[Grant], role: Role, name: str) -> None:
    if not any(_is_of(grant, role, name) for grant in grants):
        raise InputError(f"{role} {name!r} has no credential; see `vicinal credentials list`")
