import asyncio

import pytest
from msgspec.structs import replace

from tests.site.cities import grid_city
from vicinal.aio import Background
from vicinal.core.errors import Unavailable
from vicinal.node.rpc.peers import SITE, Mesh
from vicinal.replication.reconfiguration.messages import AskAcceptor
from vicinal.site.auth.tokens import Access
from vicinal.site.provisioning.create import create_site


def test_a_peer_that_accepts_connections_but_is_paused_is_not_flooded_with_handshakes(tmp_path):
    site, accepted = create_site(tmp_path, grid_city(4)), []

    def accept():
        accepted.append(asyncio.Protocol())
        return accepted[-1]

    async def dial():
        paused = await asyncio.get_running_loop().create_server(accept, "127.0.0.1", 0)
        async with paused, Background() as background:
            mesh = Mesh(site, "n1", Access(site.path), background)
            mesh.callers["n2"] = replace(site.node("n2"), link_port=paused.sockets[0].getsockname()[1])
            with pytest.raises(Unavailable, match="timed out"):
                await mesh.call("n2", SITE, AskAcceptor(False), 60)

    asyncio.run(dial())
    assert 1 <= len(accepted) <= 5
