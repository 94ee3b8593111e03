"""The live bench, split into roles for separate machines. README.md beside it gives the commands."""

import math
import os
import time
from itertools import zip_longest
from pathlib import Path
from typing import Annotated

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
import psutil
import typer

from vicinal.core.errors import InputError
from vicinal.core.process import usable_cores
from vicinal.live import harness
from vicinal.live.scenario import Story
from vicinal.live.schedule import sleep_until
from vicinal.site import paths
from vicinal.site.cells import CELL_SENSORS
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.port_allocation import PORTS
from vicinal.site.site import Site
from vicinal.synth.city import SENSORS_PER_GATEWAY
from vicinal.synth.stage import SUBSTATION_SHARE
from vicinal.testing.bench import tape
from vicinal.testing.bench.city import MeasuredCity
from vicinal.testing.bench.costs import Costs
from vicinal.testing.bench.display import measurements, verdict
from vicinal.testing.bench.fault import Fault, Transport
from vicinal.testing.bench.outcome import Records, gather, gather_fed, gather_stored
from vicinal.testing.bench.run import LOSS, plan_fault, zones_of
from vicinal.testing.chaos import roles

app = roles.new_app(__doc__)

Out = Annotated[Path, typer.Option(help="The JSON record to write.")]


@app.command()
def prepare(
    site: roles.NewSite,
    nodes: roles.Nodes,
    gateways: int = 800,
    sensors_per_gateway: int = SENSORS_PER_GATEWAY,
    minutes: float = 5,
    seed: int = 0,
    history: roles.History = 60,
    lead_in: Annotated[int, typer.Option(help="Seconds that the city runs before measuring.")] = 40,
    drain: Annotated[int, typer.Option(help="Seconds that it runs on, before the last check.")] = 0,
    cell_sensors: int = CELL_SENSORS,
    dead_share: Annotated[float, typer.Option(help="Of the gateways, all adjacent.")] = SUBSTATION_SHARE,
    loss: Annotated[float, typer.Option(help="The share of readings lost, in bursts.")] = LOSS,
    stall: Annotated[
        bool, typer.Option(help="Pause every node for 20 s, a third of the way through.")
    ] = False,
    reconnect: Annotated[bool, typer.Option(help="Break every light gateway's connections at once.")] = False,
    zones: Annotated[bool, typer.Option(help="Put the nodes in the zones a, b and c, in turn.")] = False,
    taken_port: Annotated[
        list[int] | None, typer.Option(help="A UDP port that the gateways' machines use already. Repeatable.")
    ] = None,
) -> None:
    """Write the site and its story: some of the gateways die together, and 2.5% deliver late."""
    addresses = roles.addresses_of(nodes)
    story = harness.prepare(
        site,
        gateways,
        minutes,
        seed,
        nodes=addresses,
        history=history,
        lead_in_s=lead_in,
        cell_sensors=cell_sensors,
        dead_share=dead_share,
        loss=loss,
        stall=stall,
        reconnect=reconnect,
        sensors_per_gateway=sensors_per_gateway,
        zones=zones_of(addresses if isinstance(addresses, int) else len(addresses)) if zones else (),
    )
    msgspec.structs.replace(story, drain=math.ceil(drain / story.timing.window_s)).save(site)
    made, dark = Site.open(site), set(story.dark)
    _avoid_ports(made, set(taken_port or ()))
    for cell in made.plans[0].cells:
        dead = len(dark.intersection(cell.gateways))
        print(f"{cell.id}: {len(cell.gateways):,} gateways, {dead:,} to die, on {', '.join(cell.replicas)}")
    for name, span in (
        ("dead", story.dark_span),
        ("late", story.late_span),
        ("measured", (0, story.windows)),
    ):
        print(f"{name}: from {story.at_s(span[0])} s to {story.at_s(span[1])} s after the start")
    print(f"Nodes start {harness.BOOT_S - story.live_s} s before it, and warm up until then.")


@app.command("record")
def record_reports(site: roles.SitePath, share: roles.Share, of: roles.Shares) -> None:
    """Make the reports that `gateways --light` will send from this machine, and keep them in the site."""
    gateways = Site.open(site).plans[0].sensors.gateway_ids
    tape.record(site, gateways[share::of], len(usable_cores()))


@app.command()
def central(
    site: roles.SitePath,
    node: roles.NodeName,
    start: roles.Start,
    data: roles.Data,
    out: Out,
    fault: Annotated[Fault, typer.Option(help="What befalls this node, at peak, halfway.")] = Fault.NONE,
    linger: roles.Linger = 240,
) -> None:
    """Warm one node and run it. Started again on the same data, it goes straight to running."""
    with MeasuredCity(site, start, data) as live:
        rejoined = time.time() > live.boot_s
        warmed = {} if rejoined else live.warm([node])
        live.start_nodes([node])
        live.write_listing()
        plan_fault(live, Fault.STALL if live.story.stall else fault, node)
        network = []
        for time_s in (live.story.start_s, live.story.end_s):
            live.agenda.add(time_s, lambda: network.append(psutil.net_io_counters()))
        with Costs(live, [node]) as costs:
            live.play()
        record = {
            "node": node,
            "fault": fault,
            "rejoined": rejoined,
            "ended": live.unasked_endings(),
            "history_windows": warmed,
            "machine_bytes_per_window": {
                "in": (network[1].bytes_recv - network[0].bytes_recv) // live.story.windows,
                "out": (network[1].bytes_sent - network[0].bytes_sent) // live.story.windows,
            },
        }
        _write(out, record | msgspec.to_builtins(costs.central()))
        sleep_until(live.story.drained_s + linger)


@app.command()
def gateways(
    site: roles.SitePath,
    share: roles.Share,
    of: roles.Shares,
    start: roles.Start,
    data: roles.Data,
    out: Out,
    per_process: Annotated[int | None, typer.Option(help="By default 1, or 100 past 1,000 gateways.")] = None,
    light: Annotated[bool, typer.Option(help="As `vicinal bench --light`.")] = False,
    transport: Annotated[Transport, typer.Option(help="As in `vicinal bench`.")] = Transport.AUTO,
    linger: roles.Linger = 30,
) -> None:
    """Run every `of`th gateway with its sensors, and kill or cut off those that the story names."""
    with MeasuredCity(site, start, data) as live:
        live.https = transport == Transport.HTTPS
        live.story = msgspec.structs.replace(live.story, https=live.https)
        own = live.gateways[share::of]
        if not own or not 0 <= share < of:
            raise InputError(f"share {share} of {of} holds none of the {len(live.gateways)} gateways")
        if not light:
            live.reserve_ports(own)
        sleep_until(live.boot_s - roles.GATEWAYS_AHEAD_S)
        if light:
            live.start_light(own)
        else:
            live.start_field(own, per_process)
        with Costs(live, []) as costs:
            live.play()
        record = {"share": share, "fed": gather_fed(live.records), "ended": live.unasked_endings()}
        record["stored_by_window_s"] = gather_stored(live.records, live.story)
        _write(out, record | msgspec.to_builtins(costs.gateways()))
        sleep_until(live.story.drained_s + linger)


@app.command()
def observe(
    site: roles.SitePath,
    start: roles.Start,
    data: roles.Data,
    out: Out,
    reads: Annotated[int, typer.Option(help="More reads a second, offered open loop.")] = 0,
    share: roles.Share = 0,
    of: Annotated[int, typer.Option(min=1, help="How many machines share the cells and the reads.")] = 1,
) -> None:
    """Read, time and score every window of every sensor and district. Exits 1 if a promise is broken."""
    with MeasuredCity(site, start, data) as live:
        cells, live.cells = live.cells, live.cells[share::of]
        live.start_clients(reads / of)
        live.play()
        live.score()
        story, records = live.story, Records.load(live.records)
        outcome = gather([records], story)
        about = {
            "sensors": sum(cell.sensors for cell in cells),
            "gateways": len(live.gateways),
            "dead_gateways": len(story.dark),
            "late_gateways": len(story.late),
            "cells": len(cells),
            "nodes": len(live.nodes),
            "windows": story.windows,
            "seed": story.seed,
            "reads_per_s": reads,
        }
        _write(out, about | {"story": story, "records": records})
    print("\n".join(measurements(outcome) + verdict(outcome)))
    raise typer.Exit(bool(outcome.broken))


@app.command()
def summarise(records: Annotated[list[Path], typer.Argument(help="Every role's JSON record.")]) -> None:
    """Print one object: what the observers found, with the other roles' costs added up."""
    parts = [msgspec.json.decode(path.read_bytes()) for path in records]
    observers = [part for part in parts if "records" in part]
    found = [msgspec.convert(part.pop("records"), Records) for part in observers]
    whole = observers[0]
    whole |= msgspec.to_builtins(gather(found, msgspec.convert(whole.pop("story"), Story)))
    whole["cells_observed"] = sum(len(each.findings) for each in found)
    nodes = [part for part in parts if "node" in part and not part["rejoined"]]
    shares = [part for part in parts if "share" in part]
    scale = whole["nodes"] / max(1, len(nodes))  # a node whose machine was lost counts as an average one
    whole |= {
        "nodes_measured": len(nodes),
        "central_core_s_per_window": scale * sum(node["core_s_per_window"] for node in nodes),
        "central_core_s_per_window_max": max((node["core_s_per_window"] for node in nodes), default=None),
        "central_memory_mb": scale * sum(node["memory_mb"] for node in nodes),
        "central_memory_mb_max": max((node["memory_mb"] for node in nodes), default=None),
        "central_link_bytes_per_window": scale
        * sum(node["bytes_per_window"].get(way, 0) for node in nodes for way in ("link_in", "link_out")),
        "bytes_between_zones_per_window": scale
        * sum(node["bytes_per_window"].get("between_zones", 0) for node in nodes),
        "history_windows_min": min(
            (n for node in nodes for n in node["history_windows"].values()), default=0
        ),
        "gateways_measured": sum(share["gateways"] for share in shares),
        "gateway_memory_mb": sum(share["memory_mb"] for share in shares),
        "datagrams_overdue": sum(share["fed"]["overdue"] for share in shares),
        "gateway_lag_s_max": max((share["fed"]["lag_s_max"] for share in shares), default=None),
        "stored_by_window_s": list(
            map(max, zip_longest(*(share["stored_by_window_s"] for share in shares), fillvalue=math.inf))
        ),
        "ended_unasked": [text for part in nodes + shares for text in part["ended"]],
    }
    print(msgspec.json.encode(whole).decode())


def _avoid_ports(site: Site, taken: set[int]) -> None:
    if not taken:
        return
    files = [GatewayFile.load(site.path, name, site.settings) for name in site.plans[0].sensors.gateway_ids]
    spare = iter(sorted(set(PORTS) - taken - {file.udp_port for file in files}))
    for file in files:
        if file.udp_port in taken:
            moved = msgspec.structs.replace(file, udp_port=next(spare))
            paths.gateway_file(site.path, file.roster.gateway).write_bytes(moved.encode())


def _write(path: Path, record: dict[str, object]) -> None:
    path.write_bytes(msgspec.json.encode(record) + b"\n")


if __name__ == "__main__":
    roles.run(app)
