"""Times a node's main process on reports: from the request to the receipt, and the copies from peers.

    python benchmarks/scale/intake.py DIR [--profile]

One real node runs in this process, without its children or TLS. A third of the reports come as a front end
passes them, and the rest as peers do. DIR keeps the site for later runs.
"""

import asyncio
import cProfile
import gc
import os
import pickle
import pstats
import shutil
import statistics
import sys
import time
from itertools import pairwise
from pathlib import Path
from unittest.mock import Mock

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
import typer
import uvloop
from bare import record

from vicinal.aio import together
from vicinal.core.reports.report import FORMAT, PLAIN_FORMAT, Batch, Report
from vicinal.core.timing import Timing
from vicinal.live.deployment import in_groups
from vicinal.live.harness import prepare
from vicinal.node import node as central
from vicinal.node.ingest import frontends
from vicinal.node.ingest.frontend import REQUESTS_AT_ONCE
from vicinal.node.messages.frontend import MESSAGES, Requests
from vicinal.node.reads import ReadProcess
from vicinal.node.workers.inheritance import InheritingBuilder
from vicinal.replication.messages import Share
from vicinal.replication.pack import Pack
from vicinal.site.auth.bearer import token_proof
from vicinal.site.site import Site

WARM_WINDOWS, WINDOWS, COPIES_AT_ONCE = 3, 5, 400
encode = msgspec.msgpack.encode


def leave_out_children() -> None:
    async def wait(*_: object) -> None:
        await asyncio.Event().wait()

    async def build(*_: object) -> tuple[bytes, bytes]:
        return bytes(5000), bytes(300_000)

    ReadProcess.run = InheritingBuilder.run = central.Notifier.run = wait
    InheritingBuilder.build, InheritingBuilder.ready, central.Notifier.committed = build, True, Mock()


def messages(site: Site, gateways: list, window: int, sent_s: float) -> tuple[list, list]:
    """The encoded `Requests`, and each cell's encoded `Share`s."""
    requests, copied = [], {}
    for number, (name, digest, token, _, arrays) in enumerate(gateways):
        body = encode(Report(PLAIN_FORMAT, name, window, digest, *msgspec.msgpack.decode(arrays[0])))
        if number % 3:
            copied[name] = body
        else:
            known = {"plan": 1, "format": FORMAT, "schedule": 1, "acknowledged": (window - 1, sent_s)}
            batch = encode(Batch(name, sent_s, [body], steady=True, **known))
            read_s = time.monotonic() + sent_s - time.time()
            requests.append((number, token_proof(token.decode()), False, read_s, batch))
    shares = [
        (
            at,
            cell.id,
            encode(Share.of([Pack.of(window, [copied[name] for name in some], some)], site.level, "peer")),
        )
        for cell in site.newest.cells
        for at, some in enumerate(in_groups(list(copied.keys() & cell.gateways), COPIES_AT_ONCE))
    ]
    return [encode(Requests(some)) for some in in_groups(requests, REQUESTS_AT_ONCE)], sorted(shares)


async def feed(node: central.Node, site: Site, gateways: list, profile: cProfile.Profile | None) -> None:
    front, decode_share, costs = (
        frontends._Frontend(None, node._frontends),
        msgspec.msgpack.Decoder(Share),
        [],
    )
    front.connection.tell = encode
    for number in range(-WARM_WINDOWS, WINDOWS):
        close_s = site.timing.close_s(window := site.timing.window_at(time.time() + 0.3))
        requests, shares = messages(site, gateways, window, close_s)
        if profile and number >= 0:
            profile.enable()
        marks_s = [time.process_time()]
        await asyncio.sleep(close_s + 0.03 - time.time())
        marks_s.append(time.process_time())
        for each in requests:
            await node._frontends.take(front.reply, MESSAGES.decode(each))
        while not node._ingest.is_idle():
            await asyncio.sleep(0.01)
        marks_s.append(time.process_time())
        for _, cell, share in shares if node._ingest.counters["reports_stored"] else ():
            await node._holdings.handle(cell, decode_share.decode(share))
        marks_s.append(time.process_time())
        await asyncio.sleep(0.3)
        marks_s.append(time.process_time())
        if profile:
            profile.disable()
        costs.append([1e3 * (end - first) for first, end in pairwise(marks_s)])
    stages = zip(("close", "requests", "copies", "votes"), zip(*costs[-WINDOWS:], strict=True), strict=True)
    print(
        "ms a window:", {name: round(statistics.median(ms), 1) for name, ms in stages}, node._ingest.counters
    )
    if profile:
        pstats.Stats(profile).sort_stats("tottime").print_stats(40)


def main(folder: Path, gateways: int = 18_000, sensors_per_gateway: int = 8, profile: bool = False) -> None:
    if not folder.exists():
        options = {"sensors_per_gateway": sensors_per_gateway, "history": 0, "lead_in_s": 0, "light": True}
        story = prepare(folder, gateways, 0.15, nodes=1, timing=Timing(2), loss=0.04, **options)
        record(Site.open(folder), story.starting(time.time()))
    shutil.rmtree(folder / "data", ignore_errors=True)
    listed = [each for file in folder.glob("bare*.pickle") for each in pickle.loads(file.read_bytes())]
    listed.sort(key=lambda each: each[1])
    leave_out_children()
    sys.setswitchinterval(central.SWITCH_INTERVAL_S)

    async def run() -> None:
        (data := (site := Site.open(folder)).data_dir("n1")).mkdir(parents=True)
        node = central.Node(site, "n1", data)
        gc.freeze()
        gc.set_threshold(*central.GC_THRESHOLDS)
        await together(node.run(), feed(node, site, listed, cProfile.Profile() if profile else None))

    uvloop.run(run())


if __name__ == "__main__":
    typer.run(main)
