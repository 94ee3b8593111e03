import asyncio
import os
import subprocess
import sys
from contextlib import suppress

import msgspec
import psutil
import pytest

from tests.live.waiting import gone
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
import asyncio, msgspec, sys
from vicinal.rpc.child import child
from vicinal.rpc.connection import RpcConnection
from vicinal.rpc.prefork import preforked

async def main():
    connection = RpcConnection("a child", msgspec.msgpack.Decoder())
    async with child("busy", [], connection) as pid:
        print(pid, flush=True)
        await connection.closed.wait()

with preforked(*sys.argv[1:]):
    asyncio.run(main())
"""


@pytest.mark.skipif(sys.platform != "linux", reason="elsewhere a child first finishes its job")
@pytest.mark.parametrize("working", [False, True])
@pytest.mark.parametrize("forks", [[], ["busy"]])
def test_a_child_that_is_starting_or_busy_does_not_outlive_its_killed_parent(
    tmp_path, monkeypatch, working, forks
):
    (tmp_path / "busy.py").write_text(BUSY)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with subprocess.Popen(
        [sys.executable, "-c", PARENT, *forks], cwd=tmp_path, stdout=subprocess.PIPE
    ) as parent:
        orphan = psutil.Process(int(parent.stdout.readline()))
        try:
            until(lambda: not working or (tmp_path / "working").exists())
            parent.kill()
            until(lambda: gone([orphan]))
        finally:
            parent.kill()
            with suppress(psutil.NoSuchProcess):
                orphan.kill()


TELLING = """
import os, sys

def is_open(descriptor):
    return os.path.exists(f"/proc/self/fd/{descriptor}")

link, shared = map(int, sys.argv[1:])
others = set(filter(is_open, range(3, 100))) - {link, shared}
os.write(shared, f"{'msgspec' in sys.modules} {os.environ['MALLOC_ARENA_MAX']} {len(others)}".encode())
"""
ASKING = """
import asyncio, msgspec, os, psutil, sys
from vicinal.rpc.child import child
from vicinal.rpc.connection import RpcConnection
from vicinal.rpc.prefork import preforked

async def ask():
    connection, (ours, theirs) = RpcConnection("a child", msgspec.msgpack.Decoder()), os.pipe()
    async with child("telling", [str(theirs)], connection, 0, [theirs], {"MALLOC_ARENA_MAX": "3"}):
        os.close(theirs)
        print(os.read(ours, 100).decode())

os.pipe()
with preforked("unused", "telling"):
    for fork in psutil.Process().children() if "killed" in sys.argv else ():
        fork.kill()
        os.waitid(os.P_PID, fork.pid, os.WEXITED | os.WNOWAIT)
    asyncio.run(ask())
    asyncio.run(ask())
print(psutil.Process().children())
"""


@pytest.mark.skipif(sys.platform != "linux", reason="elsewhere nothing is forked")
@pytest.mark.parametrize("fate", ["used", "killed"])
def test_a_fork_has_its_parents_code_and_is_otherwise_like_the_child_that_follows_it(
    tmp_path, monkeypatch, fate
):
    (tmp_path / "telling.py").write_text(TELLING)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.delenv("MALLOC_ARENA_MAX", raising=False)
    told = subprocess.check_output([sys.executable, "-c", ASKING, fate], text=True)
    assert told.splitlines() == [f"{fate == 'used'} 3 0", "False 3 0", "[]"]
