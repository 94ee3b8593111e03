"""The faults must really bite, or a pass would mean nothing."""

import os
import socket
import subprocess
import sys
import time

import pytest

from vicinal.site.provisioning.port_allocation import LOOPBACK
from vicinal.testing.chaos import fault_shim
from vicinal.testing.chaos.network import Condition, Network


@pytest.fixture
def line():
    """A network, and both ends of a connection that "a" opened to "b" through it."""
    network = Network(0)
    with socket.create_server((LOOPBACK, 0)) as server:
        port = network.route(("a", "b"), server.getsockname()[1])
        with socket.create_connection((LOOPBACK, port)) as near, server.accept()[0] as far:
            yield network, near, far
    network.close()


def heard(end, within_s):
    end.settimeout(within_s)
    try:
        return end.recv(100)
    except TimeoutError:
        return None


def test_a_one_way_cut_holds_bytes_until_it_heals(line):
    network, near, far = line
    network.impair([("a", "b")])
    near.sendall(b"out")
    far.sendall(b"back")
    assert (heard(near, 10), heard(far, 0.3)) == (b"back", None)
    network.heal()
    assert heard(far, 10) == b"out"


def test_datagrams_are_cut_blocked_repeated_and_rebound():
    network = Network(0)
    with socket.socket(type=socket.SOCK_DGRAM) as near, socket.socket(type=socket.SOCK_DGRAM) as far:
        far.bind((LOOPBACK, 0))
        near.connect((LOOPBACK, network.route(("a", "b"), far.getsockname()[1])))
        for condition in Condition(cut=True), Condition(barred=True), Condition(datagram_loss=1.0):
            network.impair([("a", "b")], condition)
            near.send(b"lost")
            assert heard(far, 0.3) is None
        network.impair([("a", "b")], Condition(repeat=1.0, rebind=1.0))
        near.send(b"out")
        far.settimeout(10)
        for data, sender in [far.recvfrom(100) for _ in range(2)]:
            far.sendto(data + b" and back", sender)
        assert heard(near, 10) == b"out and back"
    network.close()


def test_a_reset_loses_what_was_held(line):
    network, near, far = line
    network.impair([("a", "b")])
    near.sendall(b"out")
    network.heal(reset=True)
    assert heard(far, 10) == b""


@pytest.mark.parametrize(("way", "answer"), [(("a", "b"), None), (("b", "a"), b"back")])
def test_barring_cuts_only_the_connections_that_one_side_opened(line, way, answer):
    network, near, far = line
    network.impair([way], Condition(barred=True))
    far.sendall(b"back")
    assert heard(near, 10 if answer else 0.3) == answer


def test_a_nodes_children_get_its_clock_and_its_slow_disk(tmp_path):
    dial = fault_shim.open_dial(tmp_path / "dial")
    dial[fault_shim.CLOCK_S], dial[fault_shim.SYNC_S] = -86_400, 0.01
    fault_shim.write_hook(tmp_path / "hook")
    child = "import sqlite3, time; sqlite3.connect(':memory:').commit(); print(time.time())"
    node = f"import subprocess, sys; subprocess.run([sys.executable, '-P', '-c', {child!r}])"
    arguments = ([sys.executable, "-c", node], str(tmp_path / "hook"), str(tmp_path / "dial"))
    launch = f"from vicinal.testing.chaos import fault_shim; fault_shim.run_node(*{arguments!r})"
    before_s = time.time()
    told_s = float(subprocess.check_output([sys.executable, "-c", launch], env=os.environ))
    assert before_s <= told_s + 86_400 <= time.time()
    assert dial[fault_shim.SLOWED] == 1
