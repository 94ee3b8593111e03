"""`vicinal credentials`"""

from typing import Annotated

import typer

from vicinal.cli.granting import fetched, send
from vicinal.cli.holder import (
    DeskOption,
    GatewayOption,
    HubOption,
    NodeOption,
    ReaderOption,
    SiteArgument,
    one_holder,
)
from vicinal.core.errors import InputError

command = typer.Typer(no_args_is_help=True, help="List, add, rotate and revoke credentials.")


@command.command("list")
def list_(site: SiteArgument) -> None:
    """Show who holds a credential, and when an old one ends."""
    from vicinal.core.timing import time_text
    from vicinal.site import paths
    from vicinal.site.auth.grants import read_grants
    from vicinal.site.settings import read_settings

    read_settings(site)
    now_s = fetched(site)[1] if (site / paths.AUTHORITY_KEY).exists() else None
    grants = read_grants(site, now_s)
    for role, name, until_s in sorted({(grant.role, grant.name, grant.until_s or 0) for grant in grants}):
        state = f"old, until {time_text(until_s)}" if until_s else "current"
        print(f"{role}\t{name if name.isprintable() else repr(name)}\t{state}")


@command.command()
def add(site: SiteArgument, reader: Annotated[str, typer.Option(metavar="NAME", help="A new name.")]) -> None:
    """Give a new reader a token of its own."""
    from vicinal.site.auth.credentials import add_reader

    print(f"The token is in {add_reader(fetched(site)[0], reader)}.")
    send(site)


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
    opened, now_s = fetched(site)
    written = credentials.rotate(opened, role, name, overlap_hours * 3600, now_s)
    ends = f"ends in {overlap_hours:g} hours" if overlap_hours else "ends now"
    print(f"Wrote {' and '.join(map(str, written))}. Any old credential {ends}.")
    if overlap_hours and now_s is None:
        print("The nodes gave no time, so that goes by this machine's clock. See `vicinal credentials list`.")
    print(f"Give the {role} its new bundle.")
    send(site, (role, name), must_reach_all=not overlap_hours)


@command.command()
def revoke(
    site: SiteArgument,
    gateway: GatewayOption = None,
    hub: HubOption = None,
    reader: ReaderOption = None,
    node: NodeOption = None,
    desk: DeskOption = None,
    old: Annotated[bool, typer.Option("--old", help="Only end the overlap of a rotation.")] = False,
) -> None:
    """End a holder's credentials now. Exits 1 unless every node has the change."""
    from vicinal.site.auth import credentials

    if desk is not None:
        from vicinal.desk.enrolment import reader_name, revoke_keys

        if old or {gateway, reader, node, hub} != {None}:
            raise InputError("--desk goes with no other option")
        revoke_keys(site, desk)
        print(f"The clerk now refuses desk {desk!r}. After a break-in, replace the store's keys too.")
        reader = reader_name(desk)
    role, name = one_holder(gateway, reader, node, hub)
    credentials.revoke(fetched(site)[0], role, name, only_old=old)
    print(f"Revoked {'the old' if old else 'all'} credentials of {role} {name!r}.")
    if node:
        print("Renew the bundles of the other nodes and of readers, which still trust its certificate.")
    send(site, (role, name), must_reach_all=True)
