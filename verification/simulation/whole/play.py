"""SEED FOLDER MUTANT [FAULT...]: turns this interpreter into the simulated system, and runs one schedule."""

import faulthandler
import os
import resource
import signal
import sys
from pathlib import Path

from verification.simulation.whole import releases
from verification.simulation.whole.shape import Shape
from verification.simulation.whole.system.install import install
from verification.simulation.whole.system.kernel import Kernel, Machine, Process
from verification.simulation.whole.system.network import Network

EPOCH_S = 1_700_000_000
CPU_S_MAX = 500
"""Then the run is killed, and fails. A node that works without end would never be late here."""


def main(seed, folder, mutant, *kinds):
    resource.setrlimit(resource.RLIMIT_CPU, (CPU_S_MAX, CPU_S_MAX + 1))
    faulthandler.register(signal.SIGXCPU)
    shape, leave = Shape.of(seed), os._exit
    old_package = releases.add_level_before(folder / "before") if shape.old_release else ""
    kernel = Kernel(seed, EPOCH_S)
    network = Network(kernel)
    tester = kernel.process = Process(kernel, Machine("tester", EPOCH_S), "tester", sys.stdout)
    install(kernel, network, folder / "site")
    for package in filter(None, ("vicinal", old_package)):
        releases.adapt(package, kernel)

    def test():
        from verification.simulation.whole import mutants, schedule

        for patch in mutants.MUTANTS[mutant].patches() if mutant else ():
            patch.start()
        schedule.run(seed, kinds, folder, kernel, network, old_package)

    tester.start(test)
    kernel.run(tester)
    leave(tester.returncode)  # Python's own exit would finalize the dead processes.


if __name__ == "__main__":
    main(int(sys.argv[1]), Path(sys.argv[2]), *sys.argv[3:])
