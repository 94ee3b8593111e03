import asyncio

import msgspec
import pytest
import uvloop

from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import Batch
from vicinal.gateway.uplink.http import Link
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.create import create_site
from vicinal.synth import make_city


def test_a_connection_that_closed_before_its_handshake_is_never_reused(tmp_path):
    city = make_city(4, 1)
    create_site(tmp_path / "site", city)
    file = GatewayFile.load(tmp_path / "site", city.gateway_ids[0])
    accepted = []

    class HangUp(asyncio.Protocol):
        def connection_made(self, transport):
            accepted.append(transport)
            transport.close()

    async def play():
        loop = asyncio.get_running_loop()
        connect = loop.create_connection

        async def connect_and_dawdle(*arguments):
            connected = await connect(*arguments)
            await asyncio.sleep(0.02)
            return connected

        loop.create_connection = connect_and_dawdle
        server = await loop.create_server(HangUp, "127.0.0.1", 0)
        address = msgspec.structs.replace(file.links[0], port=server.sockets[0].getsockname()[1])
        link = Link(msgspec.structs.replace(file, links=(address,)))
        for _ in range(10):
            with pytest.raises(Unavailable):
                await link.connect(0)
                await link.post(0, Batch(file.roster.gateway, 0.0, []))
        link.close()
        server.close()

    uvloop.run(play())
    assert len(accepted) == 10
