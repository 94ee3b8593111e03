"""The cluster of `vicinal chaos`, with each of its jobs on a simulated machine of its own."""

import asyncio
import pkgutil
import signal
import time
from functools import partial
from pathlib import Path

from verification.simulation.whole.system.disk import Disk
from verification.simulation.whole.system.kernel import Machine, Process
from vicinal.live.supervisor import Job, JobStates
from vicinal.testing.chaos import fault_shim, gateways
from vicinal.testing.chaos.cluster import FEW, MOST, Cluster
from vicinal.testing.chaos.history import ACKNOWLEDGED, POSTED
from vicinal.testing.chaos.network import CUT
from vicinal.testing.readers import http

POWER_CUT_SHARE = 0.6
"""Of the kills of a node or a gateway."""
PROBE_S = 2.0


class Supervisor:
    """As `vicinal.live.supervisor`."""

    def __init__(self, kernel, machine_for, on_kill):
        self._kernel, self._machine_for, self._on_kill = kernel, machine_for, on_kill
        self.leaders = {}

    def start(self, jobs):
        for job in jobs:
            if job.name not in self.job_states().pids:
                log = Path(job.log).open("a", buffering=1)  # noqa: SIM115
                process = Process(self._kernel, self._machine_for(job.name), job.name, log)
                process.start(partial(pkgutil.resolve_name(job.function), *job.arguments))
                self.leaders[job.name] = process

    def signal(self, names, number):
        for name in filter(self.job_states().pids.__contains__, names):
            for process in self.leaders[name].family():
                process.send_signal(number)
            if number == signal.SIGKILL:
                self._on_kill(name)

    def job_states(self):
        exits = {name: each.returncode for name, each in self.leaders.items() if each.returncode is not None}
        for orphan in (each for name in exits for each in self.leaders[name].family()):
            orphan.kill()
        return JobStates({name: each.pid for name, each in self.leaders.items() if name not in exits}, exits)

    def close(self):
        for process in (each for leader in self.leaders.values() for each in leader.family()):
            process.kill()


class Links:
    """As `vicinal.testing.chaos.network`. It needs no proxies, since the network knows each sender."""

    def __init__(self, network):
        self._network = network

    def route(self, way, port):
        return port

    def impair(self, ways, condition=CUT):
        self._network.set_conditions(self._network.conditions | dict.fromkeys(ways, condition))

    def impair_only(self, ways):
        self._network.set_conditions(dict.fromkeys(ways, CUT))

    def heal(self, reset=False):
        self._network.set_conditions({}, reset)

    def close(self):
        pass


class SimulatedCluster(Cluster):
    def __init__(self, site_path, kernel, network, old_package=""):
        """The nodes begin on the release that is imported as `old_package`, if one is given."""
        self._kernel, self._network, self._old_package = kernel, network, old_package
        self._machines = {}
        self._rewritten = set()
        """The nodes whose folders have been written from outside since they last ran."""
        self.power_cuts = self.files_lost = 0
        super().__init__(site_path)
        self.outdated = set(self.nodes if old_package else ())
        # The gateways share this interpreter, and their machines have the clocks.
        gateways._note_posts({gateway: self.gateway_data(gateway) for gateway in self.gateways})
        gateways._note_posts = gateways._keep_own_addresses = fault_shim.shift_clock = lambda _: None

    def _new_supervisor(self):
        return Supervisor(self._kernel, self._boot, self._maybe_cut_power)

    def _new_network(self):
        return Links(self._network)

    def follow_site(self):
        super().follow_site()
        self.unproxied.clear()

    def start_node(self, node, cores=()):
        self.note_start(node)
        arguments = ("-m", "vicinal", "central", *self.node_options(node))
        self._start([Job(node, "vicinal.live.supervisor:run_python", arguments, str(self.log(node)))])

    def processes(self, node):
        return self.supervisor.leaders[node].family()

    def limit_files(self, node, size):
        self._machines[node].disk.full = size == 0

    def replace_disk(self, node, copy):
        super().replace_disk(node, copy)
        self._rewritten.add(node)

    def passes(self, node, probe):
        async def ask():
            try:
                async with asyncio.timeout(PROBE_S), http.open_session(self.site, 0) as session:
                    return (await session.get(http.node_urls(self.site)[node] + probe)).ok
            except http.FAILURES:
                return False

        return asyncio.run(ask())

    def _boot(self, job):
        if job not in self._machines:
            self._machines[job] = self._new_machine(job)
            self._rewritten.add(job)
        machine, package = self._machines[job], self._old_package if job in self.outdated else "vicinal"
        machine.installed = lambda module: module.replace("vicinal", package, 1)
        if machine.disk and job in self._rewritten:
            self._rewritten.remove(job)
            machine.disk.sync_all()
        self._network.power_on(machine)
        return machine

    def _new_machine(self, job):
        kernel = self._kernel
        machine = Machine(job, kernel.now_s - kernel.random.uniform(10, 1e6))
        if job in self.nodes:
            machine.party, dial = job, self.dials[job]
            machine.disk = Disk(kernel, self.node_data(job))
        elif gateway := next((name for name, host in self._hosts.items() if host == job), None):
            machine.party, dial = self.side[gateway], self.dials[FEW if gateway in self.few else MOST]
            machine.disk = Disk(kernel, self.gateway_data(gateway), (POSTED, ACKNOWLEDGED))
        else:
            return machine
        machine.clock_error_s = partial(dial.__getitem__, fault_shim.CLOCK_S)
        machine.disk.linger = partial(fault_shim.linger, dial)
        return machine

    def _maybe_cut_power(self, job):
        """In half of the cuts the machine is back at once, and so resets its peers' connections."""
        kernel, machine = self._kernel, self._machines[job]
        if machine.disk and kernel.random.random() < POWER_CUT_SHARE:
            lost = machine.disk.lose_unsynced()
            print(f"{time.time():.3f} {job} lost its power, and changes to {lost} files")
            self.power_cuts, self.files_lost = self.power_cuts + 1, self.files_lost + lost
            machine.booted_s, machine.powered = kernel.now_s, kernel.random.random() < 0.5
