"""The body of a gateway process whose clock can be set wrong, and which notes when it posts each report."""

import time
from pathlib import Path

from vicinal.chaos import fault_shim
from vicinal.chaos.history import POSTED
from vicinal.core.report import Batch, Receipt, decode_report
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
        with (data_dir / POSTED).open("a") as file:
            file.write("".join(f"{decode_report(each).window} {true_time()}\n" for each in batch.reports))
        return await post(self, replica, batch)

    Link.post = noting_post  # type: ignore[method-assign]
