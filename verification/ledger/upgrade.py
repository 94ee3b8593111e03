"""Upgrades a site node by node under load, with an archive, edits, and old and new gateways mixed.

Then backups from before and after are restored with the gateways stopped, so that only those and the archive
can bring results back. It exits 1 unless every promise was checked and held.
"""

import argparse
import sys
import time
from pathlib import Path

from verification.blackbox.deployment import HOST, Release
from verification.ledger.editor import EDITS, RECUTS
from verification.ledger.judge import judge
from verification.ledger.site import HUB_PORTS, NODES, enter_namespaces, installed
from verification.ledger.town import GATEWAYS, devices, pole_sensors, window_of
from verification.ledger.trial import Trial


def install(trial: Trial, release: Release, names: list[str]) -> None:
    site = trial.site
    for name in names:
        if name in NODES:
            site.await_safe(name)
        with trial.faults.noted("nodes" if name in NODES else "gateways", "install", [name]):
            site.stop(name)
            site.releases[name] = release
            site.start(name)
            if name in NODES:
                site.await_safe(name)
        time.sleep(8 if name in NODES else 1)


def roll(trial: Trial, old: Release, new: Release) -> None:
    site = trial.site
    site.releases, site.release = dict.fromkeys([*NODES, *GATEWAYS], old), new
    site.run("upgrade", site.site)
    install(trial, new, ["n1", *GATEWAYS[:4], "n2"])
    install(trial, old, ["n1", GATEWAYS[0]])
    install(trial, new, ["n3", "n1"])
    site.insist("upgrade", site.site, "--finish")
    install(trial, new, GATEWAYS[4::2])


def add_hubs(trial: Trial) -> None:
    site = trial.site
    site.insist("apply", site.site, *(f"--add-hub={HOST}:{port}" for port in HUB_PORTS.values()))
    site.start_hubs()
    trial.editor.apply(trial.senders.sensors | devices(100), "add devices", "--in-seconds", 15)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="an installed checkout of the release before")
    parser.add_argument("checkout", type=Path, help="an installed checkout of the new release")
    parser.add_argument("folder", type=Path, help="a new folder for the site, the logs and the record")
    parser.add_argument("--seed", type=int, default=0)
    given = parser.parse_args()
    enter_namespaces()
    old, new = installed(given.old), installed(given.checkout)
    with Trial(given.folder, old, pole_sensors(), given.seed) as trial:
        trial.start("--cell-sensors", 60)
        for step in ("calibrate", "add", "recut", "retire"):
            trial.editor.edit(step)
            time.sleep(12)
        before, before_stop = trial.back_up("before"), window_of(time.time())
        trial.beside(trial.editor.run, trial.calm, EDITS)
        trial.beside(trial.faults.run_lane, "datagrams", trial.calm)
        roll(trial, old, new)
        trial.calm_down()
        add_hubs(trial)
        trial.beside(trial.editor.run, trial.calm, [*EDITS, *RECUTS])
        for lane in ("nodes", "gateways", "datagrams"):
            trial.beside(trial.faults.run_lane, lane, trial.calm)
        time.sleep(80)
        trial.calm_down()
        with trial.faults.noted("nodes", "restore an old backup", ["n2"]):
            trial.site.kill("n2")
            trial.site.restore("n2", before / "n2")
            trial.site.start("n2")
            trial.site.await_safe(*NODES)
        trial.audit("after the upgrade")
        after, after_stop = trial.back_up("after"), window_of(time.time())
        trial.record.add("silence")
        trial.senders.is_ended = True
        trial.site.stop(*GATEWAYS, *HUB_PORTS)
        for backups, stop in ((after, after_stop), (before, before_stop)):
            trial.restore_all(backups)
            time.sleep(20)
            trial.record.add("restored", name=backups.name)
            trial.read_all(stop)
            trial.record.add("compared")
    sys.exit(judge(trial.record.path))


if __name__ == "__main__":
    main()
