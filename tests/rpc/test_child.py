import asyncio
import os
import subprocess
import sys
from contextlib import suppress

import msgspec
import psutil
import pytest

from tests.live.test_supervisor import gone
from tests.node.tier import until
from vicinal.rpc.child import child
from vicinal.rpc.connection import RpcConnection


def test_a_child_imports_nothing_from_the_working_directory(tmp_path, monkeypatch):
    (tmp_path / "stray.py").write_text("open('imported', 'w').close()\n")
    monkeypatch.chdir(tmp_path)

    async def run():
        connection = RpcConnection("a child", msgspec.msgpack.Decoder())
        async with child("stray", [], connection):
            await connection.closed.wait()

    asyncio.run(run())
    assert not (tmp_path / "imported").exists()


BUSY = """
import pathlib, time
from vicinal.rpc.child import run_child

async def main(link):
    pathlib.Path("working").touch()
    time.sleep(600)

run_child(main)
"""
PARENT = """
import asyncio, msgspec
from vicinal.rpc.child import child
from vicinal.rpc.connection import RpcConnection

async def main():
    connection = RpcConnection("a child", msgspec.msgpack.Decoder())
    async with child("busy", [], connection) as pid:
        print(pid, flush=True)
        await connection.closed.wait()

asyncio.run(main())
"""


@pytest.mark.skipif(sys.platform != "linux", reason="elsewhere a child first finishes its job")
@pytest.mark.parametrize("working", [False, True])
def test_a_child_that_is_starting_or_busy_does_not_outlive_its_killed_parent(tmp_path, monkeypatch, working):
    (tmp_path / "busy.py").write_text(BUSY)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with subprocess.Popen([sys.executable, "-c", PARENT], cwd=tmp_path, stdout=subprocess.PIPE) as parent:
        orphan = psutil.Process(int(parent.stdout.readline()))
        try:
            until(lambda: not working or (tmp_path / "working").exists())
            parent.kill()
            until(lambda: gone([orphan]))
        finally:
            parent.kill()
            with suppress(psutil.NoSuchProcess):
                orphan.kill()
