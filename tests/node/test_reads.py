"""Reads on real nodes, while others fail."""

import asyncio
import os
import signal
import sys
from contextlib import suppress
from types import SimpleNamespace
from unittest import mock

import psutil
import pytest

from tests.node.tier import Tier, status_of, until
from vicinal.aio import Background
from vicinal.client import Client, Unavailable
from vicinal.core.errors import VicinalError
from vicinal.core.timing import Timing
from vicinal.node.messages.reader import Confirm
from vicinal.node.reader import LastingAnswers
from vicinal.node.reads import ReadProcess, _pipe
from vicinal.replication.pack import packed
from vicinal.replication.store import FOREVER, Claim, StoredReport, Value, digest_of
from vicinal.replication.trust import Windows
from vicinal.storage.store import SqliteStore

pytestmark = pytest.mark.live


def succeeds(read):
    def attempt():
        with suppress(VicinalError):
            return read()

    return until(attempt)


def refusal(read, *arguments):
    """Its text, which may only be that a busy node was silent. An answer fails the test."""
    with pytest.raises(Unavailable) as refused:
        read(*arguments)
    return str(refused.value)


def is_degraded(client):
    return any("degraded" in problem for problem in succeeds(client.status)["problems"])


def test_with_one_node_down_and_another_restarted_the_feed_is_served_and_older_history_is_refused(tmp_path):
    tier = Tier(tmp_path / "site")
    gateway, urls = next(iter(tier.files)), tier.site.reader_urls()
    sensor = tier.files[gateway].roster.sensors[0]
    try:
        tier.start()
        with Client(urls[1], timeout_s=0) as client:
            window = int(succeeds(lambda: client.status()["now_s"])) - 1
            tier.deliver("n1", gateway, tier.report(gateway, window))
            until(lambda: all(tier.holds(node, gateway, window) for node in ("n1", "n2")))
            until(lambda: Client(urls[0]).status()["cells"][0]["caught_up"])
            tier.processes["n3"].send_signal(signal.SIGSTOP)
            tier.kill("n2")
            tier.start("n2")
            change = succeeds(lambda: next(client.changes(form="notice")))
            assert change.window_start.timestamp() > window
            until(lambda: "no earlier than" in refusal(client.sensor_history, sensor, window - 5, window + 1))
            assert is_degraded(client)
            tier.processes["n3"].send_signal(signal.SIGCONT)
            until(lambda: not is_degraded(client))
            table = succeeds(lambda: client.sensor_history(sensor, window, window + 1, stat="avg"))
            assert [(row["status"], row["mean"]) for row in table.to_pylist()] == [("exact", 20.0)]
            # Windows that the pair could not decide are filled in now, and may be announced first.
            starts = (each.window_start for each in client.changes(form="notice", cursor=change.cursor))
            assert next(start for start in starts if start >= change.window_start) > change.window_start
    finally:
        tier.kill()


def test_a_lasting_answer_ends_before_the_store_can_vouch_for_anything_newer(tmp_path):
    old, new = (Claim("c", 7, FOREVER, digest_of([(7, serial)])) for serial in (1, 2))

    async def scene():
        store = await SqliteStore.open(tmp_path, "c")
        await store.commit([Value(7, 1, b"", b"", b"")])
        replica = SimpleNamespace(state=SimpleNamespace(store=store))
        replica.holds = lambda claim: store.digest(claim.first, claim.end) == claim.digest
        cells = {"c": SimpleNamespace(replica=replica)}
        node = ReadProcess(
            [], cells, Background(), None, None, None, lambda _: None, lambda _: True, None, None, None
        )
        with _pipe() as (theirs, node._withdrawals):
            answers = LastingAnswers(theirs)

            def ask(claim):
                standing, told = answers.standing(), node._at_once(Confirm([claim], 1, alone=True))
                assert told.holds == [True] and told.lasting
                return standing

            ask(old).add(old)
            await store.add_reports(packed([StoredReport.of(8, b"report")]))
            assert answers.standing() == {old}
            late = ask(old)
            committing = asyncio.create_task(store.commit([Value(7, 2, b"", b"", b"")]))
            while not replica.holds(new):
                await asyncio.sleep(0)
            assert answers.standing() == set()
            late.add(old)
            assert answers.standing() == set()
            await committing
            for change in (node.configured, lambda: [node.withdraw() for _ in range(100_000)]):
                ask(new).add(new)
                change()
                assert answers.standing() == set()
            ask(new).add(new)
            await store.close()
            assert answers.standing() == set()

    with mock.patch("vicinal.node.reader.LASTING_S", 3600):
        asyncio.run(scene())


def test_a_resting_cell_does_not_speak_for_its_peers():
    replica = SimpleNamespace(
        voting=SimpleNamespace(trusted=Windows().and_from(0)),
        peers=SimpleNamespace(heard=dict),
        gaps=SimpleNamespace(readable=Windows().and_from(0)),
    )
    cells = {"c": SimpleNamespace(replica=replica, resting=True)}
    assert ReadProcess._trusted_from(SimpleNamespace(_cells=cells)) == {"c": [0]}


NOTE_IMPORTS = """
import sys

def note(event, details):
    if event == "import" and details[0] in ("numpy", "aiohttp"):
        with open({path!r}, "a") as file:
            print(details[0], file=file)

sys.addaudithook(note)
"""


@pytest.mark.skipif(sys.platform != "linux", reason="elsewhere each child is a new interpreter")
def test_a_node_loads_its_code_once_and_is_ready_only_with_a_worker_for_history(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(NOTE_IMPORTS.format(path=str(tmp_path / "imports")))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    # With such windows no span ends, which would start one more child to sum it.
    tier, base = Tier(tmp_path / "site", nodes=1, timing=Timing(3600, 3600)), os.nice(0)
    at_work = {"vicinal.node.reader": 9, "vicinal.api.worker_main": 9, "vicinal.node.workers.main": 7}

    def running():
        children = psutil.Process(tier.processes["n1"].pid).children(recursive=True)
        return {(" ".join(each.cmdline()).split()[2], each.nice()) for each in children}

    tier.start()
    try:
        until(lambda: status_of(f"{tier.site.reader_urls()[0]}/readyz")[0] == 200)
        assert ("vicinal.api.worker_main", min(base + 9, 19)) in running()
        until(lambda: running() == {(name, min(base + more, 19)) for name, more in at_work.items()})
        assert (tmp_path / "imports").read_text().split() == ["numpy", "aiohttp"]
    finally:
        tier.kill()
