"""`vicinal init`"""

import shlex
from pathlib import Path
from typing import Annotated

import typer


def command(
    site: Annotated[Path, typer.Argument(help="A new or empty folder.")],
    sensors: Annotated[
        Path, typer.Option(help="A CSV file of sensor_id, gateway_id, district_id, kind, lat and lon.")
    ],
    nodes: Annotated[
        str | None,
        typer.Option(
            metavar="HOST:PORT,...",
            help="Where readers reach the central nodes: three or more, or one for a trial.",
            show_default="three on this machine",
        ),
    ] = None,
    cell_sensors: Annotated[
        int, typer.Option(min=1, help="About how many sensors a cell may hold.")
    ] = 65_000,
) -> None:
    """Write a deployment's settings and credentials."""
    from vicinal.recording.sensors import read_sensors
    from vicinal.site import paths
    from vicinal.site.site import create_site

    city = read_sensors(sensors)
    made = create_site(site, city, None if nodes is None else nodes.split(","), sensors_max=cell_sensors)
    print(
        f"Wrote {site}. Sensors: {len(city):,}. Gateways: {len(city.gateway_ids):,}. "
        f"Districts: {len(city.district_ids):,}. Cells: {len(made.plans[0].cells):,}."
    )
    for node, url in zip(made.settings.nodes, made.reader_urls(), strict=True):
        print(f"  {node.name}  readers {url}  gateways and peers on port {node.link_port}")
    if len(made.settings.nodes) == 1:
        print("A single node keeps one copy of the data. Use three to survive a failure.")
    folder = shlex.quote(str(site))
    if made.settings.public_reads:
        print(f"Start it with: vicinal up {folder}")
    else:
        token = paths.reader_file(site, paths.DEFAULT_READER)
        print(f"Readers need the token in {token}, and must trust {site / paths.AUTHORITY}.")
        print(f"Gather each machine's files with: vicinal bundle {folder} --node n1 --out DIR")
