"""Twin hubs under a country's messages: processor time for each message, memory, disk and the wait.

    python benchmarks/hubs.py [--devices N] [--rate N] [--by mqtt|http] [--undated] [--window S] [--period S]

Each device has eight sensors. The first hub has two cores to itself. Its twin, a default Mosquitto and the
sender share the rest. So do real nodes, with `--nodes`. Otherwise a stand-in stores every report at once.
"""

import argparse
import asyncio
import os
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import ExitStack, suppress
from itertools import compress
from pathlib import Path

import numpy as np
import psutil

from vicinal.client import Client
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

PRESSURE = {"pressure": KindSettings("hPa", (0, 1100))}
KINDS = DEFAULT_KINDS.changed(PRESSURE)
TLS = ssl.create_default_context()
TLS.check_hostname = False
TOKEN = "a-token-for-the-benchmark"
CONNECTIONS, GROUP_DEVICES, WARM_S = 500, 50, 5


def run_hub(site: Path, name: str, devices: int, has_nodes: bool) -> None:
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
            return Receipt(time.time(), [Outcome.STORED] * len(batch.reports), plan=1)

    class Recorded(Nodes if has_nodes else StandIn):
        async def post(self, node, batch):
            receipt = await super().post(node, batch)
            stored = compress(batch.reports, (each is Outcome.STORED for each in receipt.outcomes))
            with (site / f"{name}.reports").open("ab") as file:
                file.write(b"".join(len(each).to_bytes(4) + each for each in stored))
            return receipt

    service.Nodes = Recorded
    service.run(site, name)


def country(devices: int) -> City:
    """Towns of 2,000 devices, 20 km apart."""
    chance, number = np.random.default_rng(0), np.arange(devices)
    town, codes = number // 2000, np.array([each.code for each in KINDS])
    lat, lon = (
        at + 0.2 * each + 0.05 * chance.random(devices) for at, each in ((50, town // 12), (5, town % 12))
    )
    ids, towns = [f"dev{n:06}" for n in number] * len(codes), [f"town{n}" for n in town] * len(codes)
    places = np.tile(lat, len(codes)), np.tile(lon, len(codes))
    return grouped(City.from_columns(ids, [""] * len(ids), towns, codes.repeat(devices), *places))


def certificate(folder: Path) -> str:
    """Returns the settings that name it."""
    files = "-keyout", folder / "key.pem", "-out", folder / "cert.pem"
    kind = "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes", "-subj", "/CN=hub"
    subprocess.run(["openssl", "req", "-x509", *kind, *files], check=True, capture_output=True)
    return f'cert_file = "{folder}/cert.pem"\nkey_file = "{folder}/key.pem"\n'


def waits_s(site: Path, timing: Timing, windows: range) -> list[float]:
    """From each window's close until it could be read."""
    found = []
    with Client.for_site(site, 120) as client:
        for window in windows:
            time.sleep(max(timing.close_s(window) - time.time(), 0))
            client.window(timing.start_s(window), scope="district", stat="avg", wait=60)
            found.append(time.time() - timing.close_s(window))
    return found


def payloads(devices: int, undated: bool) -> list[bytes]:
    """Each has a place for its time."""
    values = np.random.default_rng(0).uniform(5, 60, (devices, len(KINDS.specs))).round(1).tolist()
    fields = ",".join(f'"{each.name}":%s' for each in KINDS)
    stamp = '"uptime":%.0f' if undated else '"time":%.3f'
    return [f'{{"id":"dev{n:06}",{stamp},{fields % tuple(own)}}}'.encode() for n, own in enumerate(values)]


def send(options: argparse.Namespace, port: int, seconds: float) -> int:
    """Sends to each device in turn, at the rate. Returns how many messages were confirmed."""
    bodies, is_mqtt, version = payloads(options.devices, options.undated), options.by == "mqtt", Version3()

    def dial() -> socket.socket:
        link = socket.create_connection(("127.0.0.1", port))
        return TLS.wrap_socket(link) if options.tls and not is_mqtt else link

    links = [dial() for _ in range(1 if is_mqtt else CONNECTIONS)]
    head = f"POST /v1/readings HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer {TOKEN}\r\n".encode()
    head += b"%bContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%b"
    if is_mqtt:
        links[0].sendall(version.connect("sender", None, None))
        links[0].recv(4)
    sent, answers, began_s = 0, bytearray(), time.time()

    def read(link: socket.socket) -> None:
        link.setblocking(False)
        with suppress(BlockingIOError, ssl.SSLWantReadError):
            while data := link.recv(1 << 16):
                answers.extend(data)
        link.setblocking(True)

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
                links[n % len(links)] = dial()
            read(link := links[n % len(links)])
            link.sendall(head % (b"Idempotency-Key: %d\r\n" % n * options.undated, len(body), body))
        time.sleep(0.005)
    time.sleep(2)
    for link in links:
        read(link)
        link.close()
    return len(answers) // 4 if is_mqtt else answers.count(b"HTTP/1.1 202")


def metrics_of(url: str) -> dict[str, float]:
    with urllib.request.urlopen(f"{url}/metrics", timeout=30, context=TLS) as answer:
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
    stack.callback(lambda: process.is_running() and process.terminate())
    return process


def measure(options: argparse.Namespace, folder: Path, stack: ExitStack) -> None:
    cores, (broker, *_), site = sorted(os.sched_getaffinity(0)), loopback_addresses(1), folder / "site"
    city = grouped(City.from_columns(["a"], [""], ["d"], np.array([0]), np.zeros(1), np.zeros(1)))
    timing, addresses = Timing(options.window, options.period), loopback_addresses(5)
    city = country(options.devices) if options.nodes else city
    hubs = create_site(
        site, city, addresses[2:], timing=timing, kinds=PRESSURE, hubs=addresses[:2]
    ).settings.hubs
    urls, tls = [f"{'https' if options.tls else 'http'}://127.0.0.1:{each.port}" for each in hubs], ""
    if options.tls:
        tls = certificate(folder)
        TLS.load_verify_locations(folder / "cert.pem")
    both = 'format = "json"\n' + "".join(f'fields.{each.name}.unit = "{each.unit}"\n' for each in KINDS)
    (site / paths.INPUTS).write_text(
        f'[mqtt]\nurl = "mqtt://{broker}/air/#"\n{both}[http]\ntoken = "{TOKEN}"\n{tls}{both}'
    )
    broker_port = int(broker.rpartition(":")[2])
    os.sched_setaffinity(0, cores[2:])
    mosquitto = start(stack, cores[2:], shutil.which("mosquitto") or "/usr/sbin/mosquitto", "-p", broker_port)
    command = sys.executable, __file__, "--devices", options.devices, "--site", site
    command += ("--nodes", "--hub") if options.nodes else ("--hub",)
    for node in ("n1", "n2", "n3") if options.nodes else ():
        start(stack, cores[2:], sys.executable, "-m", "vicinal", "central", site, "--node", node)
    first, twin = start(stack, cores[:2], *command, "h1"), start(stack, cores[2:], *command, "h2")
    began_s = time.monotonic()
    while True:
        with suppress(OSError):
            if all(metrics_of(each).get("safe_to_stop") for each in urls):
                break
        time.sleep(0.2)
    print(f"ready in {time.monotonic() - began_s:.1f} s, with {first.memory_info().rss >> 20} MiB")
    before = [sum(each.cpu_times()[:2]) for each in (first, mosquitto)], first.io_counters().write_bytes
    port, seconds = broker_port if options.by == "mqtt" else hubs[0].port, options.windows * options.window

    async def watched() -> tuple[int, list[dict[str, float]]]:
        sending, seen = asyncio.create_task(asyncio.to_thread(send, options, port, seconds)), []
        present = timing.window_at(time.time())
        windows = range(present + 1, present + options.windows) if options.nodes else range(0)
        reading = asyncio.create_task(asyncio.to_thread(waits_s, site, timing, windows))
        while not sending.done():
            await asyncio.sleep(1)
            if options.wipe and len(seen) == seconds // 2:
                twin.kill()
                twin.wait()
                shutil.rmtree(paths.hub_data(site, "h2"))
                start(stack, cores[2:], *command, "h2")
            seen.append(await asyncio.to_thread(metrics_of, urls[0]))
        if waited_s := await reading:
            print("windows were readable after", ", ".join(f"{each:.1f}" for each in waited_s), "s")
        return sending.result(), seen

    confirmed, seen = asyncio.run(watched())
    time.sleep(timing.close_s(timing.window_at(time.time() - 2)) + WARM_S - time.time())
    hub_s, broker_s = (
        sum(each.cpu_times()[:2]) - at for each, at in zip((first, mosquitto), before[0], strict=True)
    )
    last, log_bytes = metrics_of(urls[0]), (paths.hub_data(site, "h1") / "log.sqlite").stat().st_size
    peak = int(Path(f"/proc/{first.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    behind_s, delay_s = (
        np.nanmax([each.get(name, 0) for each in seen]) for name in ("behind_seconds", "report_delay_seconds")
    )
    written, reported = first.io_counters().write_bytes - before[1], readings_reported(site / "h1.reports")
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
    parser.add_argument("--tls", action="store_true", help="Post by HTTPS.")
    parser.add_argument("--nodes", action="store_true", help="Run three real nodes.")
    parser.add_argument("--wipe", action="store_true", help="Kill the twin halfway, and empty its disk.")
    parser.add_argument("--site", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("--hub", help=argparse.SUPPRESS)
    if (options := parser.parse_args()).hub:
        run_hub(options.site, options.hub, options.devices, options.nodes)
    else:
        with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
            measure(options, Path(folder), stack)


if __name__ == "__main__":
    main()
