"""The body of a gateway process whose clock can be set wrong."""

from vicinal.chaos import fault_shim
from vicinal.live import gateway_process


def rehearse(site: str, gateway: str, data: str, _dial: str) -> None:
    gateway_process.rehearse(site, gateway, data)


def run(site: str, gateway: str, data: str, dial: str) -> None:
    fault_shim.shift_clock(fault_shim.open_dial(dial))
    gateway_process.run_one(site, gateway, data)
