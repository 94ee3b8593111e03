"""`vicinal apply`"""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from vicinal.cli import listing
from vicinal.cli.holder import SiteArgument
from vicinal.core.errors import InputError


def command(
    site: SiteArgument,
    sensors: Annotated[
        Path | None, typer.Option(help="The whole new list. A sensor that it lacks is retired.")
    ] = None,
    changes: Annotated[
        Path | None,
        typer.Option(help="Only the rows to add or change, and those whose column `action` says retire."),
    ] = None,
    districts: listing.DistrictsOption = None,
    district_id_property: listing.DistrictIdOption = None,
    district_name_property: listing.DistrictNameOption = None,
    labels: listing.LabelsOption = None,
    places: listing.PlacesOption = None,
    add_node: Annotated[
        list[str] | None,
        typer.Option(
            metavar="HOST:PORT", help="A new node, to take its share of the cells. May be repeated."
        ),
    ] = None,
    add_spare: Annotated[
        list[str] | None,
        typer.Option(metavar="HOST:PORT", help="A new node that waits to replace one. May be repeated."),
    ] = None,
    replace_after: Annotated[
        int | None,
        typer.Option(
            min=1,
            max=10**9,
            metavar="SECONDS",
            help="The silence after which a spare replaces a node.",
            show_default="as before",
        ),
    ] = None,
    zones: Annotated[
        str | None,
        typer.Option(metavar="ZONE,...", help="The zone of each node, in order, or of each added one."),
    ] = None,
    retire_node: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME", help="Move its cells to other nodes. It may be dead. May be repeated."),
    ] = None,
    lost: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME", help="Retire a node whose disk is gone, and wait for nothing on it."),
    ] = None,
    hand_over: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="Move the history that a recut has left on a retired node."),
    ] = None,
    add_hub: Annotated[
        list[str] | None, typer.Option(metavar="HOST:PORT", help="A new hub. May be repeated.")
    ] = None,
    retire_hub: Annotated[
        list[str] | None, typer.Option(metavar="NAME", help="Shut a hub out for good. May be repeated.")
    ] = None,
    cell_sensors: Annotated[
        int | None,
        typer.Option(min=1, help="About how many sensors a cell may hold.", show_default="as before"),
    ] = None,
    recut: Annotated[bool, typer.Option("--recut", help="Cut new cells, even if an edit would do.")] = False,
    in_seconds: Annotated[
        int | None,
        typer.Option(
            min=10,
            max=86_400,
            help="How soon the change applies. It makes a change of nodes a recut.",
            show_default="the next window; two windows for sensors; 60 for a recut",
        ),
    ] = None,
    retire_most: Annotated[
        bool, typer.Option("--retire-most", help="Allow a list that lacks more than half the sensors.")
    ] = False,
    accept_loss: Annotated[
        bool,
        typer.Option("--accept-loss", help="Go on without a change that no node or copy of SITE still has."),
    ] = False,
    overrule: Annotated[
        bool,
        typer.Option("--overrule", help="Undo other copies' changes that your lists or settings lack."),
    ] = False,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only print what would change, and what that needs.")
    ] = False,
    id_column: listing.IdColumn = None,
    gateway: listing.GatewayColumn = None,
    district: listing.DistrictColumn = None,
    kind: listing.KindColumn = None,
    lat: listing.LatColumn = None,
    lon: listing.LonColumn = None,
    encoding: listing.Encoding = None,
) -> None:
    """Change the sensors, nodes, hubs, alert rules or shared settings of a running site.

    Rules and settings are taken from SITE's alerts.toml and site.toml.
    """
    from vicinal.admin import hubs
    from vicinal.admin.apply import apply
    from vicinal.admin.request import Request
    from vicinal.core.quantities.kinds import Kinds
    from vicinal.site.boundaries import read_districts
    from vicinal.site.plan import Contents
    from vicinal.site.provisioning.hubs import has_hubs
    from vicinal.site.site import Site

    opened = Site.open(site)
    opened.is_relisting_places = places is not None
    columns = id_column, gateway, district, kind, lat, lon
    if labels is not None and not sensors:
        raise InputError("--labels names columns of the sensor list, so give that too, with --sensors")
    given = read_districts(districts, district_id_property, district_name_property) if districts else None

    def read_sensors(kinds: Kinds) -> Contents:
        """By now the folder has caught up, so an old copy cannot bring back a label that was dropped."""
        assert sensors
        kept = opened.newest.labels.names if labels is None else labels.split(",")
        boundaries = opened.newest.districts if given is None else given
        return listing.read_listing(
            sensors, encoding, columns, kept, boundaries, kinds, has_hubs(site, opened.settings)
        )

    request = Request(
        sensors=read_sensors if sensors else None,
        sensors_file=sensors,
        districts=given,
        places=listing.read_place_list(places, encoding) if places else None,
        add_nodes=tuple(add_node or ()),
        zones=() if zones is None else tuple(zones.split(",")),
        retire_nodes=tuple(retire_node or ()),
        add_spares=tuple(add_spare or ()),
        replace_after_s=replace_after,
        lost=tuple(lost or ()),
        hand_over=hand_over,
        sensors_max=cell_sensors,
        recut=recut,
        retire_most=retire_most,
        accept_loss=accept_loss,
        overrule=overrule,
        lead_s=in_seconds,
        dry_run=dry_run,
    )
    say = partial(print, flush=True)
    if changes:
        from vicinal.cli.changes import apply_changes

        if add_hub or retire_hub or request != Request(recut=recut, lead_s=in_seconds, dry_run=dry_run):
            raise InputError(
                "--changes goes only with --dry-run, --recut, --in-seconds and the file's options"
            )
        raise typer.Exit(0 if apply_changes(opened, changes, encoding, columns, request) else 1)
    if add_hub or retire_hub:
        hubs.change(opened, add_hub or (), retire_hub or (), dry_run, say)
        if request.is_bare():
            return
    apply(opened, request, say)
