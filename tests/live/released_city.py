"""Run by release 0.1.0, whose modules these are: makes a site in FOLDER, and plays its city under load.

The arguments after the webhook are the ports that it may take.
It prints the story's start. Each line that it then reads names nodes to stop, and it answers when they have.
"""

import signal
import sys
import time
from pathlib import Path

from vicinal.chaos import city
from vicinal.chaos.rig import Field
from vicinal.core.timing import Timing
from vicinal.site import ports

folder, webhook, offered = Path(sys.argv[1]), sys.argv[2], map(int, sys.argv[3:])
ports._from_random_start = lambda _: offered
city.prepare(folder, gateways=16, minutes=1.2, seed=3, timing=Timing(3), history=40)
rules = folder / "alerts.toml"
rules.write_text(f'webhooks = ["{webhook}"]\n{rules.read_text()}')
with Field(folder) as field:
    field.start_sensors(field.gateways)
    field.warm(field.nodes)
    field.start_nodes(field.nodes)
    print(field.story.start_s, flush=True)
    field.kill_dark()
    for nodes in map(str.split, sys.stdin):
        field.keeper.signal(nodes, signal.SIGTERM)
        while field.pids().nodes.keys() & nodes:
            time.sleep(0.05)
        print("stopped", flush=True)
    field.finish(linger_s=10)
