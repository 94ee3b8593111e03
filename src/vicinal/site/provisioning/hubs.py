"""Makes hubs' files, and checks that a site has the hubs that its list needs."""

from collections.abc import Collection
from pathlib import Path

from vicinal.core import levels
from vicinal.core.errors import InputError
from vicinal.core.sensors import groups
from vicinal.site import hub_file, paths
from vicinal.site.auth.grants import Grant, Role, read_grants
from vicinal.site.auth.tokens import new_token
from vicinal.site.gateway_file import links_to
from vicinal.site.settings import Settings


def _admitted(folder: Path) -> set[str]:
    return {grant.name for grant in read_grants(folder) if grant.role is Role.HUB}


def has_hubs(folder: Path, settings: Settings) -> bool:
    """A copy of the folder learns of other copies' hubs by their credentials, and not their addresses."""
    return bool(settings.hubs or _admitted(folder))


def require_all_listed(folder: Path, settings: Settings, but: Collection[str] = ()) -> None:
    """For whatever needs all the hubs' addresses. Raises `InputError`."""
    if unlisted := sorted(_admitted(folder) - {hub.name for hub in settings.hubs} - set(but)):
        raise InputError(
            f"{folder / paths.SETTINGS} lacks {', '.join(unlisted)}, which another copy of the folder added; "
            "copy their [[hubs]] tables from its site.toml"
        )


def check_hubs(is_any: bool, gateway_ids: list[str], level: int) -> None:
    """`is_any` says whether the site has hubs."""
    if is_any:
        levels.require(level, groups.LEVEL, "a hub")
        if paths.HUBS in gateway_ids:
            raise InputError(f"{paths.INPUTS} calls the hubs {paths.HUBS!r}, so give that gateway another id")
    elif any(map(groups.is_group, gateway_ids)):
        raise InputError("sensors with no gateway_id need hubs; see `vicinal apply --add-hub`")


def hub_secrets(
    folder: Path, site_id: str, settings: Settings, name: str
) -> tuple[dict[Path, bytes], list[Grant]]:
    """A new token and certificate: the files to write in the operator's folder, and their grants."""
    from vicinal.site.auth.ca import Authority

    if (hub := next((each for each in settings.hubs if each.name == name), None)) is None:
        raise InputError(f"{folder / paths.SETTINGS} has no hub {name!r}; see `vicinal apply --add-hub`")
    authority = Authority.load(folder)
    (token, grant), (pem, serial) = new_token(Role.HUB, name), authority.issue(hub)
    file = hub_file.HubFile(
        hub_file.FORMAT,
        site_id,
        name,
        token,
        authority.pem,
        settings.timing,
        links_to([node.name for node in settings.nodes], settings),
        tuple(settings.hubs),
        authority.shared_secret("hubs"),
    )
    (folder / paths.HUBS).mkdir(0o700, exist_ok=True)
    files = {paths.hub_key(folder, name): pem, paths.hub_file(folder, name): file.encode()}
    return files, [grant, Grant(Role.HUB, name, serial)]
