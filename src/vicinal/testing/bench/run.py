"""The live substation outage on this machine, measured and checked."""

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import msgspec

from vicinal.core.errors import InputError
from vicinal.core.process import usable_cores
from vicinal.core.timing import Timing
from vicinal.live import harness
from vicinal.live.field.feeder import Fed
from vicinal.live.harness import prepare
from vicinal.live.scenario import PEAK_S
from vicinal.site.cells import CELL_SENSORS
from vicinal.site.site import Site
from vicinal.synth.city import SENSORS_PER_GATEWAY
from vicinal.testing.bench import light, tape
from vicinal.testing.bench.city import MeasuredCity
from vicinal.testing.bench.costs import CentralCost, Costs, GatewayCost
from vicinal.testing.bench.fault import Fault, Transport
from vicinal.testing.bench.outcome import Outcome, Records, gather, gather_fed, gather_stored

LOSS = 0.02
ZONES = ("a", "b", "c")
CONNECT_S, CONNECT_S_MAX = 2.5, 50
"""The lead-in is longer by this for each thousand gateways, so that they have all connected."""


@dataclass(frozen=True)
class Trial:
    gateways: int = 800
    minutes: float = 3.0
    cores: int = 2
    reads: int = 500
    fault: Fault = Fault.NONE
    seed: int = 0
    nodes: int = 3
    window_s: int = 10
    history: int = harness.HISTORY
    cell_sensors: int = CELL_SENSORS
    light: bool = False
    loss: float = LOSS
    sensors_per_gateway: int = SENSORS_PER_GATEWAY
    flap: float = 0.0
    aged: bool = False
    storm: bool = False
    """Whether every gateway loses its connections, whatever the fault."""
    transport: Transport = Transport.AUTO


@dataclass(frozen=True)
class Result:
    trial: Trial
    sensors: int
    cells: int
    isolated: bool
    """Whether each node had its cores to itself."""
    history_windows: int
    """Of those asked for, how many there was time for."""
    outcome: Outcome
    central: CentralCost
    gateway: GatewayCost
    fed: Fed
    stored_by_window_s: Sequence[float] = ()

    def flat(self) -> dict[str, Any]:
        """The form that `--json` prints."""
        record: dict[str, Any] = msgspec.to_builtins(self)
        trial, outcome = record.pop("trial"), record.pop("outcome")
        trial["reads_per_s"] = trial.pop("reads")
        headlines = {
            "central_core_s_per_window": self.central.core_s_per_window,
            "intake_core_s_per_window": self.central.intake_core_s_per_window,
            "overloaded": self.outcome.unknown_by_reason.get("overloaded", 0),
        }
        return {**trial, **outcome, **headlines, **record}


def share_cores(
    nodes: Sequence[str], each: int, cores: Sequence[int]
) -> tuple[dict[str, list[int]], list[int]]:
    """Each node's cores, and those left for the load. With too few to go round, all of them are shared."""
    turns = [cores[-1 - place % len(cores)] for place in range(len(nodes) * each)]
    own = {node: sorted(set(turns[each * place : each * (place + 1)])) for place, node in enumerate(nodes)}
    return own, [core for core in cores if core not in turns]


def plan_fault(live: MeasuredCity, fault: Fault, node: str) -> None:
    """A kill or pause strikes at the peak in the middle of the run, and lasts for a fifth of the run."""
    story = live.story
    first = story.windows // 2
    end = first + max(1, story.windows // 5)
    if fault == Fault.STALL and story.stall_span_s:
        live.agenda.add(story.stall_span_s[0], live.pause_node, node)
        live.agenda.add(story.stall_span_s[1], live.resume_node, node)
    elif fault in (Fault.KILL, Fault.ZONE, Fault.PAUSE):
        do, undo = (
            (live.kill_node, live.restart_node)
            if fault != Fault.PAUSE
            else (live.pause_node, live.resume_node)
        )
        live.agenda.add(story.at_s(first) + PEAK_S, do, node)
        live.agenda.add(story.at_s(end) + PEAK_S, undo, node)


def zones_of(nodes: int) -> Sequence[str]:
    if nodes % len(ZONES):
        raise InputError(f"three equal zones need a multiple of three nodes, not {nodes}")
    return ZONES * (nodes // len(ZONES))


def _struck(live: MeasuredCity, fault: Fault) -> Sequence[str]:
    """The nodes that the fault befalls."""
    first, zones = live.cells[0].replicas[0], live.site.newest.pool.zones
    if fault == Fault.ZONE:
        return [node for node in live.nodes if zones[node] == zones[first]]
    return live.nodes if fault == Fault.STALL else [first]


def run(
    trial: Trial, folder: Path, say: Callable[[str], None] = lambda _: None, tapes: Path | None = None
) -> Result:
    """`folder` is new or empty, and is left holding the site, its logs and the clients' records.

    Runs that are given the same folder of `tapes` record a city's reports only once.
    """
    storm = trial.storm or trial.fault == Fault.RECONNECT
    if storm or trial.flap:  # Only light gateways can be told to do those.
        trial = replace(trial, light=True)
    prepare(
        folder,
        trial.gateways,
        trial.minutes,
        trial.seed,
        nodes=trial.nodes,
        timing=Timing(trial.window_s),
        history=trial.history,
        lead_in_s=min(harness.LEAD_IN_S, 8 + trial.window_s * 1.2)
        + min(trial.gateways // 1000 * CONNECT_S, CONNECT_S_MAX),
        loss=trial.loss,
        stall=trial.fault == Fault.STALL,
        cell_sensors=trial.cell_sensors,
        reconnect=storm,
        zones=zones_of(trial.nodes) if trial.fault == Fault.ZONE else (),
        sensors_per_gateway=trial.sensors_per_gateway,
        light=trial.light,
        flap=trial.flap,
        aged=trial.aged,
        https=trial.transport == Transport.HTTPS,
    )
    if tapes:
        tapes.mkdir(parents=True, exist_ok=True)
        (folder / tape.FOLDER).symlink_to(tapes.resolve())
    cores = usable_cores()
    if trial.light and trial.gateways > light.GATEWAYS_PER_CORE * max(
        1, len(cores) - trial.nodes * trial.cores
    ):
        say("Recording the gateways' reports.")
        tape.record(folder, sorted(Site.open(folder).plans[0].city.gateway_ids), len(cores))
    with MeasuredCity(folder) as live:
        story = live.story
        node_cores, load_cores = share_cores(live.nodes, trial.cores, cores)
        say(f"Warming up. Measuring starts in {story.start_s - time.time():.0f} s.")
        if not trial.light:
            live.reserve_ports(live.gateways)
        warmed = live.warm(live.nodes)
        (live.start_light if trial.light else live.start_field)(live.gateways, cores=load_cores)
        live.start_nodes(live.nodes, node_cores)
        live.start_clients(trial.reads, load_cores)
        live.wait_ready(live.nodes)
        live.write_listing()
        for node in _struck(live, trial.fault):
            plan_fault(live, trial.fault, node)
        say(f"Running for {story.end_s - time.time():.0f} s.")
        with Costs(live, live.nodes) as costs:
            live.play()
        ended = live.unasked_endings()
        say("Checking every answer.")
        gateway = costs.gateways()
        live.kill_gateways(live.gateways)
        live.score()
        outcome = gather([Records.load(live.records)], story)
        outcome.broken.extend(f"no process ends by itself: {ending}" for ending in ended)
        return Result(
            trial,
            sum(cell.sensors for cell in live.cells),
            len(live.cells),
            bool(load_cores),
            min(warmed.values(), default=0),
            outcome,
            costs.central(),
            gateway,
            gather_fed(live.records),
            gather_stored(live.records, story),
        )
