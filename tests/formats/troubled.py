"""A real gateway's folder with something in every kind of file, and a check that another release takes it up.

Each sensor is named for where its one reading waits. They all come in the same window.
"""

import json
import re
import socket
import subprocess
import time
import urllib.request
from contextlib import contextmanager

from paho.mqtt import client as mqtt

from tests.formats.running import NODES, until
from tests.gateway.broker import Mosquitto

GATEWAY, WINDOW_S, TOKEN = "g", 4, "sixteen-characters"
SENSORS = ("live", "spooled", "logged", "undated", "undated-logged", "queued")
NEWCOMER = "held"
"""An edit adds it, of which the gateway has not heard."""
INPUTS = """[mqtt]
url = "mqtt://127.0.0.1:{port}/{topic}/#"
format = "json"
fields = {{ dust = {{ kind = "pm25", scale = {scale} }} }}

[http]
port = {http_port}
token = "{token}"
format = "json"
"""
FORMER, PRESENT = {"topic": "former", "scale": 2}, {"topic": "present", "scale": 3}


def write_list(path, sensors):
    rows = (f"{name},{GATEWAY},town,pm25,50,{4 + at / 2000}\n" for at, name in enumerate(sensors))
    path.write_text("sensor_id,gateway_id,district_id,kind,lat,lon\n" + "".join(rows))
    return path


def create(root, vicinal):
    options = "--sensors", write_list(root / "first.csv", SENSORS), "--window", WINDOW_S, "--period", WINDOW_S
    subprocess.run([*vicinal, "init", root / "site", *map(str, options)], check=True)


def folder_of(site):
    return site.site / "data" / "gateways" / GATEWAY


def start_gateway(site, broker, settings):
    ports = {"port": broker.port, "http_port": site.spare_port}
    (site.site / "inputs.toml").write_text(INPUTS.format(token=TOKEN, **ports, **settings))
    site.start(GATEWAY)

    def listens():
        assert site.processes[GATEWAY].poll() is None, "the gateway has exited"
        with socket.socket() as probe:
            return not probe.connect_ex(("127.0.0.1", site.spare_port))

    until(listens, "the gateway to listen")


def status(site):
    """A gateway writes it as it stops."""
    return json.loads((folder_of(site) / "status.json").read_text())


def _post(site, document):
    request = urllib.request.Request(
        f"http://127.0.0.1:{site.spare_port}/v1/readings",
        json.dumps(document).encode(),
        {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json"},
    )
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).close()


def _holds(site, pattern, text):
    return any(text.encode() in path.read_bytes() for path in folder_of(site).glob(pattern))


def _start_s(site):
    return int(site.now_s()) // WINDOW_S * WINDOW_S


def _exact_mean(site, sensor, start_s):
    site.get(f"/v1/windows/{start_s}?wait=25")
    site.wait_until_exact([(sensor, start_s, None)])
    [row] = site.rows(f"/v1/sensors/{sensor}?stat=avg&at={start_s}")
    return row["mean"]


def _hears(site, broker, topic):
    """Returns the mean that the site publishes for a dust of 10."""
    site.get("/readyz")
    start_s = _start_s(site) + WINDOW_S
    time.sleep(start_s + 0.5 - site.now_s())

    def arrives():
        broker.publish(f"{topic}/up", {"id": "live", "time": start_s + 0.5, "dust": 10})
        return site.get(f"/v1/windows/{start_s}?wait=25") and site.is_exact("live", start_s)

    until(arrives, "a reading to arrive")
    return _exact_mean(site, "live", start_s)


def leave(site):
    """Ends with every process stopped, and returns what `take_up` must know.

    A gateway that `site.releases` names is upgraded after its first run.
    """
    with Mosquitto(site.root) as broker:
        site.start(*NODES)
        start_gateway(site, broker, FORMER)
        assert _hears(site, broker, "former") == 20
        site.stop(GATEWAY)
        site.releases.pop(GATEWAY, None)
        [former_id] = set(re.findall(rb"vicinal[0-9a-f]{16}", (folder_of(site) / "sessions").read_bytes()))
        broker.publish("former/up", {"id": "undated", "dust": 11})

        file = site.site / "gateways" / f"{GATEWAY}.json"
        unedited = file.read_bytes()
        site.run("apply", "--sensors", write_list(site.root / "second.csv", (*SENSORS, NEWCOMER)))
        file.write_bytes(unedited)
        start_s = _start_s(site) + 4 * WINDOW_S
        site.get(f"/v1/windows/{start_s - WINDOW_S}?wait=25")
        site.stop(*NODES)

        start_gateway(site, broker, PRESENT)
        _post(site, {"id": "spooled", "time": start_s + 0.5, "pm25": 12})
        broker.publish("former/up", {"id": NEWCOMER, "time": start_s + 0.5, "dust": 13})
        until(lambda: _holds(site, "strangers-*", NEWCOMER), "the message to be held")
        site.stop(GATEWAY)

        broker.publish("former/up", {"id": "undated-logged", "dust": 14})
        time.sleep(2 * WINDOW_S)
        start_gateway(site, broker, PRESENT)
        until(lambda: _holds(site, "messages/*.log", "undated-logged/"), "the message to be logged")
        _post(site, {"id": "logged", "time": start_s + 0.5, "pm25": 15})
        site.kill(GATEWAY)
    assert _holds(site, "messages/*.log", "undated-logged/")
    return {"now_s": int(site.now_s()) + 5, "start_s": start_s, "former_id": former_id.decode()}


@contextmanager
def _broker_with_former_queue(site, client_id, document):
    with Mosquitto(site.root) as broker:
        session, granted = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2, client_id, clean_session=False), []
        session.on_subscribe = lambda *_: granted.append(True)
        session.connect("127.0.0.1", broker.port)
        session.subscribe("former/#", qos=1)
        until(lambda: session.loop(0.1) or granted, "the former session")
        session.disconnect()
        broker.publish("former/up", document)
        yield broker


def take_up(site, left):
    """Every reading counts, by the settings of its time, and one with no time once it is released."""
    start_s = left["start_s"]
    queued = {"id": "queued", "time": start_s + 0.5, "dust": 16}
    with _broker_with_former_queue(site, left["former_id"], queued) as broker:
        site.start(*NODES)
        start_gateway(site, broker, PRESENT)
        means = {"spooled": 12, NEWCOMER: 26, "logged": 15, "queued": 32}
        assert {sensor: _exact_mean(site, sensor, start_s) for sensor in means} == means
        assert _hears(site, broker, "present") == 30

        def exact_means(sensor):
            rows = site.rows(f"/v1/sensors/{sensor}/history?stat=avg&from={start_s}&to={end_s}")
            return [row["mean"] for row in rows if row["status"] == "exact"]

        end_s = left["now_s"] // WINDOW_S * WINDOW_S
        assert exact_means("undated") == exact_means("undated-logged") == []
        site.run("release", "--gateway", GATEWAY, "--shift", 0)
        until(lambda: exact_means("undated") and exact_means("undated-logged"), "the released readings")
        assert (exact_means("undated"), exact_means("undated-logged")) == ([22], [28])
        site.stop(GATEWAY)
    assert (status(site)["withheld"], status(site)["refused"]) == (0, 0)
    assert not [notice for notice in status(site)["notices"] if "damaged" in notice]
