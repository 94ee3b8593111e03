"""The arguments that name the operator's folder, and a gateway, hub, reader or node in it."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from vicinal.core.errors import InputError

if TYPE_CHECKING:
    from vicinal.site.auth.tokens import Role

SiteArgument = Annotated[Path, typer.Argument(metavar="SITE", help="The folder that `vicinal init` wrote.")]
GatewayOption = Annotated[str | None, typer.Option(metavar="ID", help="A gateway's id.")]
HubOption = Annotated[str | None, typer.Option(metavar="NAME", help="A hub's name, such as h1.")]
ReaderOption = Annotated[str | None, typer.Option(metavar="NAME", help="A reader's name, such as default.")]
DeskOption = Annotated[str | None, typer.Option(metavar="NAME", help="A desk's name, such as main.")]
NodeOption = Annotated[str | None, typer.Option(metavar="NAME", help="A central node's name, such as n1.")]


def one_holder(
    gateway: str | None, reader: str | None, node: str | None, hub: str | None
) -> "tuple[Role, str]":
    from vicinal.site.auth.tokens import Role

    options = {Role.GATEWAY: gateway, Role.READER: reader, Role.NODE: node, Role.HUB: hub}
    given = [(role, name) for role, name in options.items() if name is not None]
    if len(given) != 1:
        raise InputError("give exactly one of --gateway, --hub, --reader and --node")
    return given[0]
