"""Lets the tests run side by side."""

import fcntl
import os
import signal
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psutil
import pytest
from hypothesis import settings

from tests.failures import FailureLog
from tests.isolation import enter_own_network

CORES = len(os.sched_getaffinity(0)) if psutil.LINUX else psutil.cpu_count()
FEW_CORES = 8
WORKERS_MAX = 20
"""No more than the shares in `ports.py`."""
COMPUTING = [Path(__file__).with_name(name) for name in ("estimator", "replay")]
"""Their tests wait for nothing but a core."""
WAITING = [Path(__file__).parent / "gateway" / f"test_{name}.py" for name in ("service", "inputs")]
"""They run a gateway on the real clock with windows of a second, so they are scheduled as live tests are."""
SLOW = Path(__file__).with_name("slow.txt")
LIVE_LOCK, CORES_LOCK, QUEUE_LOCK = Path(__file__), Path(__file__).parent, COMPUTING[0]
"""Any three paths serve. The last keeps other tests from passing one that waits for the cores."""

# As the `vicinal` command does, and before NumPy loads: idle BLAS threads spin on every core.
for variable in ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS"):
    os.environ.setdefault(variable, "1")

# The same examples in every run, and no limit on their time. `--hypothesis-profile default` draws new ones.
settings.load_profile("ci")


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    """One more than the cores that we may use, since live tests mostly wait. Of many cores, five in eight."""
    return min(CORES + 1, max(FEW_CORES, CORES * 5 // 8), WORKERS_MAX)


def pytest_sessionstart(session):
    config = session.config
    if hasattr(config, "workerinput"):
        enter_own_network()
    elif terminal := config.pluginmanager.get_plugin("terminalreporter"):
        config.pluginmanager.register(FailureLog(config.rootpath / "build" / "failures", terminal))


@pytest.fixture(scope="session", autouse=True)
def own_ports():
    from tests.ports import keep_to_share

    with pytest.MonkeyPatch.context() as patch:
        keep_to_share(patch)
        yield


def in_real_time(item):
    return item.path in WAITING or bool(item.get_closest_marker("live"))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Tests that run in real time or for minutes go first, so that no worker is left with one at the end."""
    items.sort(key=lambda item: not in_real_time(item))
    if CORES >= FEW_CORES:  # On fewer, a worker that begins to compute lowers its priority for good.
        items.sort(key=lambda item: not item.get_closest_marker("longest"))
    slow = set(SLOW.read_text(encoding="utf-8").splitlines())
    for item in items:
        if item.nodeid.partition("[")[0] in slow or item.get_closest_marker("loaded"):
            item.add_marker(pytest.mark.slow)
        if CORES < FEW_CORES and item.get_closest_marker("loaded"):
            item.add_marker(pytest.mark.xdist_group("loaded"))


@contextmanager
def locked(path, exclusive):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX if exclusive else fcntl.LOCK_SH)
        yield
    finally:
        os.close(descriptor)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    """With under four cores, no live test runs beside a `loaded` one, and none at all beside an `alone` one.

    Priorities are not enough: Linux shares the cores among sessions first, and each live city has its own.
    The wait is outside the test's timeout.
    """
    with ExitStack() as locks:
        if CORES < 4:
            if in_real_time(item):
                locks.enter_context(locked(LIVE_LOCK, item.get_closest_marker("loaded")))
            with locked(QUEUE_LOCK, exclusive=True):
                locks.enter_context(locked(CORES_LOCK, item.get_closest_marker("alone")))
        return (yield)


def pytest_runtest_setup(item):
    """On a small machine, a worker that has run out of live tests gives way to those that have not.

    A node lowers the priority of its own children, so tests that only compute would starve them.
    """
    if CORES < FEW_CORES and not (in_real_time(item) or item.get_closest_marker("xdist_group")):
        os.nice(19)


@pytest.hookimpl(optionalhook=True)
def pytest_timeout_set_timer(item, settings):
    """A test that only computes is limited in processor time, so that busy cores cannot make it fail."""
    if item.path.parent not in COMPUTING:
        return None
    signal.signal(signal.SIGPROF, lambda *_: pytest.fail(f"over {settings.timeout} s of processor time"))
    signal.setitimer(signal.ITIMER_PROF, settings.timeout)
    item.cancel_timeout = lambda: signal.setitimer(signal.ITIMER_PROF, 0)
    return True
