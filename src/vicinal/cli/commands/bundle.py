"""`vicinal bundle`"""

from pathlib import Path
from typing import Annotated

import typer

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


def command(
    site: SiteArgument,
    out: Annotated[Path, typer.Option(metavar="DIR", help="A new or empty folder.")],
    node: NodeOption = None,
    gateway: GatewayOption = None,
    hub: HubOption = None,
    reader: ReaderOption = None,
    desk: DeskOption = None,
    all_gateways: Annotated[
        bool, typer.Option("--all-gateways", help="One folder for each gateway.")
    ] = False,
    all_nodes: Annotated[
        bool, typer.Option("--all-nodes", help="One folder on which any node can run, for the Helm chart.")
    ] = False,
    all_hubs: Annotated[bool, typer.Option("--all-hubs", help="The same for the hubs.")] = False,
) -> None:
    """Gather only the files that one node, gateway, hub, reader or desk needs."""
    from vicinal.site.provisioning.bundle import bundle, bundle_gateways, bundle_hubs, bundle_nodes
    from vicinal.site.site import Site

    everyone = sum((all_gateways, all_nodes, all_hubs))
    if desk is not None:
        from vicinal.cli.granting import fetched, send
        from vicinal.desk.enrolment import bundle_desk

        if everyone or {node, gateway, hub, reader} != {None}:
            raise InputError("--desk goes with no other holder")
        if store := bundle_desk(fetched(site)[0], desk, out):
            print(f"An empty log begins in {store}.")
        print(f"Wrote {out}. It holds secrets: copy it to the desk's machine alone.")
        send(site)
    elif not everyone:
        role, name = one_holder(gateway, reader, node, hub)
        bundle(Site.open(site), role, name, out)
        print(f"Wrote {out}. It holds a secret: copy it to the {role} alone, and use it there as SITE.")
    elif {node, gateway, hub, reader} != {None} or everyone > 1:
        raise InputError(
            "--all-gateways goes without --gateway, --hub, --reader and --node, "
            "and so do --all-nodes and --all-hubs"
        )
    elif all_gateways:
        print(f"Wrote {bundle_gateways(Site.open(site), out):,} bundles in {out}. Each holds a secret.")
    else:
        (bundle_hubs if all_hubs else bundle_nodes)(Site.open(site), out)
        print(f"Wrote {out}. It holds the secrets of every {'hub' if all_hubs else 'node'}.")
