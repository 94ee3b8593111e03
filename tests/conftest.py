"""Lets the tests run side by side."""

import os

import psutil
import pytest

CORES = len(os.sched_getaffinity(0)) if psutil.LINUX else psutil.cpu_count()
WORKERS_MAX = 8
"""It divides LINK_OFFSET, so a link port is in the same worker's share as its reader port."""

# As the `vicinal` command does, and before NumPy loads: idle BLAS threads spin on every core.
for variable in ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS"):
    os.environ.setdefault(variable, "1")


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    """One more than the cores that we may use, since the live tests mostly wait."""
    return min(CORES + 1, WORKERS_MAX)


@pytest.fixture(scope="session", autouse=True)
def own_ports():
    """A stopped node's ports look free, so each worker's sites choose from a share of their own."""
    from vicinal.site import port_allocation

    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(port_allocation, "PORTS", port_allocation.PORTS[worker % WORKERS_MAX :: WORKERS_MAX])
        yield


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Tests that run in real time go first, so that no worker is left with one at the end."""
    items.sort(key=lambda item: not item.get_closest_marker("live"))
    for item in items:
        if CORES < WORKERS_MAX and item.get_closest_marker("loaded"):
            item.add_marker(pytest.mark.xdist_group("loaded"))
