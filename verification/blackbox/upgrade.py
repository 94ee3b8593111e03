"""Upgrades a site that an earlier release made and ran, under load, by the changelog's steps.

python -m verification.blackbox.upgrade 0.1.0 FOLDER

It takes about ten minutes, and exits 1 if a step fails, or a promise is broken or was never checked.
"""

import os
import subprocess
import time
from pathlib import Path

import typer

from verification.blackbox.checks import check
from verification.blackbox.city import SENSORS, City, window_at
from verification.blackbox.deployment import CURRENT, Release, until
from verification.blackbox.trial import PATHS, Trial
from vicinal.live.signals import interrupt_on_termination

ROOT = Path(__file__).parents[2]
COMMITS = {"0.1.0": "08ca50a", "0.2.0": "f1a5c4b", "0.3.3": "c7dd648"}
NODES = CELLS = 4
"""More than three, and several, so that every step applies."""


def install(commit: str, releases: Path) -> Release:
    checkout = releases.absolute() / commit
    if not checkout.exists():
        subprocess.run(["git", "clone", "--quiet", ROOT, checkout], check=True)
        subprocess.run(["git", "-C", checkout, "checkout", "--quiet", commit], check=True)
        subprocess.run(["make", "-C", checkout, "install"], check=True)
    return Release([str(checkout / ".venv" / "bin" / "vicinal")], os.environ | {"PYTHONPATH": ""})


class Upgrade:
    def __init__(self, trial: Trial, version: str) -> None:
        self._trial = trial
        self._version = version
        self._deployment = trial.deployment
        self._old = trial.deployment.release
        self._say = trial.record.say
        real = [each for each in range(trial.city.gateways) if each % 4 != 1]
        self._real = real
        self._held, self._upgraded = real[len(real) // 2 :][:2]
        """Two gateways that keep a backlog through the upgrade. The second is upgraded before it delivers."""

    def run(self, port: int) -> None:
        deployment = self._deployment
        self._run_old_release(port)
        until("status has no complaint about clocks or rules", self._has_no_complaint)
        backed_up = self._back_up()
        self._replace_release()
        if self._version == "0.1.0":
            self._steps_of_0_2_0()
        if self._version == "0.2.0":
            self._say(deployment.run("apply", deployment.site, "--recut"))
        if self._version != "0.3.3":
            self._say(deployment.run("apply", deployment.site))
        self._say(deployment.run("upgrade", deployment.site, "--finish"))
        time.sleep(60)
        self._deliver_backlogs()
        self._restore_one()
        self._trial.finish()
        until("the site is healthy", deployment.healthy)
        self._restore_all(backed_up)

    def _run_old_release(self, port: int) -> None:
        deployment = self._deployment
        self._trial.init(NODES, port, "--cell-sensors", self._trial.city.gateways * SENSORS // CELLS)
        settings = deployment.site / "site.toml"
        text = settings.read_text().replace("reader_tls = false", "reader_tls = true")
        settings.write_text(text.replace("public_reads = true", "public_reads = false"))
        deployment.read_settings()
        deployment.make_bundles()
        self._trial.start(self._real, PATHS)
        time.sleep(90)
        for gateway in self._held, self._upgraded:
            deployment.run(*deployment.command_of(f"g{gateway}"), "--hold")
        time.sleep(60)

    def _has_no_complaint(self) -> bool:
        status = self._deployment.run("status", self._deployment.site, check=False)
        return "clock" not in status and "rule" not in status

    def _backup_of(self, node: str) -> Path:
        return self._deployment.folder / "backups" / node

    def _back_up(self) -> range:
        self._say("Taking backups")
        windows = range(self._trial.first, window_at(time.time()) - 2)
        self._trial.clients.read_everything(windows, "backed up")
        for node in self._deployment.nodes:
            self._deployment.back_up(node, self._backup_of(node))
        return windows

    def _replace_release(self) -> None:
        self._say("Stopping all nodes, and starting them on this release")
        deployment = self._deployment
        with self._trial.without_majority():
            deployment.stop(*deployment.nodes)
            deployment.release = CURRENT
            if self._version == "0.1.0":
                for folder in deployment.site, *map(deployment.bundle, deployment.nodes):
                    rules = folder / "alerts.toml"
                    rules.write_text(f"default_rules = false\n{rules.read_text()}")
            time.sleep(20)
            deployment.start(*deployment.nodes)
        deployment.await_ready(*deployment.nodes)

    def _steps_of_0_2_0(self) -> None:
        deployment = self._deployment
        until("the site is healthy", deployment.healthy)
        self._say(deployment.run("apply", deployment.site, "--recut"))
        for node in deployment.nodes:
            deployment.run("credentials", "rotate", deployment.site, "--node", node)
            deployment.renew_bundle(node)
        deployment.read_settings()
        for node in deployment.nodes:
            deployment.run("credentials", "revoke", deployment.site, "--node", node, "--old")

    def _deliver_backlogs(self) -> None:
        self._say("An old gateway and an upgraded one deliver reports from before the upgrade")
        deployment, name = self._deployment, f"g{self._upgraded}"
        deployment.run(*deployment.command_of(f"g{self._held}"), "--resume", release=self._old)
        since = time.time()
        deployment.stop(name)
        if self._version == "0.1.0":
            (deployment.bundle(name) / "inputs.toml").write_text("[udp]\nunauthenticated = true\n")
        deployment.start(name)
        time.sleep(10)
        self._trial.record.add("gateway down", gateway=self._upgraded, since=since)
        deployment.run(*deployment.command_of(name), "--resume")
        if self._version == "0.1.0":
            time.sleep(20)
            self._say(deployment.run("release", deployment.site, "--gateway", name))

    def _restore_one(self) -> None:
        self._say("Restoring n2 from the old release's backup")
        deployment = self._deployment
        until("n2 is safe to stop", lambda: deployment.get("n2", "/safe-to-stop")[0] == 200)
        deployment.kill("n2")
        deployment.restore("n2", self._backup_of("n2"))
        deployment.start("n2")
        deployment.await_ready("n2")

    def _restore_all(self, windows: range) -> None:
        self._say("Restoring all nodes from those backups, with no gateway to send anything again")
        deployment = self._deployment
        self._trial.clients.stop()
        deployment.close()
        for node in deployment.nodes:
            deployment.renew_bundle(node)
            deployment.restore(node, self._backup_of(node))
        self._trial.record.add("all restored")
        deployment.start(*deployment.nodes)
        until("all run", lambda: all(deployment.get(node, "/healthz")[0] == 200 for node in deployment.nodes))
        self._say(deployment.run("apply", deployment.site))
        deployment.await_ready(*deployment.nodes)
        self._trial.clients.read_everything(windows, "restored")


def main(
    version: str, folder: Path, releases: Path | None = None, gateways: int = 24, port: int = 8400
) -> None:
    """RELEASES keeps a checkout of each old release, under its commit. By default that is FOLDER."""
    interrupt_on_termination()
    if version not in COMMITS:
        raise typer.BadParameter(f"the version must be one of {', '.join(COMMITS)}")
    old = install(COMMITS[version], releases or folder)
    with Trial(folder.absolute() / version, City(gateways, districts=8), old) as trial:
        Upgrade(trial, version).run(port)
    raise typer.Exit(not check(trial.record.path))


if __name__ == "__main__":
    typer.run(main)
