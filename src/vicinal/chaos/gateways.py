"""The body of a gateway process whose clock can be set wrong, and which notes each request that it makes."""

import time
from pathlib import Path

from vicinal.chaos import fault_shim
from vicinal.chaos.history import ACKNOWLEDGED, POSTED, note_reports
from vicinal.core.report import Batch, Outcome, Receipt
from vicinal.gateway.uplink.http import Link
from vicinal.live import gateway_process


def rehearse(site: str, gateway: str, data: str, _dial: str) -> None:
    gateway_process.rehearse(site, gateway, data)


def run(site: str, gateway: str, data: str, dial: str) -> None:
    _note_posts(Path(data))
    fault_shim.shift_clock(fault_shim.open_dial(dial))
    gateway_process.run_one(site, gateway, data)


def _note_posts(data_dir: Path) -> None:
    post, true_time = Link.post, time.time

    async def noting_post(self: Link, replica: int, batch: Batch) -> Receipt:
        note_reports(data_dir, POSTED, batch.reports, true_time())
        receipt = await post(self, replica, batch)
        stored = [
            r for r, outcome in zip(batch.reports, receipt.outcomes, strict=True) if outcome is Outcome.STORED
        ]
        note_reports(data_dir, ACKNOWLEDGED, stored, true_time())
        return receipt

    Link.post = noting_post  # type: ignore[method-assign]
