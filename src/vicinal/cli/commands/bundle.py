"""`vicinal bundle`"""

from pathlib import Path
from typing import Annotated

import typer

from vicinal.cli.holder import GatewayOption, NodeOption, ReaderOption, SiteArgument, one_holder
from vicinal.core.errors import InputError


def command(
    site: SiteArgument,
    out: Annotated[Path, typer.Option(metavar="DIR", help="A new or empty folder.")],
    node: NodeOption = None,
    gateway: GatewayOption = None,
    reader: ReaderOption = None,
    all_gateways: Annotated[
        bool, typer.Option("--all-gateways", help="One folder for each gateway.")
    ] = False,
) -> None:
    """Gather only the files that one node, gateway or reader needs."""
    from vicinal.site.provisioning.bundle import bundle, bundle_gateways
    from vicinal.site.site import Site

    if not all_gateways:
        role, name = one_holder(gateway, reader, node)
        bundle(Site.open(site), role, name, out)
        print(f"Wrote {out}. It holds a secret: copy it to the {role} alone, and use it there as SITE.")
    elif (node, gateway, reader) == (None, None, None):
        print(f"Wrote {bundle_gateways(Site.open(site), out):,} bundles in {out}. Each holds a secret.")
    else:
        raise InputError("--all-gateways goes without --gateway, --reader and --node")
