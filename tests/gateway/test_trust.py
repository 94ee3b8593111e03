"""A gateway takes no receipt from a node whose certificate was revoked."""

import asyncio
import time

import pytest

from tests.gateway.centre import Centre
from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import Batch, Receipt, Revocation
from vicinal.core.timing import Timing
from vicinal.gateway.uplink.http import Link
from vicinal.gateway.uplink.trust import Trust
from vicinal.site.auth import credentials
from vicinal.site.auth.tokens import Access, Role
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.bundle import bundle


@pytest.fixture
def centre(tmp_path):
    centre = Centre(tmp_path, Timing())
    centre.data.mkdir()
    credentials.revoke(centre.site, Role.NODE, centre.file.links[0].name)
    return centre


def answering(centre, file):
    """Which replicas a gateway that has just started takes a receipt from."""

    async def answers(link, replica):
        try:
            await link.connect(replica)
            return bool(await link.post(replica, Batch("g", time.time(), [])))
        except Unavailable as error:
            assert "revoked" in str(error)
            return False

    async def run():
        link = Link(file, centre.data)
        async with centre.running():
            found = [await answers(link, replica) for replica in range(3)]
            link.close()
            return found

    return asyncio.run(run())


def test_a_renewed_bundle_tells_it(centre, tmp_path):
    bundle(centre.site, Role.GATEWAY, "g", tmp_path / "renewed")
    assert answering(centre, GatewayFile.load(tmp_path / "renewed", "g")) == [False, True, True]


def test_another_node_tells_it_once_and_for_good(centre):
    access, trust = Access(centre.site.path), Trust(centre.file, centre.data)
    trust.hear(Receipt(0.0, [], revocations=access.revocations(trust.digest)))
    assert not access.revocations(trust.digest)
    assert answering(centre, centre.file) == [False, True, True]


def test_a_node_cannot_revoke_another(centre):
    trust, [signed] = Trust(centre.file, centre.data), Access(centre.site.path).revocations(0)
    trust.hear(Receipt(0.0, [], revocations=(Revocation((*signed.serials, "ab"), signed.signature),)))
    assert not trust.revoked
