"""The body of a process of real gateways, whose clock can be set wrong, and which notes each request."""

import asyncio
import gc
import logging
import time
from collections.abc import Callable, Coroutine
from functools import partial
from pathlib import Path
from typing import Any

import uvloop
from msgspec.structs import replace

from vicinal.core.process import start_logging
from vicinal.core.reports.report import Batch, Outcome, Receipt
from vicinal.core.sensors.roster import MEANS_FORMAT
from vicinal.gateway.config import current_file
from vicinal.gateway.inputs.settings import Inputs
from vicinal.gateway.service import Gateway
from vicinal.gateway.uplink.datagrams import Datagrams
from vicinal.gateway.uplink.http import Link
from vicinal.site.gateway_file import GatewayFile, links_to
from vicinal.site.settings import Settings, read_settings
from vicinal.testing.chaos import fault_shim, partners
from vicinal.testing.chaos.history import ACKNOWLEDGED, POSTED, note_reports

_Post = Callable[..., Coroutine[Any, Any, Receipt]]


def run(site: str, data: dict[str, str], dial: str) -> None:
    """`data` has each gateway's folder. Each has its own socket, spool and connections."""
    start_logging("gateways", logging.WARNING)
    _note_posts({gateway: Path(folder) for gateway, folder in data.items()})
    _keep_own_addresses(read_settings(Path(site)))
    fault_shim.shift_clock(fault_shim.open_dial(dial))

    inputs = Inputs()

    async def run_all() -> None:
        async with asyncio.TaskGroup() as tasks:
            for gateway, folder in data.items():
                reload = partial(current_file, Path(site), gateway)
                own = partners.with_source(inputs) if reload().roster.format() >= MEANS_FORMAT else inputs
                tasks.create_task(Gateway(reload(), Path(folder), reload=reload, inputs=own).run())
            gc.freeze()

    uvloop.run(run_all())


def _keep_own_addresses(settings: Settings) -> None:
    """A receipt names other nodes by its sender's proxies, which are cut whenever the sender is cut off."""
    connect, known = Link.__init__, [node.name for node in settings.nodes]
    own = dict(zip(known, links_to(known, settings), strict=True))

    def by_own_addresses(self: Link, file: GatewayFile, data_dir: Path | None = None) -> None:
        connect(self, replace(file, links=tuple(own.get(link.name, link) for link in file.links)), data_dir)

    Link.__init__ = by_own_addresses  # type: ignore[method-assign]


def _note_posts(folders: dict[str, Path]) -> None:
    for carrier in Link, Datagrams:
        carrier.post = _noting(carrier.post, folders)  # type: ignore[method-assign]


def _noting(post: _Post, folders: dict[str, Path]) -> _Post:
    true_time = time.time

    async def noting_post(self: object, replica: int, batch: Batch, *rest: object) -> Receipt:
        note_reports(folders[batch.gateway], POSTED, batch.reports, true_time())
        receipt = await post(self, replica, batch, *rest)
        stored = [
            r for r, outcome in zip(batch.reports, receipt.outcomes, strict=True) if outcome is Outcome.STORED
        ]
        note_reports(folders[batch.gateway], ACKNOWLEDGED, stored, true_time())
        return receipt

    return noting_post
