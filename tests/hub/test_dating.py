"""Real hubs date what has no time by when it came, whatever their clocks say and whenever they read it."""

import json
import os
import signal
import socket
import time
from contextlib import ExitStack, contextmanager

import pytest

from tests.gateway.broker import Mosquitto, needs_mosquitto
from tests.hub.network import TOKEN, Network
from tests.node.tier import until
from tests.site.cities import country, vicinal
from vicinal.client import Client
from vicinal.core.timing import Timing
from vicinal.hub.packets import Version3
from vicinal.live.schedule import sleep_until

pytestmark = [pytest.mark.live, needs_mosquitto]
TIMING = Timing(4, 4)


@pytest.fixture
def net(tmp_path):
    with Mosquitto(tmp_path) as broker, Network(tmp_path / "site", country(8), broker.port, TIMING) as net:
        net.broker_port = broker.port
        net.tier.start()
        yield net


def body_of(device):
    return json.dumps({"id": device, "pm25": 5}).encode()


def request_of(device):
    head = f"POST /v1/readings HTTP/1.1\r\nAuthorization: Bearer {TOKEN}\r\nContent-Length: %d\r\n\r\n"
    return head.encode() % len(body := body_of(device)) + body


def await_phase(seconds):
    """Returns that far into the next window, with its number."""
    sleep_until(TIMING.start_s(window := TIMING.window_at(time.time()) + 1) + seconds)
    return window


def windows_of(net, devices, window):
    sleep_until(TIMING.close_s(window + 1))
    with Client.for_site(net.site.path, 60) as client:
        client.window(TIMING.start_s(window + 1), scope="district", wait=15)
    until(lambda: net.exact(range(window - 1, window + 2)).keys() >= set(devices))
    found = net.exact(range(window - 1, window + 2))
    return [[each - window for each in found[device]] for device in devices]


@contextmanager
def paused(net, name):
    os.kill(net.hubs[name].pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(net.hubs[name].pid, signal.SIGCONT)


@pytest.mark.parametrize(("ahead_s", "phase_s"), [(1.8, 2.5), (-1.8, 1.5)])
def test_hubs_whose_clocks_are_a_little_off_date_by_the_nodes_and_say_so(net, ahead_s, phase_s):
    net.start("h1", ahead_s=ahead_s)
    net.start("h2", ahead_s=min(ahead_s, 0))
    net.await_twins()
    until(lambda: "the nodes', so it goes by theirs" in vicinal("status", net.site.path, code=None))
    with socket.create_connection(("127.0.0.1", net.broker_port)) as link:
        link.sendall(Version3().connect("device", None, None))
        link.recv(4)
        window = await_phase(phase_s)
        link.sendall(Version3().publish(1, "air/dev1", body_of("dev1")))
        assert net.ask("h1", "/v1/readings", body_of("dev2"))[0] == 202
    assert windows_of(net, ["dev1", "dev2"], window) == [[0], [0]]


def test_a_post_that_waited_at_a_paused_hub_is_dated_by_its_coming_or_refused(net):
    net.start()
    net.await_twins()
    hub = net.site.settings.hubs[0]
    with ExitStack() as links:

        def send(request):
            (link := links.enter_context(socket.create_connection((hub.host, hub.port)))).sendall(request)
            return link

        window = await_phase(2.7)
        with paused(net, "h1"):
            link = send(request_of("dev1"))
            sleep_until(TIMING.close_s(window) + 0.2)
        assert link.recv(12) == b"HTTP/1.1 202"
        with paused(net, "h1"):
            backlog = [send(request_of("dev2")) for _ in range(700)]
            time.sleep(3)
        for _ in range(5):  # Starved, it takes long to get through its backlog.
            time.sleep(0.002)
            with paused(net, "h1"):
                time.sleep(0.3)
        assert {each.recv(12) for each in backlog} == {b"HTTP/1.1 503"}
    assert windows_of(net, ["dev1"], window) == [[0]]


def test_a_key_counts_once_on_hubs_that_never_meet(net):
    def post_alone(name, other):
        net.start(name)
        until(lambda: net.ask(name, "/readyz")[0] == 200)
        window = await_phase(0.5)
        for device in "dev1", other:
            assert net.ask(name, "/v1/readings", body_of(device), Idempotency_Key="1")[0] == 202
        assert windows_of(net, [other], window) == [[0]]
        net.kill(name)
        return net.exact([window]).keys()

    assert post_alone("h1", "dev2") == {"dev1", "dev2"} and post_alone("h2", "dev3") == {"dev3"}
