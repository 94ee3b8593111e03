"""SCHEDULE FOLDER: turns this interpreter into the simulated system, and runs one schedule."""

import faulthandler
import os
import resource
import signal
import sys
from pathlib import Path

import msgspec

from verification.simulation.whole import releases
from verification.simulation.whole.outcome import Schedule
from verification.simulation.whole.system.install import install
from verification.simulation.whole.system.kernel import Kernel, Machine, Process
from verification.simulation.whole.system.network import Network

EPOCH_S = 1_700_000_000
CPU_S_MAX = 500
"""Then the run is killed, and fails. A node that works without end would never be late here."""


def main(asked, folder):
    resource.setrlimit(resource.RLIMIT_CPU, (CPU_S_MAX, CPU_S_MAX + 1))
    faulthandler.register(signal.SIGXCPU)
    shape, mutant, leave = asked.shape, asked.mutant, os._exit
    old_package = releases.add_level_before(folder / "before", shape.old_level) if shape.old_release else ""
    kernel = Kernel(asked.seed, EPOCH_S)
    network = Network(kernel)
    tester = kernel.process = Process(kernel, Machine("tester", EPOCH_S), "tester", sys.stdout)
    install(kernel, network, folder / "site")
    for package in filter(None, ("vicinal", old_package)):
        releases.adapt(package, kernel)

    def test():
        from verification.simulation.whole import mutants, schedule

        for patch in mutants.MUTANTS[mutant].patches() if mutant else ():
            patch.start()
        schedule.run(asked, folder, kernel, network, old_package)

    tester.start(test)
    kernel.run(tester)
    leave(tester.returncode)  # Python's own exit would finalize the dead processes.


if __name__ == "__main__":
    main(msgspec.json.decode(sys.argv[1], type=Schedule), Path(sys.argv[2]))
