"""Runs a whole site on this machine, and says what happens to its processes."""

import signal
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from vicinal.core.errors import InputError, Unavailable
from vicinal.core.sensors.groups import pole_gateways
from vicinal.live.deployment import Deployment, in_groups
from vicinal.site import paths
from vicinal.site.input_secrets import make_secrets
from vicinal.site.site import Site

GATEWAY_PROCESS_BYTES = 7e6


def run(path: Path, gateways_per_process: int, say: Callable[[str], None]) -> None:
    """Returns only by an exception, such as `KeyboardInterrupt`."""
    site = Site.open(path)
    nodes = [node.name for node in site.settings.nodes]
    gateways, hubs = pole_gateways(site.newest.sensors.gateway_ids), site.settings.hubs
    groups = in_groups(gateways, gateways_per_process)
    needed, free = len(groups) * GATEWAY_PROCESS_BYTES, psutil.virtual_memory().available
    if needed > free:
        raise InputError(
            f"{len(groups):,} gateway processes need about {needed / 1e9:.1f} GB, "
            f"and {free / 1e9:.1f} GB is free; raise --gateways-per-process"
        )
    with Deployment(site) as deployment:
        for node in nodes:
            deployment.start_node(node)
        if hubs:
            make_secrets(path, paths.HUBS)
        for hub in hubs:
            deployment.start_hub(hub.name)
        deployment.start_gateways(groups)
        deployment.write_listing()
        started = f"{len(nodes)} central nodes" + (f", {len(hubs)} hubs" if hubs else "")
        say(f"Started {started} and {len(gateways):,} gateways. Ctrl-C ends them.")
        say(f"Processes: {deployment.listing}\nLogs: {deployment.logs}")
        waiting, ended = dict(zip(nodes, site.reader_urls(), strict=True)), set[str]()
        while True:
            job_states = deployment.supervisor.job_states()
            if newly := job_states.exits.keys() - ended:
                ended |= newly
                deployment.write_listing()
                for name in sorted(newly):
                    say(f"{name} {_ending(deployment, name, job_states.exits[name])}")
            if len(waiting) == len(nodes) and ended >= set(nodes):
                raise Unavailable(f"no central node could start; see {deployment.logs}")
            for node in [node for node in waiting if node not in ended and deployment.is_ready(node)]:
                say(f"{node} is ready: {waiting.pop(node)}")
            time.sleep(0.25)


def _ending(deployment: Deployment, name: str, code: int) -> str:
    if code < 0:
        return f"was ended by a signal ({signal.strsignal(-code)}), and stays down."
    return f"failed, and stays down: {deployment.last_words(name)}" if code else "stopped, and stays down."
