"""The API and the client keep to the parameters and limits that their pages state."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from tests.api.rig import START_S, Rig, W, until
from tests.web.town import grid_city
from vicinal.api.history import pages
from vicinal.api.http import admission, streaming, transfers
from vicinal.client import Unavailable
from vicinal.client.transport import Transport


@pytest.fixture
def cells(tmp_path):
    with Rig(tmp_path / "site", city=grid_city(12, 12, 48), sensors_max=50) as rig:
        assert len(rig.site.plans[0].cells) == 3
        rig.publish(W)
        yield rig


@pytest.mark.parametrize("path", ["/v1/sensors/s9", "/v1/districts/d%2F0"])
def test_the_accept_header_works_for_one_district_or_sensor(rig, path):
    rig.publish(W)
    assert rig.raw(path, headers={"Accept": "text/csv"}) == rig.raw(f"{path}?format=csv")


@pytest.mark.parametrize(
    ("accept", "form"),
    [
        ("application/json, text/csv;q=0.1", "json"),
        ("text/csv;q=0", "json"),
        ("text/csv; q=0.5, */*", "json"),
        ("text/html,application/xml;q=0.9,*/*;q=0.8", "json"),
        ("application/geo+json;q=0.5, Text/CSV;charset=utf-8;q=0.9", "csv"),
        ("text/csv, */*", "csv"),
        ("text/*", "csv"),
    ],
)
def test_the_accept_header_is_read_with_its_weights(rig, accept, form):
    rig.publish(W)
    assert rig.raw("/v1/districts", headers={"Accept": accept}) == rig.raw(f"/v1/districts?format={form}")


def test_the_common_parameters_and_times_in_small_letters_are_taken(rig):
    rig.publish(range(W, W + 360))
    assert rig.get("/v1/suspects?kind=pm25&format=json") == {"suspects": []}
    nowcast = "/v1/districts/d%2F0/nowcast"
    assert rig.get(f"{nowcast}?kind=pm25&stat=avg&format=json") == rig.get(nowcast)
    assert "kind" in rig.get(f"{nowcast}?kind=noise", expect=400)["detail"]
    assert rig.get("/v1/sensors/s9?at=2023-11-15t00:00:00z") == rig.get(f"/v1/sensors/s9?at={START_S}")


def test_an_answer_that_there_is_no_room_to_send_is_refused_before_it_begins(rig, monkeypatch):
    rig.publish(W)
    monkeypatch.setattr(streaming, "PIECE_BYTES", 100)
    monkeypatch.setattr(transfers, "SENDING_BYTES_MAX", 100)
    sending = transfers.Transfers.sending

    @contextlib.contextmanager
    def beside_another(shared, *given):
        with sending(shared, [b"another's"]), sending(shared, *given) as transfer:
            yield transfer

    monkeypatch.setattr(transfers.Transfers, "sending", beside_another)
    assert rig.get("/v1/windows/latest", expect=503)["error"] == "overloaded"


def test_a_reader_in_wait_counts_once_however_many_cells_it_waits_for(cells, monkeypatch):
    inside, enter = [], admission.Gate.__enter__

    def entering(gate):
        enter(gate)
        if "waiting for a window" in gate._what:
            inside.append(gate.inside)

    monkeypatch.setattr(admission.Gate, "__enter__", entering)
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(cells.get, f"/v1/windows/{START_S + 10}?wait=30")
        until(lambda: inside)
        time.sleep(0.3)
        cells.publish(W + 1)
        assert answer.result()["results"] and max(inside) == 1


def test_the_limit_on_rows_counts_those_that_would_be_sent(cells, monkeypatch):
    path = "/v1/windows/latest?scope=sensor&stat=avg,sum,leq"
    rows = len(cells.get(path)["results"])
    for limit, status in ((rows, 200), (rows - 1, 400)):
        monkeypatch.setattr(admission, "JSON_ROWS_MAX", limit)
        assert cells.raw(path)[0] == status


def test_the_client_pages_the_most_ids_of_the_greatest_length(tmp_path, monkeypatch):
    monkeypatch.setitem(pages.PAGE, "window", 2)
    city = grid_city(15, 15, 225, lambda name: name + "я" * 90 * name.startswith("s"))
    with Rig(tmp_path / "site", city=city, secure=True) as rig:
        rig.publish(range(W, W + 5))
        table = rig.client().history("sensor", city.sensor_ids[:200], START_S, START_S + 50, stat="avg")
    assert table.num_rows == 200 * 5


def test_the_client_gives_up_on_frozen_nodes_at_its_timeout(monkeypatch):
    now_s = 0.0

    def pass_time(seconds):
        nonlocal now_s
        now_s += seconds

    def frozen(_url, _path, patience_s):
        pass_time(2 * patience_s)
        raise Unavailable("timed out")

    transport = Transport([f"http://n{number}" for number in range(3)], None, None, 10.0)
    monkeypatch.setattr(transport, "get_from", frozen)
    monkeypatch.setattr(
        "vicinal.client.transport.time", SimpleNamespace(monotonic=lambda: now_s, sleep=pass_time)
    )
    with pytest.raises(Unavailable, match="no node can answer"):
        transport.get("/v1/districts")
    assert 10 <= now_s < 11
