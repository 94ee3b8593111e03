"""The arguments that name the operator's folder, and a gateway, reader or node in it."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from vicinal.core.errors import InputError

if TYPE_CHECKING:
    from vicinal.site.auth.tokens import Role

SiteArgument = Annotated[Path, typer.Argument(metavar="SITE", help="The folder that `vicinal init` wrote.")]
GatewayOption = Annotated[str | None, typer.Option(metavar="ID", help="A gateway's id.")]
ReaderOption = Annotated[str | None, typer.Option(metavar="NAME", help="A reader's name, such as default.")]
NodeOption = Annotated[str | None, typer.Option(metavar="NAME", help="A central node's name, such as n1.")]


def one_holder(gateway: str | None, reader: str | None, node: str | None) -> "tuple[Role, str]":
    from vicinal.site.auth.tokens import Role

    options = {Role.GATEWAY: gateway, Role.READER: reader, Role.NODE: node}
    given = [(role, name) for role, name in options.items() if name is not None]
    if len(given) != 1:
        raise InputError("give exactly one of --gateway, --reader and --node")
    return given[0]
