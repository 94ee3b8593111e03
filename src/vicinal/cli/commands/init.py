"""`vicinal init`"""

import shlex
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from vicinal.cli import listing

if TYPE_CHECKING:
    from vicinal.core.sensors.city import City
    from vicinal.core.timing import Timing


def command(
    site: Annotated[Path, typer.Argument(help="A new or empty folder.")],
    sensors: Annotated[
        Path,
        typer.Option(help="CSV or GeoJSON, with sensor_id, district_id, kind, lat, lon and any gateway_id."),
    ],
    nodes: Annotated[
        str | None,
        typer.Option(
            metavar="HOST:PORT,...",
            help="Where readers reach the central nodes: three or more, or one for a trial.",
            show_default="three on this machine",
        ),
    ] = None,
    hubs: Annotated[
        str | None,
        typer.Option(
            metavar="HOST:PORT,...",
            help="Where hubs take HTTP. They serve the sensors with no gateway_id. Give two or more.",
        ),
    ] = None,
    link_port: Annotated[
        str | None,
        typer.Option(
            metavar="PORT,...",
            help="Where gateways and peers reach the nodes: one port for all, or one for each.",
            show_default="about 1000 above the readers'",
        ),
    ] = None,
    gateway_port: Annotated[
        str | None,
        typer.Option(
            metavar="PORT[-PORT]",
            help="Where sensors reach their gateways: one port for all, or a range to give out in turn.",
            show_default="a different one for each",
        ),
    ] = None,
    zones: Annotated[
        str | None,
        typer.Option(
            metavar="ZONE,...",
            help="The rack, building or cloud zone of each node, in order. Each cell is kept in three zones.",
        ),
    ] = None,
    spares: Annotated[
        int,
        typer.Option(
            min=0, max=100, help="The last so many nodes hold no cells until they replace a dead one."
        ),
    ] = 0,
    replace_after: Annotated[
        int,
        typer.Option(
            min=1, max=10**9, metavar="SECONDS", help="The silence after which a spare replaces a node."
        ),
    ] = 300,
    districts: listing.DistrictsOption = None,
    district_id_property: listing.DistrictIdOption = None,
    district_name_property: listing.DistrictNameOption = None,
    labels: listing.LabelsOption = None,
    places: listing.PlacesOption = None,
    kinds: Annotated[
        Path | None, typer.Option(metavar="FILE", help="TOML tables that define kinds, to go into site.toml.")
    ] = None,
    cell_sensors: Annotated[
        int, typer.Option(min=1, help="About how many sensors a cell may hold.")
    ] = 65_000,
    window: Annotated[
        int | None,
        typer.Option(
            metavar="SECONDS",
            min=1,
            help="The length of a window.",
            show_default="10, or with --hubs to suit the list's reading_period_s",
        ),
    ] = None,
    period: Annotated[
        int | None,
        typer.Option(
            metavar="SECONDS", min=1, help="The time between one sensor's readings.", show_default="1"
        ),
    ] = None,
    id_column: listing.IdColumn = None,
    gateway: listing.GatewayColumn = None,
    district: listing.DistrictColumn = None,
    kind: listing.KindColumn = None,
    lat: listing.LatColumn = None,
    lon: listing.LonColumn = None,
    encoding: listing.Encoding = None,
) -> None:
    """Write a deployment's settings and credentials."""
    from msgspec.structs import replace

    from vicinal.core.quantities.kinds import DEFAULT_KINDS, read_kinds
    from vicinal.core.sensors.groups import pole_gateways
    from vicinal.site import paths
    from vicinal.site.boundaries import read_districts
    from vicinal.site.provisioning.create import create_site
    from vicinal.site.provisioning.port_allocation import parse_ports
    from vicinal.site.settings import authority

    own_kinds = read_kinds(kinds) if kinds else {}
    columns = id_column, gateway, district, kind, lat, lon
    kept = (labels or "").split(",")
    boundaries = read_districts(districts, district_id_property, district_name_property) if districts else {}
    contents = listing.read_listing(
        sensors, encoding, columns, kept, boundaries, DEFAULT_KINDS.changed(own_kinds), bool(hubs)
    )
    contents = contents if labels else replace(contents, labels=None)
    if districts:
        contents = replace(contents, districts=boundaries)
    if places:
        contents = replace(contents, places=listing.read_place_list(places, encoding))
    addresses = None if nodes is None else nodes.split(",")
    assert contents.city
    timing, advice = _timing(contents.city, window, period, bool(hubs))
    made = create_site(
        site,
        contents,
        addresses,
        sensors_max=cell_sensors,
        timing=timing,
        kinds=own_kinds,
        link_ports=() if link_port is None else parse_ports(link_port),
        gateway_ports=() if gateway_port is None else parse_ports(gateway_port),
        zones=() if zones is None else zones.split(","),
        spares=spares,
        replace_after_s=replace_after,
        hubs=hubs.split(",") if hubs else (),
    )
    city = made.newest.city
    print(
        f"Wrote {site}. Sensors: {len(city):,}. Gateways: {len(pole_gateways(city.gateway_ids)):,}. "
        f"Districts: {len(city.district_ids):,}. Cells: {len(made.plans[0].cells):,}."
    )
    print(advice, end="")
    pool = made.newest.pool
    if contents.places:
        print(f"Places: {len(contents.places):,}.")
    if contents.districts and (lacking := set(city.district_ids) - contents.districts.keys()):
        print(f"Districts with no boundary: {len(lacking):,}, such as {min(lacking)!r}.")
    for node, url in zip(made.settings.nodes, made.reader_urls(), strict=True):
        zone = f"  zone {pool.zones[node.name]}" if pool.zones else ""
        spare = "  spare" if node.name in pool.spares else ""
        print(f"  {node.name}  readers {url}  gateways and peers on port {node.link_port}{zone}{spare}")
    for hub in made.settings.hubs:
        print(f"  {hub.name}  devices {authority(hub.host, hub.port)}  other hubs on port {hub.link_port}")
    if len(made.settings.hubs) == 1:
        print("A single hub keeps one copy of new readings. Use two to survive its failure.")
    bare = set(pool.zones.values()) - {pool.zones.get(name) for name in pool.spares}
    if pool.spares and bare:
        print(f"A spare serves only its own zone, so no node is replaced in {' or '.join(sorted(bare))}.")
    if len(set(pool.zones.values())) == 1:
        print("All nodes are in one zone. Use three to survive its loss.")
    if len(made.settings.nodes) == 1:
        print("A single node keeps one copy of the data. Use three to survive a failure.")
    folder = shlex.quote(str(site))
    if made.settings.public_reads:
        print(f"Start it with: vicinal up {folder}")
    else:
        token = paths.reader_file(site, paths.DEFAULT_READER)
        print(f"Readers need the token in {token}, and must trust {site / paths.AUTHORITY}.")
        print(f"Gather each machine's files with: vicinal bundle {folder} --node n1 --out DIR")


def _timing(city: "City", window_s: int | None, period_s: int | None, hubs: bool) -> "tuple[Timing, str]":
    """The site's, and any line to print of it."""
    from vicinal.core.sensors.fleet import timing_for
    from vicinal.core.timing import Timing

    given, suited = Timing(window_s or Timing().window_s, period_s or Timing().period_s), timing_for(city)
    if window_s or period_s or not (suited or hubs):
        return given, ""
    if suited and hubs:
        return suited, f"Windows last {suited.window_s} s, to suit the list's reading_period_s.\n"
    options = "--window {0} --period {0}".format(suited.window_s if suited else "SECONDS")
    whose = "The list's sensors are slower" if suited else "If the devices are slower"
    return given, (
        f"Windows last {given.window_s} s, for a reading every second, and that cannot be changed later. "
        f"{whose}{', so' if suited else ','} make the site again with {options}.\n"
    )
