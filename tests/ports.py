"""Gives each worker ports of its own, since those of a node that is not running look free to the others.

Run as a program, it is the `vicinal` command, for the tests whose sites are made by another process.
"""

import itertools
import os
import socket
import sys
from contextlib import suppress

import pytest

from vicinal.cli.main import main
from vicinal.site.provisioning import port_allocation

SHARES = 20
"""It divides LINK_OFFSET, so a link port is in the same share as its reader port."""
CLAIM = socket.socket(socket.AF_UNIX)
INHERITED = "VICINAL_TEST_SHARE"


def claim_share(claim):
    """Its number. It is held until `claim` closes, so that two runs of the tests on one machine differ.

    Where all are held, or there are no abstract sockets, it goes by the worker's number.
    """
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw")) % SHARES
    for number in [*range(worker, SHARES), *range(worker)]:
        with suppress(OSError):
            claim.bind(f"\0vicinal-test-ports-{number}")
            return number
    return worker


NUMBER = int(os.environ.get(INHERITED, 0)) if __name__ == "__main__" else claim_share(CLAIM)
SHARE = port_allocation.PORTS[NUMBER::SHARES]
VICINAL = [sys.executable, "-P", __file__]
TURNS = itertools.cycle(port_allocation._from_random_start(SHARE))
"""Ports are given in turn, so that a test does not get one twice either."""


def free_ports(count):
    """From this worker's share, free for both TCP and UDP. Use it for any port that is bound only later."""
    kinds = socket.SOCK_STREAM, socket.SOCK_DGRAM
    turns = itertools.islice(TURNS, len(SHARE))
    free = (port for port in turns if all(port_allocation._is_free("0.0.0.0", port, kind) for kind in kinds))
    return list(itertools.islice(free, count))


def keep_to_share(patch):
    def in_turn(ports):
        return (port for port in itertools.islice(TURNS, len(SHARE)) if port in ports)

    def link_ports(port, any_share=port_allocation._link_ports):
        return (each for each in any_share(port) if port not in SHARE or each in SHARE)

    patch.setenv(INHERITED, str(NUMBER))
    patch.setattr(port_allocation, "_link_ports", link_ports)
    patch.setattr(port_allocation, "PORTS", SHARE)
    patch.setattr(port_allocation, "_from_random_start", in_turn)


if __name__ == "__main__":
    keep_to_share(pytest.MonkeyPatch())
    main()
