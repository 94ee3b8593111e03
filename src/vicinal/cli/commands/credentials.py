"""`vicinal credentials`"""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from vicinal.cli.holder import GatewayOption, HubOption, NodeOption, ReaderOption, SiteArgument, one_holder

if TYPE_CHECKING:
    from vicinal.site.site import Site

command = typer.Typer(no_args_is_help=True, help="List, add, rotate and revoke credentials.")


@command.command("list")
def list_(site: SiteArgument) -> None:
    """Show who holds a credential, and when an old one ends."""
    from vicinal.core.timing import time_text
    from vicinal.site import paths
    from vicinal.site.auth.grants import read_grants
    from vicinal.site.settings import read_settings

    read_settings(site)
    now_s = _fetched(site)[1] if (site / paths.AUTHORITY_KEY).exists() else None
    grants = read_grants(site, now_s)
    for role, name, until_s in sorted({(grant.role, grant.name, grant.until_s or 0) for grant in grants}):
        state = f"old, until {time_text(until_s)}" if until_s else "current"
        print(f"{role}\t{name if name.isprintable() else repr(name)}\t{state}")


@command.command()
def add(site: SiteArgument, reader: Annotated[str, typer.Option(metavar="NAME", help="A new name.")]) -> None:
    """Give a new reader a token of its own."""
    from vicinal.site.auth.credentials import add_reader

    print(f"The token is in {add_reader(_fetched(site)[0], reader)}.")
    _send(site)


@command.command()
def rotate(
    site: SiteArgument,
    gateway: GatewayOption = None,
    hub: HubOption = None,
    reader: ReaderOption = None,
    node: NodeOption = None,
    overlap_hours: Annotated[
        float, typer.Option(min=0, max=8760, help="How long the old one goes on working.")
    ] = 168,
) -> None:
    """Issue a new credential. This also readmits a revoked holder."""
    from vicinal.site.auth import credentials

    role, name = one_holder(gateway, reader, node, hub)
    opened, now_s = _fetched(site)
    written = credentials.rotate(opened, role, name, overlap_hours * 3600, now_s)
    ends = f"ends in {overlap_hours:g} hours" if overlap_hours else "ends now"
    print(f"Wrote {' and '.join(map(str, written))}. Any old credential {ends}.")
    if overlap_hours and now_s is None:
        print("The nodes gave no time, so that goes by this machine's clock. See `vicinal credentials list`.")
    print(f"Give the {role} its new bundle.")
    _send(site, (role, name), must_reach_all=not overlap_hours)


@command.command()
def revoke(
    site: SiteArgument,
    gateway: GatewayOption = None,
    hub: HubOption = None,
    reader: ReaderOption = None,
    node: NodeOption = None,
    old: Annotated[bool, typer.Option("--old", help="Only end the overlap of a rotation.")] = False,
) -> None:
    """End a holder's credentials now. Exits 1 unless every node has the change."""
    from vicinal.site.auth import credentials

    role, name = one_holder(gateway, reader, node, hub)
    credentials.revoke(_fetched(site)[0], role, name, only_old=old)
    print(f"Revoked {'the old' if old else 'all'} credentials of {role} {name!r}.")
    if node:
        print("Renew the bundles of the other nodes and of readers, which still trust its certificate.")
    _send(site, (role, name), must_reach_all=True)


def _fetched(site: Path) -> "tuple[Site, float | None]":
    """The site, with any credentials that the nodes have and this folder lacks, and the nodes' time."""
    from vicinal.admin.credentials import fetch
    from vicinal.site.site import Site

    return Site.open(site), fetch(site)


def _send(site: Path, holder: tuple[str, str] | None = None, must_reach_all: bool = False) -> None:
    """Neither a revoked node nor the `holder` of a changed certificate need be reached."""
    from vicinal.admin.credentials import send
    from vicinal.site import paths
    from vicinal.site.auth.grants import Role, read_signed

    def held() -> set[str]:
        return {grant.proof for grant in read_signed(site).merged.held if (grant.role, grant.name) == holder}

    meant, (told, absent) = held(), send(site)
    absent = [name for name in absent if (Role.NODE, name) != holder]
    if not told:
        print(f"No node answered. Once one runs, run `vicinal apply`, or copy {site / paths.GRANTS} to it.")
    else:
        print(
            f"In force on {', '.join(told)}."
            + f" It will reach {', '.join(absent)} from those." * bool(absent)
        )
    if absent and must_reach_all:
        print(
            f"Until then {', '.join(absent)} may admit the old credential. Run `vicinal apply` once "
            "they answer, and check with `vicinal status`."
        )
        raise typer.Exit(1)
    if must_reach_all and held() - meant:
        print(
            "A node has a further credential of this holder, from another copy of the folder. Run this again."
        )
        raise typer.Exit(1)
