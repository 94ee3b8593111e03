"""The simulated system behaves as a real one would. Each story runs in an interpreter of its own."""

import asyncio
import os
import signal
import sqlite3
import subprocess
import sys
import time
from pathlib import Path

import pytest

from verification.simulation.whole.outcome import ROOT
from verification.simulation.whole.system import disk, install, kernel, network
from vicinal.site.files import sync, write_atomic
from vicinal.site.locks import lock_folder
from vicinal.testing.chaos.network import CUT


@pytest.mark.skipif(sys.platform != "linux", reason="the simulated system needs epoll and /proc")
@pytest.mark.parametrize(
    "name", ["power_cut", "power_cut_in_a_database", "kill_and_pause", "partition_and_crash"]
)
def test_story(name, tmp_path):
    command = [sys.executable, "-um", "tests.simulation.test_system", name, tmp_path]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def power_cut(world):
    outcomes = set()
    for number in range(60):
        log, named = world.folder / f"log{number}", world.folder / f"named{number}"
        write_atomic(log, b"synced")
        with log.open("ab") as file:
            file.write(b" and more")
        named.write_bytes(b"its folder is not synced")
        sync(named)
        world.disk.lose_unsynced()
        assert log.read_bytes().startswith(b"synced") and b"synced and more".startswith(log.read_bytes())
        outcomes |= {log.read_bytes(), named.exists()}
    assert outcomes > {b"synced", b"synced and more", True, False}


def power_cut_in_a_database(world):
    def write(path):
        database = sqlite3.connect(path, isolation_level=None)
        database.executescript("PRAGMA journal_mode = WAL; CREATE TABLE rows (name)")
        sync(path.parent)
        for setting in ("FULL", "NORMAL"):
            for statement in (
                f"PRAGMA synchronous = {setting}",
                "BEGIN",
                f"INSERT INTO rows VALUES ('{setting}')",
            ):
                database.execute(statement)
            database.execute("COMMIT")
        time.sleep(10)

    outcomes = set()
    for path in (world.folder / f"{number}.db" for number in range(20)):
        writer = world.start("here", write, path)
        time.sleep(1)
        writer.kill()
        world.disk.lose_unsynced()
        outcomes.add(sqlite3.connect(path).execute("SELECT group_concat(name) FROM rows").fetchone()[0])
    assert outcomes == {"FULL", "FULL,NORMAL"}


def kill_and_pause(world):
    ticks = []

    def tick():
        with lock_folder(world.folder):
            try:
                while True:
                    ticks.append(time.sleep(1))
            finally:
                ticks.clear()

    process = world.start("there", tick)
    for number in (signal.SIGSTOP, signal.SIGCONT, signal.SIGKILL):
        time.sleep(3.5)
        process.send_signal(number)
    time.sleep(3600)
    assert len(ticks) == 7 and process.returncode == -signal.SIGKILL
    lock_folder(world.folder)


def partition_and_crash(world):
    async def echo(reader, writer):
        while data := await reader.read(100):
            writer.write(data)

    async def serve():
        await (await asyncio.start_server(echo, "127.0.0.1", 8400)).serve_forever()

    async def call():
        reader, writer = await asyncio.open_connection("127.0.0.1", 8400)
        world.network.set_conditions({("there", "here"): CUT})
        writer.write(b"held up")
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(reader.read(100), 60)
        world.network.set_conditions({})
        assert await reader.read(100) == b"held up"
        server.kill()
        assert await reader.read(100) == b""
        with pytest.raises(ConnectionRefusedError):
            await asyncio.open_connection("127.0.0.1", 8400)

    server = world.start("there", lambda: asyncio.run(serve()))
    time.sleep(1)
    asyncio.run(call())


class World:
    def __init__(self, folder):
        self.folder, self.kernel = folder, kernel.Kernel(0, 1e9)
        self.network, self.disk = network.Network(self.kernel), disk.Disk(self.kernel, folder)
        machines, output = {name: kernel.Machine(name, 0.0) for name in ("here", "there")}, sys.stdout
        for name, machine in machines.items():
            machine.party, machine.disk = name, self.disk if name == "here" else None
        self._process = lambda name: kernel.Process(self.kernel, machines[name], name, output)
        self.kernel.process = self._process("here")
        install.install(self.kernel, self.network, folder)

    def start(self, machine, function, *arguments):
        (process := self._process(machine)).start(lambda: function(*arguments))
        return process


if __name__ == "__main__":
    leave, world = os._exit, World(Path(sys.argv[2]))
    world.kernel.run(first := world.start("here", globals()[sys.argv[1]], world))
    leave(first.returncode)
