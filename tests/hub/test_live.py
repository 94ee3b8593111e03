"""Real hubs, brokers and nodes."""

import gzip
import json
import signal
import socket
import threading
import time
from contextlib import suppress

import psutil
import pytest

from tests.gateway.broker import Mosquitto, RabbitMQ, needs_mosquitto, needs_rabbitmq
from tests.hub.network import TOKEN, Devices, Network, misfits
from tests.node.tier import until
from tests.site.cities import country, vicinal, write_list
from vicinal.core.timing import Timing
from vicinal.hub import log
from vicinal.hub.packets import Version3
from vicinal.schema.errors import NotPublished
from vicinal.site import paths
from vicinal.site.provisioning.port_allocation import loopback_addresses

pytestmark = pytest.mark.live
TIMING = Timing(2, 2)


@pytest.mark.parametrize(
    ("broker_type", "faults"),
    [
        pytest.param(Mosquitto, ["kill h1", "wipe h2", "pause h1", "stop h2"], marks=needs_mosquitto),
        pytest.param(RabbitMQ, ["kill h1"], marks=needs_rabbitmq),
    ],
)
def test_every_confirmed_reading_counts_once_while_hubs_fail_in_turn(tmp_path, broker_type, faults):
    with broker_type(tmp_path) as broker, Network(tmp_path / "site", country(80), broker.port, TIMING) as net:
        net.tier.start()
        net.start()
        net.await_twins()
        devices = Devices([f"dev{n}" for n in range(80)], broker.port, net.urls.values(), TIMING.period_s)
        (sending := threading.Thread(target=devices.run)).start()
        try:
            for fault, hub in map(str.split, faults):
                time.sleep(2)
                if fault == "pause":
                    net.pause(hub, 4)
                else:
                    ending = net.wipe(hub) if fault == "wipe" else net.kill(hub, SIGNALS[fault])
                    assert fault != "stop" or ending == 0
                    assert net.ask(*net.hubs, "/safe-to-stop")[0] == 503
                    net.start(hub)
                net.await_twins()
        finally:
            devices.is_stopping = True
            sending.join()
        first, last = (TIMING.window_at(devices.sent[at].sent_s) for at in (0, -1))
        time.sleep(4)
        assert all(each.confirmed_s for each in devices.sent)
        until(lambda: not misfits(devices.sent, net.exact(range(first - 1, last + 2)), TIMING), 30)
        until(lambda: "The site is healthy" in vicinal("status", net.site.path, code=None), 30)


@needs_mosquitto
@pytest.mark.parametrize("messages", [20, 80])
def test_a_short_queue_that_overflows_while_all_hubs_are_away_is_named(tmp_path, messages):
    broker = Mosquitto(tmp_path, more=["max_queued_messages 50"])
    with broker, Network(tmp_path / "site", country(8), broker.port, TIMING) as net:
        net.tier.start()
        net.start()
        net.await_twins()
        time.sleep(1.5)  # The log notes how far the ticks have come.
        for name in net.urls:
            net.kill(name)
        with socket.create_connection(("127.0.0.1", broker.port)) as link:
            link.sendall(Version3().connect("device", None, None))
            link.recv(4)
            for number in range(1, messages + 1):
                body = json.dumps({"id": "dev1", "pm25": number, "time": time.time() - number}).encode()
                link.sendall(Version3().publish(number, "air/dev1", body))
                link.recv(4)
        net.start()
        net.await_twins()
        if messages > 50:
            until(lambda: "dropped messages that no hub heard" in vicinal("status", net.site.path, code=None))
        else:
            assert not any(net.metrics(name)["broker_gaps_total"] for name in net.urls)


@needs_mosquitto
def test_hubs_that_have_missed_an_edit_count_the_kind_that_it_added_though_one_loses_its_disk(tmp_path):
    rows = country(8, kinds=2)
    before = [row for row in rows if row[3] != "pm25" or row[0] == "dev7"]
    with Mosquitto(tmp_path) as broker, Network(tmp_path / "site", before, broker.port, TIMING) as net:
        net.tier.start()
        net.start()
        net.await_twins()
        for hub in net.hubs.values():
            hub.send_signal(signal.SIGSTOP)
        edited = write_list(tmp_path / "list.csv", rows, gateways=False)
        net.apply_list(edited)
        net.tier.kill()
        time.sleep(4 * TIMING.window_s)
        for hub in net.hubs.values():
            hub.send_signal(signal.SIGCONT)
        until(lambda: all(net.ask(name, "/readyz")[0] == 200 for name in net.urls))
        time.sleep(3)  # What comes just after a pause may have waited through it.
        devices = Devices([f"dev{n}" for n in range(8)], broker.port, net.urls.values(), TIMING.period_s)
        (sending := threading.Thread(target=devices.run)).start()
        time.sleep(6)
        devices.is_stopping = True
        sending.join()
        net.wipe("h1")
        net.tier.start()
        net.start("h1")
        assert all(each.confirmed_s for each in devices.sent)
        first, last = (TIMING.window_at(devices.sent[at].sent_s) for at in (0, -1))

        def counts_all():
            with suppress(NotPublished):
                return not misfits(devices.sent, net.exact(range(first - 1, last + 2)), TIMING)

        until(counts_all, 60)


SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGTERM}


@needs_mosquitto
def test_a_hub_answers_any_request_and_outlasts_a_full_disk_and_a_damaged_log(tmp_path):
    with Mosquitto(tmp_path) as broker, Network(tmp_path / "site", country(8), broker.port, TIMING) as net:
        net.tier.start()
        net.start()
        net.await_twins()
        time_s = time.time()
        body = json.dumps({"id": "dev1", "pm25": 5, "time": time_s}).encode()

        def post(data, **headers):
            return net.ask("h1", "/v1/readings", data, **headers)

        assert post(gzip.compress(body), Content_Encoding="gzip") == (202, '{"readings":1,"problems":[]}')
        assert post(body, Authorization="Bearer wrong")[0] == 401 and post(None)[0] == 405
        assert net.ask("h1", "/elsewhere")[0] == 404 and net.ask("h1", "/readyz") == (200, "ok\n")
        assert post(b"x", Content_Encoding="gzip")[0] == 400 and post(b" " * 300_000)[0] == 413
        head = f"POST /v1/readings HTTP/1.1\r\nAuthorization: Bearer {TOKEN}\r\n".encode()
        head += b"Content-Length: %d\r\n\r\n"
        hub = net.site.settings.hubs[0]
        with socket.create_connection((hub.host, hub.port)) as link:
            link.sendall(
                head % len(body) + body + head % 1 + b"{" + b"GET /healthz HTTP/1.1\r\n\r\nnonsense\r\n\r\n"
            )
            answers = b"".join(iter(lambda: link.recv(4096), b""))
        assert [each[:3] for each in answers.split(b"HTTP/1.1 ")[1:5]] == [b"202", b"422", b"200", b"400"]
        assert net.metrics("h1")["messages_total"] == 3
        assert "already running" in vicinal("hub", net.site.path, "--id", "h1", code=2)

        process, unlimited = psutil.Process(net.hubs["h1"].pid), psutil.RLIM_INFINITY
        process.rlimit(psutil.RLIMIT_FSIZE, (1, unlimited))
        assert post(body)[0] == 503
        until(lambda: net.ask("h2", "/safe-to-stop")[0] == 503)
        process.rlimit(psutil.RLIMIT_FSIZE, (unlimited, unlimited))
        until(lambda: post(body)[0] == 202)
        net.await_twins()

        net.kill("h1", signal.SIGTERM)
        (paths.hub_data(net.site.path, "h1") / log.NAME).write_bytes(b"damaged" * 1000)
        net.start("h1")
        net.await_twins()
        net.wipe("h2")
        until(lambda: post(json.dumps({"id": "dev1", "pm25": 9, "time": time_s // 2 * 2}).encode())[0] == 202)
        window = TIMING.window_at(time_s)
        until(lambda: net.exact([window])["dev1"] == {window: 7})
        for trouble in "the log was damaged", "rests on one disk":
            until(lambda: trouble in vicinal("status", net.site.path, code=None))  # noqa: B023
        vicinal("credentials", "revoke", net.site.path, "--hub", "h1")
        until(lambda: net.ask("h1", "/readyz")[0] == 503)
        status, text = post(body)
        assert status == 503 and "the nodes refuse this hub" in text


@needs_mosquitto
def test_running_hubs_take_up_new_credentials_and_twins_and_stop_confirming_once_all_are_revoked(tmp_path):
    with Mosquitto(tmp_path) as broker, Network(tmp_path / "site", country(8), broker.port, TIMING) as net:
        net.tier.start()
        net.start()
        net.await_twins()
        net.wipe("h2")
        (address,) = loopback_addresses(1)
        vicinal("apply", net.site.path, "--retire-hub", "h2", "--add-hub", address)
        vicinal("credentials", "rotate", net.site.path, "--hub", "h1", "--overlap-hours", "0")
        net.urls = {"h1": net.urls["h1"], "h3": f"http://{address}"}
        net.start("h3")
        net.await_twins()
        body = json.dumps({"id": "dev1", "pm25": 5, "time": (time_s := time.time())}).encode()
        until(lambda: net.ask("h1", "/v1/readings", body)[0] == 202)
        until(lambda: net.ask("h1", "/readyz")[0] == 200)
        window = TIMING.window_at(time_s)
        time.sleep(2 * TIMING.window_s)
        until(lambda: net.exact([window])["dev1"] == {window: 5})
        for hub in net.hubs.values():  # Neither may learn of the other's revocation.
            hub.send_signal(signal.SIGSTOP)
        for name in net.urls:
            vicinal("credentials", "revoke", net.site.path, "--hub", name)
        for hub in net.hubs.values():
            hub.send_signal(signal.SIGCONT)
        until(lambda: all(net.ask(name, "/readyz")[0] == 503 for name in net.urls))
        time.sleep(3)  # They are in touch again by then.
        until(lambda: all("nodes refuse" in net.ask(name, "/v1/readings", body)[1] for name in net.urls))
