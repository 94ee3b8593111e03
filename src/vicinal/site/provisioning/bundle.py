"""Gathers the files that one machine needs into a folder that works as its SITE. The CA's key stays out."""

import shutil
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from vicinal.core.errors import InputError
from vicinal.core.sensors.groups import pole_gateways
from vicinal.site import map_file, paths
from vicinal.site.auth.bearer import token_proof
from vicinal.site.auth.ca import names_host
from vicinal.site.auth.grants import Role, read_grants, read_signed, revoked_certificates
from vicinal.site.files import PUBLIC, SECRET, new_folder, safe_name, write_new
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.hub_file import HubFile
from vicinal.site.hub_index import index_of, path_in
from vicinal.site.hub_store import write_index
from vicinal.site.input_secrets import InputFiles, refuse_shared_secrets
from vicinal.site.provisioning.hubs import require_all_listed
from vicinal.site.site import Site


def bundle(site: Site, role: Role, name: str, out: Path) -> None:
    if name not in holders(site, role):
        raise InputError(f"{role} {name!r} has no credential; see `vicinal credentials list`")
    _check_tokens(site, role, {name})
    with new_folder(out) as draft:
        if role is Role.GATEWAY:
            _gateway(site, name, draft, read_signed(site.path).merged.revoked_serials(), _input_files(site))
        elif role is Role.HUB:
            _hubs(site, {name}, draft)
            _hub_lists(site, draft / paths.HUB_LISTS)
        elif role is Role.NODE:
            _nodes(site, {name}, draft)
        else:
            write_reader(site, name, draft)


def bundle_nodes(site: Site, out: Path) -> None:
    """One bundle for all the nodes that are not revoked."""
    _check_tokens(site, Role.NODE, names := holders(site, Role.NODE))
    with new_folder(out) as draft:
        _nodes(site, names, draft)


def bundle_hubs(site: Site, out: Path) -> None:
    """One bundle for all the hubs that are not revoked. It has no sensor list, so that it stays small."""
    if not (names := holders(site, Role.HUB)):
        raise InputError(f"{site.path} has no hubs; see `vicinal apply --add-hub`")
    _check_tokens(site, Role.HUB, names)
    with new_folder(out) as draft:
        _hubs(site, names, draft)


def bundle_gateways(site: Site, out: Path) -> int:
    """A bundle for each gateway that is not revoked, in a folder named like its file. Returns how many."""
    names, revoked = holders(site, Role.GATEWAY), read_signed(site.path).merged.revoked_serials()
    _check_tokens(site, Role.GATEWAY, names)
    inputs = _input_files(site)
    with new_folder(out) as draft:
        for name in names:
            _gateway(site, name, draft / safe_name(name), revoked, inputs)
    return len(names)


def holders(site: Site, role: Role) -> set[str]:
    return {grant.name for grant in read_grants(site.path) if grant.role is role and grant.until_s is None}


def _check_tokens(site: Site, role: Role, names: set[str]) -> None:
    """An old copy of the folder learns that a token was replaced, but not the new one."""
    current = {grant.proof for grant in read_grants(site.path) if grant.until_s is None}
    if stale := sorted(name for name in names if token_proof(_token(site, role, name)) not in current):
        raise InputError(
            f"{site.path} lacks the present token of {role} {', '.join(stale)}; use the copy of the folder "
            "that issued it, or issue another with `vicinal credentials rotate`"
        )


def _token(site: Site, role: Role, name: str) -> str:
    if role is Role.GATEWAY:
        return GatewayFile.read(site.path, name).token
    if role is Role.HUB:
        return HubFile.load(site.path, name).token
    path = (paths.node_token if role is Role.NODE else paths.reader_file)(site.path, name)
    return path.read_text(encoding="utf-8").strip() if path.exists() else ""


def _node_secrets(site: Site, name: str) -> list[Path]:
    site.settings.check_exposure(name, site.configurations[0].nodes)
    key, host = paths.node_key(site.path, name), site.node(name).host
    if site.settings.reader_tls and not names_host(key, host):
        raise InputError(
            f"the certificate of {name} does not name {host}, so readers would refuse it; "
            f"run `vicinal credentials rotate SITE --node {name}` first"
        )
    return [key, paths.node_token(site.path, name)]


def _nodes(site: Site, names: set[str], draft: Path) -> None:
    _ = site.founding  # Raises now what would stop a node at its first start.
    secrets = [path for name in sorted(names) for path in _node_secrets(site, name)]
    copy_files(site, draft, [site.path / paths.SETTINGS, site.path / paths.AUTHORITY], PUBLIC)
    copy_files(site, draft, [site.path / paths.GRANTS, *secrets], SECRET)
    optional = site.path / paths.ALERTS, site.path / paths.ARCHIVE_KEYS  # A webhook may have a password.
    copy_files(site, draft, list(filter(Path.exists, optional)), SECRET)
    if map_file.load(site.path) != map_file.MapSettings():
        copy_files(site, draft, [site.path / paths.MAP], PUBLIC)
    (plans := draft / paths.PLANS).mkdir()
    for path in (site.path / paths.PLANS).glob("[0-9]*"):
        write_new(plans / path.name, path.read_bytes(), SECRET if path.suffix == ".plan" else PUBLIC)


def _gateway(site: Site, name: str, draft: Path, revoked: tuple[str, ...], inputs: InputFiles) -> None:
    path = paths.gateway_file(draft, name)
    path.parent.mkdir(parents=True)
    file = GatewayFile.load(site.path, name, site.settings)
    if 1 < file.plan <= site.newest.number:
        file = msgspec.structs.replace(file, proof=site.configurations[file.plan - 1].proof)
    if signed := site.newest.signed_settings:
        file = file.with_limits(signed.kinds, signed.lateness_days)
    write_new(path, msgspec.structs.replace(file, revoked=revoked).encode(), SECRET)
    _inputs(site, name, draft, inputs)


def _hubs(site: Site, names: set[str], draft: Path) -> None:
    require_all_listed(site.path, site.settings)
    revoked = read_signed(site.path).merged.revoked_serials()
    for name in names:
        copy_files(site, draft, [paths.hub_key(site.path, name)], SECRET)
        file = msgspec.structs.replace(HubFile.load(site.path, name), revoked=revoked)
        write_new(paths.hub_file(draft, name), file.encode(), SECRET)
    _inputs(site, paths.HUBS, draft, _input_files(site))


def _hub_lists(site: Site, folder: Path) -> None:
    write_index(folder, index := index_of(site, time.time()))
    for name in {each for term in index.terms for each in term.files}:
        shutil.copyfile(path_in(site, name), folder / name)


def _inputs(site: Site, name: str, draft: Path, inputs: InputFiles) -> None:
    copy_files(site, draft, inputs.of(name), SECRET)
    if (settings := inputs.settings_of(name)) is not None:
        write_new(draft / paths.INPUTS, settings, SECRET)


def _input_files(site: Site) -> InputFiles:
    if len(pole_gateways(site.newest.sensors.gateway_ids)) + bool(site.settings.hubs) > 1:
        refuse_shared_secrets(site.path)
    return InputFiles(site.path)


def write_reader(site: Site, name: str, draft: Path) -> None:
    _check_tokens(site, Role.READER, {name})
    copy_files(site, draft, [site.path / paths.SETTINGS, site.path / paths.AUTHORITY], PUBLIC)
    copy_files(site, draft, [paths.reader_file(site.path, name)], SECRET)
    if serials := "".join(f"{serial}\n" for serial in sorted(revoked_certificates(site.path))):
        write_new(draft / paths.REVOKED, serials.encode(), PUBLIC)


def copy_files(site: Site, draft: Path, sources: Sequence[Path], mode: int) -> None:
    for source in sources:
        target = draft / source.relative_to(site.path)
        target.parent.mkdir(parents=True, exist_ok=True)
        write_new(target, source.read_bytes(), mode)
