"""The client gets its answer from a sound node, whatever is wrong with the first that it asks."""

import os
import signal

import pytest

from tests.api.rig import START_S, Rig, W
from vicinal.api import workers
from vicinal.client.survey import survey
from vicinal.core.errors import Damaged
from vicinal.schema.errors import Unauthorized

METHODS = {
    "districts": lambda client: client.districts(),
    "sensor": lambda client: client.sensor("s9"),
    "window": lambda client: client.window(START_S),
    "history": lambda client: client.sensor_history("s9", START_S, START_S + 20),
    "hours": lambda client: client.district_history("d/0", START_S, START_S + 3600, step="hour"),
    "point": lambda client: client.point(50.002, 5.0),
    "sensors": lambda client: client.sensors(),
    "outages": lambda client: client.outages(),
    "gaps": lambda client: client.transport.get("/v1/gaps"),
}


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("sound") / "site") as rig:
        rig.publish([W, W + 1])
        yield rig


def node_of(rig, name):
    return rig.protocols[name].handler.args[0]


def refuse(rig, name, error, monkeypatch):
    def admits(_):
        raise error

    monkeypatch.setattr(node_of(rig, name), "admits", admits)


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("fault", ["damaged", "cut off"])
def test_every_method_leaves_a_node_that_runs_and_cannot_answer(rig, monkeypatch, fault, method):
    if fault == "damaged":
        refuse(rig, "n1", Damaged("the sensor list is cut short"), monkeypatch)
    else:
        monkeypatch.setattr(rig, "cut", {"n1"})
    client = rig.client(timeout_s=60)
    METHODS[method](client)
    assert client.transport.url != rig.url("n1")


def test_it_leaves_a_node_whose_worker_is_stuck_and_that_node_recovers(rig, monkeypatch):
    monkeypatch.setattr(workers, "STUCK_S", 1.0)
    expected = METHODS["hours"](rig.client("n1", timeout_s=60))
    for worker in node_of(rig, "n1").workers._all:
        if worker._connection:
            os.kill(worker._pid, signal.SIGSTOP)
    path = f"/v1/districts/d%2F0/history?step=hour&from={START_S}&to={START_S + 3600}"
    status, body = rig.raw(path)
    assert status in (200, 503), body
    assert METHODS["hours"](rig.client("n1", timeout_s=60)) == expected


def test_a_survey_shows_the_node_that_refuses_a_token_and_fails_only_if_all_do(rig, monkeypatch):
    refuse(rig, "n1", Unauthorized("this token is unknown"), monkeypatch)
    found = survey(rig.client().transport, rig.names)
    assert [node.error for node in found.nodes] == ["this token is unknown", None, None]
    assert not found.healthy
    for name in "n2", "n3":
        refuse(rig, name, Unauthorized("this token is unknown"), monkeypatch)
    with pytest.raises(Unauthorized):
        survey(rig.client().transport, rig.names)
