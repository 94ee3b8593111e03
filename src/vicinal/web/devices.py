"""The map's lists of silent, weak and drifting devices.

A node works them out only when a reader asks, in a child process that reads as any client does.
"""

import asyncio
import logging
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any
from weakref import WeakKeyDictionary

import pyarrow as pa
import pyarrow.compute as pc
from aiohttp import web

from vicinal.api.http.routing import Param, Route, json_response
from vicinal.api.node import ReadNode
from vicinal.core.errors import InputError
from vicinal.core.timing import HOUR_S
from vicinal.results.capture import CAPTURE_MIN
from vicinal.results.silence import has_silent_gateway, is_silent

CHILD = "vicinal.quality.for_map"
SENSORS_MAX = 200_000
ROWS_MAX = 200
SILENT_S = 4 * HOUR_S
"""From the start of the last hour heard, so that at least three have been silent."""
FRESH_S, RETRY_S, REST = 600, 30, 20
"""The least time until the next check, after one that succeeded or failed; and that in times its length."""
LIMIT_S = HOUR_S

log = logging.getLogger(__name__)


class Check:
    """One node's newest table. A later check that fails leaves it in place."""

    def __init__(self) -> None:
        self.table: pa.Table | None = None
        self.made_s, self.is_running, self.has_failed, self._due_s = 0.0, False, False, 0.0

    def refresh(self, node: ReadNode) -> None:
        if not self.is_running and time.monotonic() >= self._due_s:
            self.is_running = True
            node.background.attempt(self._run(node.site.path, node.access.now_s()))

    async def _run(self, site_path: Path, now_s: float) -> None:
        began_s, table = time.monotonic(), None
        try:
            self.table = table = await _table_of(site_path)
            self.made_s = now_s
        except OSError as error:
            log.warning("cannot check the devices for the map: %r", error)
        finally:
            self.is_running, self.has_failed, ended_s = False, table is None, time.monotonic()
            self._due_s = ended_s + max(RETRY_S if self.has_failed else FRESH_S, REST * (ended_s - began_s))


async def _table_of(site_path: Path) -> pa.Table:
    pipe = asyncio.subprocess.PIPE
    child = await asyncio.create_subprocess_exec(
        sys.executable,
        "-P",
        "-m",
        CHILD,
        site_path,
        stdin=asyncio.subprocess.DEVNULL,
        stdout=pipe,
        stderr=pipe,
    )
    try:
        output, told = await asyncio.wait_for(child.communicate(), LIMIT_S)
    finally:
        with suppress(ProcessLookupError):
            child.kill()
    if child.returncode:
        raise ChildProcessError(told.decode(errors="replace")[-500:].strip() or child.returncode)
    return pa.ipc.open_stream(output).read_all()


_checks = WeakKeyDictionary[ReadNode, Check]()


async def devices(node: ReadNode, request: web.Request) -> web.StreamResponse:
    if sum(cell.sensors for cell in node.due().cells) > SENSORS_MAX:
        raise InputError(f"the map checks up to {SENSORS_MAX:,} sensors; run `vicinal devices` for this site")
    check, query = _checks.setdefault(node, Check()), request.query
    check.refresh(node)
    found = None
    if check.table is not None:
        with node.limits.renders:
            given = check.table, check.made_s, query.get("kind", ""), query.get("id")
            found = await asyncio.to_thread(_lists, *given)
    return json_response({"running": check.is_running, "failed": check.has_failed, "found": found})


def _lists(table: pa.Table, made_s: float, kind: str, chosen: str | None) -> dict[str, Any]:
    """One kind's. Each list begins with those that most need a visit, or that fell silent last."""
    table = table.filter(pc.field("kind") == kind)
    for name in "last_heard", "gateway_last_heard":
        table = table.set_column(table.schema.get_field_index(name), name, table[name].cast(pa.int64()))
    silent, cut_off = is_silent(made_s - SILENT_S), has_silent_gateway(made_s - SILENT_S)
    unheard = pc.field("last_heard").is_null()
    size = pc.coalesce(pc.abs(pc.ln(table["ratio"])), pc.abs(table["difference"]))
    lists = {
        "silent": table.filter(silent & ~unheard & ~cut_off).sort_by([("last_heard", "descending")]),
        "unheard": table.filter(unheard & ~cut_off),
        "cut_off": table.filter(cut_off).sort_by("gateway_id"),
        "weak": table.filter(~silent & (pc.field("capture") < CAPTURE_MIN)).sort_by("capture"),
        "drifting": table.take(pc.array_sort_indices(size, "descending")).filter(pc.field("drifting")),
    }
    return {
        "made_s": made_s,
        "sensors": len(table),
        "untold": table["drifting"].null_count,
        "lists": {
            name: {"count": len(rows), "rows": rows[:ROWS_MAX].to_pylist()} for name, rows in lists.items()
        },
        "chosen": table.filter(pc.field("sensor_id") == pa.scalar(chosen, pa.string())).to_pylist(),
    }


ROUTES = [
    Route(
        "/map/devices",
        devices,
        "For the map only: silent, weak and drifting sensors. Asking starts a check, if none is recent",
        (Param("kind", "Whose sensors to list"), Param("id", "A sensor to give the row of")),
    )
]
