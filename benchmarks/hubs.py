"""Twin hubs under a country's messages: processor time for each message, memory, disk and the wait.

    python benchmarks/hubs.py [--devices N] [--rate N] [--by mqtt|http] [--undated] [--window S] [--period S]

Each device has eight sensors. The first hub has two cores to itself. Its twin, a default Mosquitto and the
sender share the rest. A stand-in for the nodes stores every report at once, and counts its readings.
"""

import argparse
import asyncio
import os
import shutil
import socket
import sys
import tempfile
import time
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import psutil

from vicinal.core.quantities.kinds import DEFAULT_KINDS, KindSettings
from vicinal.core.reports.report import Outcome, Receipt, decode_report, received_counts
from vicinal.core.sensors.city import City
from vicinal.core.sensors.grouping import grouped
from vicinal.core.sensors.hub_list import Group, HubLists, HubTerm
from vicinal.core.sensors.roster import Roster
from vicinal.core.timing import Timing
from vicinal.hub import service
from vicinal.hub.nodes import Nodes
from vicinal.hub.packets import Version3
from vicinal.site import paths
from vicinal.site.provisioning.create import create_site
from vicinal.site.provisioning.port_allocation import loopback_addresses

KINDS = DEFAULT_KINDS.changed({"pressure": KindSettings("hPa", (0, 1100))})
TOKEN = "a-token-for-the-benchmark"
CONNECTIONS, GROUP_DEVICES, WARM_S = 500, 50, 5


def run_hub(site: Path, name: str, devices: int) -> None:
    codes, ids = tuple(sorted(each.code for each in KINDS)), [f"dev{n:06}" for n in range(devices)]
    rosters = (
        Roster(f"g{at}", tuple(each for each in own for _ in codes), codes * len(own), (), ())
        for at in range(0, devices, GROUP_DEVICES)
        if (own := ids[at : at + GROUP_DEVICES])
    )
    groups = tuple(Group(each, (f"n{at % 3 + 1}",)) for at, each in enumerate(rosters))

    class StandIn(Nodes):
        lists = HubLists(1, (HubTerm(0, KINDS, 35, groups),), ())

        async def post(self, node, batch):
            if name == "h1":
                with (site / "reports").open("ab") as file:
                    file.write(b"".join(len(each).to_bytes(4) + each for each in batch.reports))
            return Receipt(time.time(), [Outcome.STORED] * len(batch.reports), plan=1)

    service.Nodes = StandIn
    service.run(site, name)


def payloads(devices: int, undated: bool) -> list[bytes]:
    """Each has a place for its time."""
    values = np.random.default_rng(0).uniform(5, 60, (devices, len(KINDS.specs))).round(1).tolist()
    fields = ",".join(f'"{each.name}":%s' for each in KINDS)
    stamp = '"uptime":%.0f' if undated else '"time":%.3f'
    return [f'{{"id":"dev{n:06}",{stamp},{fields % tuple(own)}}}'.encode() for n, own in enumerate(values)]


def send(options: argparse.Namespace, port: int, seconds: float) -> int:
    """Sends to each device in turn, at the rate. Returns how many messages were confirmed."""
    bodies, is_mqtt, version = payloads(options.devices, options.undated), options.by == "mqtt", Version3()
    links = [socket.create_connection(("127.0.0.1", port)) for _ in range(1 if is_mqtt else CONNECTIONS)]
    head = f"POST /v1/readings HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer {TOKEN}\r\n".encode()
    head += b"%bContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%b"
    if is_mqtt:
        links[0].sendall(version.connect("sender", None, None))
        links[0].recv(4)
    sent, answers, began_s = 0, bytearray(), time.time()

    def read(link: socket.socket) -> None:
        with suppress(BlockingIOError):
            answers.extend(link.recv(1 << 20, socket.MSG_DONTWAIT))

    while (now_s := time.time()) < began_s + seconds:
        stamp = now_s - began_s if options.undated else now_s
        due = range(sent, sent := min(int((now_s - began_s) * options.rate), sent + 500))
        own = [(n, bodies[n % len(bodies)] % stamp) for n in due]
        if is_mqtt:
            links[0].sendall(b"".join([version.publish(n % 65535 + 1, "air/up", each) for n, each in own]))
            read(links[0])
        for n, body in () if is_mqtt else own:
            if options.redial and n >= len(links):
                answers.extend(links[n % len(links)].recv(4096))
                links[n % len(links)].close()
                links[n % len(links)] = socket.create_connection(("127.0.0.1", port))
            read(link := links[n % len(links)])
            link.sendall(head % (b"Idempotency-Key: %d\r\n" % n * options.undated, len(body), body))
        time.sleep(0.005)
    time.sleep(2)
    for link in links:
        read(link)
        link.close()
    return len(answers) // 4 if is_mqtt else answers.count(b"HTTP/1.1 202")


def metrics_of(port: int) -> dict[str, float]:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=30) as answer:
        pairs = (line.rsplit(" ", 1) for line in answer.read().decode().splitlines() if line[0] != "#")
        return {name.removeprefix("vicinal_hub_"): float(value) for name, value in pairs}


def readings_reported(path: Path) -> int:
    data, at, fullest = path.read_bytes(), 0, {}
    while at < len(data):
        size = int.from_bytes(data[at : at + 4])
        report, at = decode_report(data[at + 4 : at + 4 + size]), at + 4 + size
        key = report.gateway, report.window
        fullest[key] = max(fullest.get(key, 0), int(received_counts([report]).sum()))
    return sum(fullest.values())


def start(stack: ExitStack, cores: list[int], *command: object) -> psutil.Process:
    process = psutil.Popen(list(map(str, command)), preexec_fn=lambda: os.sched_setaffinity(0, cores))
    stack.callback(process.wait)
    stack.callback(lambda: process.is_running() and process.kill())
    return process


def measure(options: argparse.Namespace, folder: Path, stack: ExitStack) -> None:
    cores, (broker, *_), site = sorted(os.sched_getaffinity(0)), loopback_addresses(1), folder / "site"
    city = grouped(City.from_columns(["a"], [""], ["d"], np.array([0]), np.zeros(1), np.zeros(1)))
    timing, addresses = Timing(options.window, options.period), loopback_addresses(2)
    hubs = create_site(site, city, loopback_addresses(3), timing=timing, hubs=addresses).settings.hubs
    both = 'format = "json"\n' + "".join(f'fields.{each.name}.unit = "{each.unit}"\n' for each in KINDS)
    (site / paths.INPUTS).write_text(
        f'[mqtt]\nurl = "mqtt://{broker}/air/#"\n{both}[http]\ntoken = "{TOKEN}"\n{both}'
    )
    broker_port = int(broker.rpartition(":")[2])
    os.sched_setaffinity(0, cores[2:])
    mosquitto = start(stack, cores[2:], shutil.which("mosquitto") or "/usr/sbin/mosquitto", "-p", broker_port)
    command = sys.executable, __file__, "--devices", options.devices, "--site", site, "--hub"
    first, twin = start(stack, cores[:2], *command, "h1"), start(stack, cores[2:], *command, "h2")
    began_s = time.monotonic()
    while True:
        with suppress(OSError):
            if all(metrics_of(each.port).get("safe_to_stop") for each in hubs):
                break
        time.sleep(0.2)
    print(f"ready in {time.monotonic() - began_s:.1f} s, with {first.memory_info().rss >> 20} MiB")
    before = [sum(each.cpu_times()[:2]) for each in (first, mosquitto)], first.io_counters().write_bytes
    port, seconds = broker_port if options.by == "mqtt" else hubs[0].port, options.windows * options.window

    async def watched() -> tuple[int, list[dict[str, float]]]:
        sending, seen = asyncio.create_task(asyncio.to_thread(send, options, port, seconds)), []
        while not sending.done():
            await asyncio.sleep(1)
            if options.wipe and len(seen) == seconds // 2:
                twin.kill()
                twin.wait()
                shutil.rmtree(paths.hub_data(site, "h2"))
                start(stack, cores[2:], *command, "h2")
            seen.append(await asyncio.to_thread(metrics_of, hubs[0].port))
        return sending.result(), seen

    confirmed, seen = asyncio.run(watched())
    time.sleep(timing.close_s(timing.window_at(time.time() - 2)) + WARM_S - time.time())
    hub_s, broker_s = (
        sum(each.cpu_times()[:2]) - at for each, at in zip((first, mosquitto), before[0], strict=True)
    )
    last, log_bytes = metrics_of(hubs[0].port), (paths.hub_data(site, "h1") / "log.sqlite").stat().st_size
    peak = int(Path(f"/proc/{first.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    behind_s, delay_s = (
        np.nanmax([each.get(name, 0) for each in seen]) for name in ("behind_seconds", "report_delay_seconds")
    )
    written, reported = first.io_counters().write_bytes - before[1], readings_reported(site / "reports")
    print(f"{confirmed / seconds:,.0f} messages a second; {last['parsed_messages_total']:,.0f} were parsed")
    print(f"readings: {confirmed * len(KINDS.specs):,} confirmed, {reported:,} reported")
    print(f"a message: hub {1e6 * hub_s / confirmed:.1f} µs, broker {1e6 * broker_s / confirmed:.1f} µs")
    print(f"a message: {log_bytes / confirmed:.0f} B kept, {written / confirmed:.0f} B written")
    print(f"seconds with no twin to take over: {sum(not each['safe_to_stop'] for each in seen)}")
    print(f"at most: {peak} MiB, {behind_s:.2f} s behind, {delay_s:.2f} s from a close to its last report")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in {
        "devices": 250_000,
        "rate": 25_000,
        "window": 10,
        "period": 10,
        "windows": 6,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--by", choices=["mqtt", "http"], default="mqtt")
    parser.add_argument("--undated", action="store_true", help="Posts then have an Idempotency-Key.")
    parser.add_argument("--redial", action="store_true", help="Open a connection for each post.")
    parser.add_argument("--wipe", action="store_true", help="Kill the twin halfway, and empty its disk.")
    parser.add_argument("--site", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("--hub", help=argparse.SUPPRESS)
    if (options := parser.parse_args()).hub:
        run_hub(options.site, options.hub, options.devices)
    else:
        with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
            measure(options, Path(folder), stack)


if __name__ == "__main__":
    main()
