"""Readies a release for the simulated system, and brings in that of an earlier level beside it."""

import importlib
import re
import sys
from contextlib import suppress

from benchmarks.recovery.level_before import unpack_level_before

BEFORE = "vicinal_before"
CORES = 2


def adapt(package, kernel):
    """Replaces what it does not get from the standard library. Call it before importing its modules."""
    process = importlib.import_module(f"{package}.core.process")
    process.boot_id = lambda: f"{kernel.process.machine.booted_s:.3f}"
    process.kernel_clock = lambda: process.KernelClock(synchronised=True)
    process.core_count = lambda: CORES
    with suppress(ImportError):  # The C extension would call the real kernel. Old releases have no datagrams.
        importlib.import_module(f"{package}.node.ingest.udp").UdpPort.batches = False
    cell = importlib.import_module(f"{package}.node.cell")
    config = cell.ReplicaConfig  # A module's global names the process, and here all share the module.
    cell.ReplicaConfig = lambda *given, **named: config(*given, **named | {"process": kernel.process.image})


def add_level_before(folder, level):
    """Returns the name that its package has here, or nothing if Git lacks it."""
    if not unpack_level_before(folder, level):
        return ""
    for path in (folder / "src/vicinal").rename(folder / "src" / BEFORE).rglob("*.py"):
        source = re.sub(rb"(?m)^( *(?:from|import) )vicinal\b", rb"\1" + BEFORE.encode(), path.read_bytes())
        path.write_bytes(source)
    sys.path.append(str(folder / "src"))
    return BEFORE
