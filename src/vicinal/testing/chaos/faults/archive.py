"""Faults of the archive's store, and kills in an eviction. They need a run that has a store.

Each reads an evicted span from every node before, during and after it. An answer must be the same as before,
or while the fault lasts, 503.
"""

import asyncio
import signal
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from pathlib import Path
from urllib.parse import quote

import msgspec

from vicinal.archive import manifest
from vicinal.core.errors import VicinalError
from vicinal.core.sensors.traits import mean_periods_s
from vicinal.core.settings.archive_settings import ArchiveSettings
from vicinal.core.timing import HOUR_S, SPAN
from vicinal.node.messages.worker import WARM_WINDOWS
from vicinal.site.settings import read_settings, write_settings
from vicinal.storage.files import CellFiles
from vicinal.storage.reader import BlockReader
from vicinal.storage.stubs import Held
from vicinal.testing.chaos import fault_shim
from vicinal.testing.chaos.cluster import Cluster
from vicinal.testing.chaos.faults.healing import present_replicas
from vicinal.testing.chaos.history import Fault
from vicinal.testing.chaos.nemesis import Nemesis
from vicinal.testing.minio import Minio
from vicinal.testing.readers.http import FAILURES, node_urls, open_session

HISTORY = SPAN + 2 * WARM_WINDOWS
"""Enough windows before the run that some span can be evicted."""
PATIENCE_S = 60.0
SYNC_S = 0.05
"""Stretches an eviction, so that a kill can fall between its steps."""

Answers = dict[tuple[str, str], tuple[int, bytes]]
"""The status and body, by node and path. Status 0 means no answer."""


def configure(site_path: Path, store: Minio) -> None:
    archive = ArchiveSettings(store.url, store.endpoint, durable=True, quiet_s=1, hot_days=0)
    write_settings(site_path, msgspec.structs.replace(read_settings(site_path), archive=archive))
    store.write_keys(site_path)


def store_down(s: Nemesis) -> Fault:
    return _reading_through(s, _store(s).kill, _store(s).start)


def store_slow(s: Nemesis) -> Fault:
    """The store takes connections, and answers none."""
    send = _store(s).process.send_signal
    return _reading_through(s, lambda: send(signal.SIGSTOP), lambda: send(signal.SIGCONT))


def store_loses(s: Nemesis) -> Fault:
    return _mistreat(s, lambda name, _: _store(s).bucket().delete(name))


def store_spoils(s: Nemesis) -> Fault:
    def spoil(name: str, sound: bytes) -> None:
        data = bytearray(sound)
        for _ in range(s.random.choice((1, 50))):
            data[s.random.randrange(len(data))] ^= 1 << s.random.randrange(8)
        _store(s).bucket().put(name, bytes(data))

    return _mistreat(s, spoil)


def kill_in_eviction(s: Nemesis) -> Fault:
    """A node gets its disk from before the run back, and is killed after each step of evicting it again."""
    if not (unreplaced := [node for node in _replicas(s.cluster) if node in s.cluster.cells[0].replicas]):
        return Fault("", time.time(), time.time())
    cluster, node, reached = s.cluster, s.random.choice(unreplaced), list[str]()
    files, dial = CellFiles(cluster.node_data(node), cluster.cells[0].id), cluster.dials[node]

    def strike() -> None:
        span = _oldest(cluster, node).span.number
        steps = {
            "summaries": files.summaries(span).exists,
            "file of stubs": files.stubs.path.exists,
            "stub": lambda: _oldest(cluster, node).evicted,
            "deletion": lambda: not files.history(span).path.exists(),
        }
        cluster.kill_node(node)
        cluster.replace_disk(node, s.first_copies[node])
        s.first_copies[node] = cluster.copy_disk(node)
        for name, is_done in steps.items():
            cluster.start_node(node)
            dial[fault_shim.SYNC_S] = SYNC_S
            if _await(is_done):
                reached.append(name)
            cluster.kill_node(node)
            dial[fault_shim.SYNC_S] = 0

    fault = _reading_through(s, strike, lambda: cluster.start_node(node), [node])
    return msgspec.structs.replace(fault, note=f"killed after its {', '.join(reached)}")


def _store(s: Nemesis) -> Minio:
    assert s.store
    return s.store


def _replicas(cluster: Cluster) -> tuple[str, ...]:
    """The present replicas of the first cell, which may be spares."""
    return present_replicas(cluster, cluster.nodes).get(cluster.cells[0].id, cluster.cells[0].replicas)


def _mistreat(s: Nemesis, harm: Callable[[str, bytes], None]) -> Fault:
    """Afterwards the object is put back, as an operator would from the store's own versions."""
    bucket, cell, sound = _store(s).bucket(), s.cluster.cells[0], dict[str, bytes]()
    file = s.random.choice([manifest.MANIFEST, manifest.SENSORS, manifest.tallies_file("sensor")])

    def strike() -> None:
        held = _oldest(s.cluster, _replicas(s.cluster)[0])
        folder = manifest.span_folder(cell.id, held.span.number, s.cluster.story.timing)
        for name in (f"{folder}/{each}" for each in bucket.list(folder) if each.endswith(f".{file}")):
            sound[name] = bucket.get(name)
            harm(name, sound[name])

    def undo() -> None:
        for name, data in sound.items():
            bucket.put(name, data)

    fault = _reading_through(s, strike, undo)
    return msgspec.structs.replace(fault, note=f"{file}; {fault.note}")


def _reading_through(
    s: Nemesis, strike: Callable[[], None], undo: Callable[[], None], down: list[str] | None = None
) -> Fault:
    cluster, replicas, down = s.cluster, _replicas(s.cluster), down or []

    def is_evicted() -> bool:
        return not any(_oldest(cluster, node).local.count for node in replicas)

    if not _await(is_evicted):
        return Fault(s.kind, time.time(), time.time(), stuck="the oldest span is not evicted")
    paths, kinds = _paths(s, _oldest(cluster, replicas[0]))
    right = {
        path: each
        for (_, path), each in asyncio.run(_read(cluster, replicas[:1], paths, f"&kind={kinds}")).items()
    }
    start_s = time.time()
    strike()
    during = asyncio.run(_read(cluster, [node for node in replicas if node not in down], paths))
    fault = msgspec.structs.replace(s.last(down), start_s=start_s)
    undo()

    def is_readable() -> bool:
        return all(
            each == right[path] for (_, path), each in asyncio.run(_read(cluster, replicas, paths)).items()
        )

    wrong = [f"{path} gave {status} beforehand" for path, (status, _) in right.items() if status != 200]
    wrong += [
        f"{node} gave {each[0]} and another answer to {path}"
        for (node, path), each in during.items()
        if each != right[path] and each[0] != 503
    ]
    return msgspec.structs.replace(
        fault,
        note=f"{sum(status == 503 for status, _ in during.values())} of {len(during)} evicted reads refused",
        misread="; ".join(wrong),
        stuck=""
        if _await(is_evicted) and _await(is_readable)
        else "the span is not evicted, or not read as before",
    )


def _oldest(cluster: Cluster, node: str) -> Held:
    with closing(BlockReader(cluster.node_data(node), cluster.cells[0].id)) as blocks:
        first, _ = blocks.extent() or (0, 0)
        return blocks.held(first, first + 1)[0]


def _paths(s: Nemesis, held: Held) -> tuple[list[str], str]:
    """A random sensor's paths, and its kinds. Naming those changes no row, but keeps nodes' caches apart."""
    layout, timing = s.cluster.site.layout(s.cluster.cells[0].id, None), s.cluster.story.timing
    city, chosen = layout.city, s.random.randrange(layout.owned)
    sensor, device = quote(city.sensor_ids[chosen], safe=""), city.id_hashes == city.id_hashes[chosen]
    start_s, end_s = timing.start_s(min(held.span.serials())), timing.close_s(max(held.span.serials()))
    paths = [f"/v1/sensors/{sensor}/history?from={start_s}&to={end_s}", f"/v1/windows/{start_s}"]
    # The run itself still adds to a later hour, and to any hour of means. The checker judges those.
    if (start_s // HOUR_S + 1) * HOUR_S <= end_s and not mean_periods_s(city.traits[device]).any():
        paths.append(f"/v1/sensors/{sensor}/history?step=hour&from={start_s}&to={start_s + 1}")
    return paths, ",".join(layout.kinds[kind].name for kind in city.kind[device])


async def _read(cluster: Cluster, nodes: Sequence[str], paths: list[str], more: str = "") -> Answers:
    """`more` is added to each path that has parameters."""

    async def get(node: str, path: str) -> tuple[int, bytes]:
        url = node_urls(cluster.site)[node] + path + (more if "?" in path else "")
        with suppress(*FAILURES):
            async with session.get(url) as reply:
                return reply.status, await reply.read()
        return 0, b""

    asked = [(node, path) for node in nodes for path in paths]
    async with open_session(cluster.site, len(paths)) as session:
        return dict(zip(asked, await asyncio.gather(*(get(*each) for each in asked)), strict=True))


def _await(condition: Callable[[], object]) -> bool:
    until_s = time.monotonic() + PATIENCE_S
    while time.monotonic() < until_s:
        with suppress(VicinalError, IndexError):
            if condition():
                return True
        time.sleep(SYNC_S / 5)
    return False
