"""Gives each worker ports of its own, since those of a node that is not running look free to the others.

Run as a program, it is the `vicinal` command, for the tests whose sites are made by another process.
"""

import itertools
import os
import sys

import pytest

from vicinal.cli.main import main
from vicinal.site.provisioning import port_allocation

SHARES = 20
"""It divides LINK_OFFSET, so a link port is in the same share as its reader port."""
WORKER = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
SHARE = port_allocation.PORTS[WORKER % SHARES :: SHARES]
VICINAL = [sys.executable, "-P", __file__]
TURNS = itertools.cycle(port_allocation._from_random_start(SHARE))
"""Ports are given in turn, so that a test does not get one twice either."""


def keep_to_share(patch):
    def in_turn(ports):
        return (port for port in itertools.islice(TURNS, len(SHARE)) if port in ports)

    patch.setattr(port_allocation, "PORTS", SHARE)
    patch.setattr(port_allocation, "_from_random_start", in_turn)


if __name__ == "__main__":
    keep_to_share(pytest.MonkeyPatch())
    main()
