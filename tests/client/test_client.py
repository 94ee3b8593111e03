"""The client finds a node that answers."""

import itertools
import socket
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import pytest

from tests.api.rig import START_S, Rig, W
from vicinal.api.feed.subscription import Subscription
from vicinal.client import Client, InputError, NotFound, NotPublished, Unauthorized, Unavailable


@pytest.fixture
def rig(tmp_path):
    with Rig(tmp_path / "site", secure=True) as started:
        started.publish(W)
        yield started


def test_it_fails_over_from_a_dead_node_and_from_one_without_a_majority(rig):
    client = rig.client()
    expected = client.districts()
    rig.stop("n1")
    assert client.districts() == expected
    assert client.transport.url == rig.url("n2")
    rig.cut |= set(rig.names)
    with pytest.raises(Unavailable, match=r"refused.*no majority"):
        rig.client(timeout_s=0.2).districts()


def test_it_leaves_a_node_that_accepts_connections_and_says_nothing(rig):
    rig.stop("n1")
    with socket.create_server(("127.0.0.1", rig.site.node("n1").port)):
        assert rig.client().district("d/0").num_rows == 6


def test_refusals_are_typed_and_not_retried(rig):
    client = rig.client(timeout_s=1000)
    with pytest.raises(NotFound, match="nowhere"):
        client.sensor("nowhere")
    with pytest.raises(NotPublished):
        client.window(START_S + 10, wait=0.1)
    with pytest.raises(InputError, match="confidence"):
        client.districts(confidence=2)
    with pytest.raises(InputError, match="time zone"):
        client.window(datetime(2023, 11, 15))
    with Client(rig.url("n1"), "wrong", rig.site.path / "ca.pem") as stranger, pytest.raises(Unauthorized):
        stranger.districts()
    with pytest.raises(InputError, match="https://"):
        Client("localhost:80")


def test_threads_share_a_client_and_a_wait_survives_its_node(rig):
    with Client.for_site(rig.site.path) as client, ThreadPoolExecutor(4) as pool:
        waits = [pool.submit(client.window, START_S + 10, wait=60) for _ in range(4)]
        client.districts()
        rig.stop("n1")
        rig.publish(W + 1)
        assert {wait.result().num_rows for wait in waits} == {90}


def test_changes_carry_on_from_node_to_node(rig):
    changes = rig.client().changes(scope="sensor", ids=["a/b"], stat="avg")

    def mark():
        change = next(changes)
        assert change.results.select(["id", "version"]).to_pylist() == [
            {"id": "a/b", "version": change.serial}
        ]
        return change.window_start.timestamp() - START_S, change.serial

    assert mark() == (0, 1)
    rig.stop("n1")
    rig.publish([W, W + 1])
    assert [mark(), mark()] == [(10, 1), (0, 2)]
    rig.stop("n2")
    rig.publish(W + 2)
    assert mark() == (20, 1)


def test_changes_pause_and_give_up_if_every_stream_ends_as_it_begins(rig, monkeypatch):
    streams = itertools.count()

    async def fail(_):
        if next(streams) > 30:
            monkeypatch.undo()
        raise Unavailable("the archive does not answer")

    monkeypatch.setattr(Subscription, "next", fail)
    with pytest.raises(Unavailable, match="no node can answer"):
        next(rig.client(timeout_s=0.3).changes())
