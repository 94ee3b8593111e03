"""Tokens, limits, the description, metrics and the processes behind them."""

import asyncio
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import msgspec
import psutil
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families
from rich.console import Console
from yarl import URL

from tests.api.rig import DARK, REMOTE, START_S, Rig, Stream, W, until
from tests.node.virtual import run_virtual
from tests.site.cities import vicinal
from vicinal.api.feed import sse
from vicinal.api.http import admission, server, turns
from vicinal.api.http.routing import JSON
from vicinal.api.workers import Worker, Workers
from vicinal.client import Client
from vicinal.client.display import display
from vicinal.client.survey import survey
from vicinal.core.reports.report import BATCH_BYTES_MAX
from vicinal.site.auth import credentials, tokens
from vicinal.site.auth.ca import Authority
from vicinal.site.auth.grants import read_grants, write_grants
from vicinal.site.auth.tls import client_context
from vicinal.site.files import write_atomic
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.settings import Node, write_settings
from vicinal.web import page

ROOT = Path(__file__).parents[2]
OWN = [route for route in server.routes() if not re.search(r"\.(alerts|web)", route.handler.__module__)]


def example(route, rig):
    if route.path.startswith("/v1/blocks"):
        return rig.get("/v1/latest")["cells"][0]["url"]
    if route.path == "/v1/point":
        return "/v1/point?lat=50&lon=5"
    name = "s9" if "sensors" in route.path else "school" if "places" in route.path else "d%2F0"
    path = re.sub(
        r"\{(\w+)\}", lambda m: {"id": name, "start": "latest", "cell": "p1-c1"}.get(m[1], "x"), route.path
    )
    is_ranged = path.endswith(("blocks", "hours", "days"))
    return path + (f"?from={START_S}&to={START_S + 30}" if is_ranged else "")


def test_reads_need_a_reader_token(town):
    gateway = GatewayFile.load(town.site.path, "g0").token
    for route in server.routes(page.ROUTES):
        if not route.public or route.method == "POST":
            for headers in ({}, {"Authorization": "Bearer x"}):
                assert town.raw(example(route, town), headers=headers, method=route.method)[0] == 401, (
                    route.path
                )
    assert town.raw("/v1/districts", headers={"Authorization": f"Bearer {gateway}"})[0] == 401
    for path in ("/healthz", "/readyz", "/openapi.json"):
        assert town.raw(path, headers={})[0] == 200


def test_a_revoked_token_stops_reads_and_streams(tmp_path, monkeypatch):
    monkeypatch.setattr(sse, "HEARTBEAT_S", 0.05)
    with Rig(tmp_path / "site", secure=True) as rig, Stream(rig) as stream:
        grants = read_grants(rig.site.path)
        write_grants(rig.site.path, [grant for grant in grants if grant.role != tokens.Role.READER])
        until(lambda: rig.raw("/v1/districts")[0] == 401)
        until(lambda: stream.event()[0] == "unavailable")


def test_a_rotated_token_is_warned_of_and_then_told_that_it_has_ended(tmp_path):
    with Rig(tmp_path / "site", secure=True) as rig:
        old = {"Authorization": f"Bearer {tokens.reader_token(rig.site.path)}"}
        credentials.rotate(rig.site, tokens.Role.READER, "default", 3600)
        (warning,) = rig.get("/v1/status")["warnings"]
        assert "reader default ends at" in warning and warning in vicinal("status", rig.site.path)
        grants = [replace(g, until_s=g.until_s and 1.0) for g in read_grants(rig.site.path)]
        write_grants(rig.site.path, grants)
        until(lambda: b"ended at 1970" in rig.raw("/v1/cells", headers=old)[1])
        assert rig.get("/v1/status")["warnings"] == []
        assert b"send a reader token" in rig.raw("/v1/cells", headers={})[1]


def test_browsers_see_the_citys_certificate_and_the_sites_own_clients_still_connect(tmp_path):
    def install(authority):
        (tmp_path / authority).mkdir()
        pem = Authority.create(tmp_path / authority, authority).issue(Node("www", "127.0.0.1", 1, 2))[0]
        write_atomic(rig.site.path / "city.pem", pem)

    def trusted_by(authority):
        with Client(rig.url("n1"), ca=client_context(tmp_path / authority), timeout_s=0) as browser:
            return browser.get("/healthz")

    rig = Rig(tmp_path / "site", secure=True)
    install("first")
    write_settings(rig.site.path, replace(rig.site.settings, reader_certificate="city.pem"))
    with rig, Client.for_site(rig.site.path) as own:
        assert trusted_by("first") and own.status()["problems"] == []
        install("renewed")
        assert trusted_by("renewed")
        (rig.site.path / "city.pem").write_text("half a file")
        assert trusted_by("renewed")
        assert "city.pem" in own.status()["problems"][0]


def test_the_errors_of_reports_are_described_as_they_are(town):
    described = town.get("/openapi.json")["paths"]["/v1/reports"]["post"]["responses"]
    headers = {"Authorization": f"Bearer {GatewayFile.load(town.site.path, 'g0').token}"}
    for sent, body in (({}, b""), (headers, bytes(BATCH_BYTES_MAX + 1))):
        with town.open("/v1/reports", headers=sent, method="POST", body=body) as response:
            assert list(described[str(response.status)]["content"]) == [response.headers.get_content_type()]


def test_reports_are_forwarded_up_to_their_limit(town):
    headers = {"Authorization": f"Bearer {GatewayFile.load(town.site.path, 'g0').token}"}
    status, body = town.raw("/v1/reports", headers=headers, method="POST", body=b"abc")
    assert (status, msgspec.msgpack.decode(body)) == (
        200,
        {"authorization": headers["Authorization"], "size": 3},
    )
    assert town.raw("/v1/reports", headers=headers, method="POST", body=bytes(BATCH_BYTES_MAX + 1))[0] == 413


def test_a_page_from_one_node_may_read_another(town):
    with town.open("/v1/changes", headers={"Origin": town.url("n2")}, method="OPTIONS") as response:
        assert (response.status, response.getheader("Access-Control-Allow-Origin")) == (204, "*")
    with town.open("/v1/districts") as response:
        assert response.getheader("Cache-Control") == "no-store"


def test_a_reader_over_its_rate_is_refused_but_probes_are_not(rig, monkeypatch):
    monkeypatch.setattr(admission, "READS_PER_S", 2)
    until(lambda: rig.raw("/v1/cells")[0] == 429)
    rig.get("/healthz")
    until(lambda: rig.raw("/v1/cells")[0] == 200)


@pytest.fixture
def shedding(monkeypatch):
    """Every read has to wait for its turn, and has waited too long."""
    monkeypatch.setattr(turns, "WAIT_S_MAX", -1.0)
    monkeypatch.setattr(turns, "CROWD", 0)
    monkeypatch.setattr(turns.Turns, "_room", property(lambda _: 0, lambda *_: None), raising=False)


def test_a_node_that_sheds_reads_still_gives_its_status_and_metrics(rig, shedding):
    paths = "/v1/cells", "/v1/sensors/s9", "/v1/status", "/metrics", "/healthz"
    assert [rig.raw(path)[0] for path in paths] == [503, 503, 200, 200, 200]


def test_status_does_not_call_a_node_down_that_has_no_room_even_for_that(rig, monkeypatch):
    monkeypatch.setattr(admission.Gate, "free", 0)
    monkeypatch.setattr(admission, "MONITOR_READS_PER_S", 0.5)
    with Client.for_site(rig.site.path) as client:
        found = survey(client.transport, rig.names)
    with (console := Console(width=200)).capture() as shown:
        console.print(*display(found))
    assert shown.get().count("overloaded: ") == 3 and "down" not in shown.get() and not found.healthy


def test_the_description_is_true_to_the_routes(town):
    paths = town.get("/openapi.json")["paths"]
    documented = "".join(path.read_text(encoding="utf-8") for path in (ROOT / "docs").glob("*.md"))
    assert {(path, method.upper()) for path in paths for method in paths[path]} == {
        (route.path, route.method) for route in server.routes(page.ROUTES)
    }
    for route in OWN:
        assert route.path in documented
        assert all(re.search(f"`{param.name}[`=]", documented) for param in route.params), route.path
        if route.method == "GET" and not route.path.endswith(("nowcast", "outages/{id}", "whatif")):
            operation = paths[route.path]["get"]
            with town.open(example(route, town)) as response:
                assert response.status == 200, route.path
                media = response.headers.get_content_type()
                assert media in operation["responses"]["200"]["content"]
                if media == JSON and route.answer:
                    body = msgspec.json.decode(response.read())
                    assert (
                        body.items()
                        <= msgspec.json.decode(
                            msgspec.json.encode(msgspec.convert(body, route.answer, str_keys=True))
                        ).items()
                    )
            for param in operation["parameters"]:
                for value in param["schema"].get("enum", ()):
                    name = {"sensor": "s9", "place": "school"}.get(value)
                    more = {"id": name} if route.path == "/v1/history" and name else {}
                    url = URL(example(route, town), encoded=True).update_query({param["name"]: value} | more)
                    with town.open(str(url)) as response:
                        assert response.status == 200, (route.path, value)


def test_every_reference_in_the_description_resolves(town):
    status, body = town.raw("/openapi.json")
    components = msgspec.json.decode(body)["components"]
    references = re.findall(r'"\$ref":"#/components/(\w+)/([^"]+)"', body.decode())
    assert status == 200 and references
    assert all(name in components[group] for group, name in references)


def samples(rig):
    status, body = rig.raw("/metrics")
    assert status == 200
    return [sample for family in text_string_to_metric_families(body.decode()) for sample in family.samples]


def test_metrics_hold_all_that_the_example_rules_and_the_manual_use(town):
    town.get("/v1/districts")
    found = samples(town)
    for file in ("deploy/prometheus/rules.yml", "docs/monitoring.md"):
        used = set(re.findall(r"vicinal_\w+", (ROOT / file).read_text(encoding="utf-8")))
        assert used and used <= {re.sub("_bucket$", "", sample.name) for sample in found}
    assert [sample.value for sample in found if sample.name == "vicinal_silent_gateways"] == [2]
    known = {sample.labels["district"] for sample in found if sample.name.startswith("vicinal_district_pm25")}
    assert known == {"d/0", "d/2"}


def test_metrics_and_status_answer_without_a_majority(rig):
    rig.publish(W)
    rig.publish([W + 1, W + 2], silent=[DARK])
    rig.await_worker("n1")
    assert [each["gateway"] for each in rig.get("/v1/status")["silent_gateways"]] == ["g1"]
    rig.publish(W + 4, silent=[DARK, REMOTE])
    rig.cut |= set(rig.names)
    values = {sample.name: sample.value for sample in samples(rig)}
    assert (values["vicinal_majority"], values["vicinal_readable"]) == (0, 0)
    assert not any(name.startswith("vicinal_district") for name in values)
    silent = {each["gateway"]: each["since"][11:19] for each in rig.get("/v1/status")["silent_gateways"]}
    assert silent == {"g1": "00:00:10", "g2": "00:00:40"}


def test_workers_are_replaced_when_they_die_and_end_with_the_service(tmp_path):
    def workers():
        children = psutil.Process().children()
        return [
            child
            for child in children
            if child.status() != "zombie" and str(tmp_path / "site") in child.cmdline()
        ]

    with Rig(tmp_path / "site") as rig:
        rig.publish(W)
        rig.stop("n2", "n3")
        answer = rig.get("/v1/sensors/s9/history")
        (worker,) = workers()
        os.kill(worker.pid, signal.SIGKILL)
        until(lambda: rig.raw("/v1/sensors/s9/history")[0] == 200)
        assert rig.get("/v1/sensors/s9/history") == answer
    assert workers() == []


def endless(catalog):
    (catalog.data_dir / "working").write_text(str(os.getpid()))
    signal.pause()


def test_a_worker_ends_in_mid_job_when_its_parent_goes(town, tmp_path):
    parent = f"""
import asyncio
from tests.api.test_service import endless
from vicinal.api.workers import Worker
asyncio.run(Worker({str(town.site.path)!r}, {str(tmp_path)!r}).run(endless))"""
    with subprocess.Popen(
        [sys.executable, "-c", parent], env=os.environ | {"PYTHONPATH": str(ROOT)}
    ) as process:
        try:
            note = tmp_path / "working"
            worker = psutil.Process(int(until(lambda: note.exists() and note.read_text())))
        finally:
            process.kill()
    until(lambda: not psutil.pid_exists(worker.pid) or worker.status() == "zombie")


@pytest.mark.parametrize(("share", "children"), [(0.01, 1), (0.3, 1), (1.0, 2)])
def test_a_second_worker_starts_only_if_the_first_is_getting_a_core(monkeypatch, tmp_path, share, children):
    started = set()

    async def call(worker, *_):
        started.add(worker)
        await asyncio.sleep(1)

    async def story():
        pool, loop = Workers(tmp_path, tmp_path), asyncio.get_running_loop()
        monkeypatch.setattr(Worker, "cpu_s", lambda worker: share * loop.time() * (worker in started), False)
        await asyncio.gather(*(pool.run(niceness) for _ in range(3)))
        await pool.close()

    monkeypatch.setattr(Worker, "call", call)
    run_virtual(story())
    assert len(started) == children


def niceness(_):
    return os.nice(0)


def test_a_worker_has_the_priority_of_other_reads(town, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(ROOT))

    async def at_work():
        pool = Workers(town.site.path, tmp_path)
        try:
            return await pool.run(niceness)
        finally:
            await pool.close()

    assert asyncio.run(at_work()) == os.nice(0)


def test_metrics_do_not_wait_for_a_worker(town, monkeypatch):
    monkeypatch.setattr(Workers, "run", lambda *_, **__: asyncio.Event().wait())
    assert [sample.value for sample in samples(town) if sample.name == "vicinal_silent_gateways"] == [2]
