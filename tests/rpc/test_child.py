import asyncio

import msgspec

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
