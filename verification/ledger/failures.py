"""Fails nodes, hubs, gateways and datagrams under load, beside edits, recuts and retractions.

The run ends with the loss and restore of all nodes. It exits 1 unless every promise was checked and held.
"""

import argparse
import sys
import time
from pathlib import Path

from verification.blackbox.deployment import HOST
from verification.ledger.editor import EDITS, RECUTS
from verification.ledger.faults import LANES
from verification.ledger.judge import judge
from verification.ledger.site import HUB_PORTS, enter_namespaces, installed
from verification.ledger.town import devices, pole_sensors
from verification.ledger.trial import Trial


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path, help="one that has been installed with `make install`")
    parser.add_argument("folder", type=Path, help="a new folder for the site, the logs and the record")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--minutes", type=float, default=7)
    parser.add_argument("--devices", type=int, default=400)
    parser.add_argument("--lanes", nargs="*", choices=LANES, default=list(LANES))
    parser.add_argument("--steps", nargs="+", default=[*EDITS, *RECUTS, "retract"], help="the operator's")
    given = parser.parse_args()
    enter_namespaces()
    sensors = pole_sensors() | devices(given.devices)
    with Trial(given.folder, installed(given.checkout), sensors, given.seed) as trial:
        hubs = ",".join(f"{HOST}:{port}" for port in HUB_PORTS.values())
        trial.start("--hubs", hubs, "--cell-sensors", int(0.6 * len(sensors)))
        for lane in given.lanes:
            trial.beside(trial.faults.run_lane, lane, trial.calm)
        trial.beside(trial.editor.run, trial.calm, given.steps)
        time.sleep(60 * given.minutes)
        trial.calm_down()
        trial.audit("after the faults")
        backups = trial.back_up("late")
        trial.editor.edit("add")
        time.sleep(20)
        trial.restore_all(backups)
        trial.audit("after the loss of all nodes")
    sys.exit(judge(trial.record.path))


if __name__ == "__main__":
    main()
