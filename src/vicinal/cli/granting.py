"""Brings the folder's credentials and the nodes' together, for the commands that change them."""

from pathlib import Path
from typing import TYPE_CHECKING

import typer

if TYPE_CHECKING:
    from vicinal.site.site import Site


def fetched(site: Path) -> "tuple[Site, float | None]":
    """The site, with any credentials that the nodes have and this folder lacks, and the nodes' time."""
    from vicinal.admin.credentials import fetch
    from vicinal.site.site import Site

    return Site.open(site), fetch(site)


def send(site: Path, holder: tuple[str, str] | None = None, must_reach_all: bool = False) -> None:
    """Neither a revoked node nor the `holder` of a changed certificate need be reached."""
    from vicinal.admin import credentials
    from vicinal.site import paths
    from vicinal.site.auth.grants import Role, read_signed

    def held() -> set[str]:
        return {grant.proof for grant in read_signed(site).merged.held if (grant.role, grant.name) == holder}

    meant, (told, absent) = held(), credentials.send(site)
    absent = [name for name in absent if (Role.NODE, name) != holder]
    if not told:
        print(f"No node answered. Once one runs, run `vicinal apply`, or copy {site / paths.GRANTS} to it.")
    else:
        print(
            f"In force on {', '.join(told)}."
            + (f" It will reach {', '.join(absent)} from those." if absent else "")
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
