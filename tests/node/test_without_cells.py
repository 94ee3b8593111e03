"""Nodes that hold no cell, or no longer any."""

import asyncio
import shutil

import pytest

from tests.node import starting
from tests.node.members import member_of
from tests.node.starting import now_s
from vicinal.admin import credentials
from vicinal.aio import monotonic_s
from vicinal.node.messages.cluster import News
from vicinal.replication.clock import AgreedClock
from vicinal.replication.timeline import Stretch, Timeline
from vicinal.site import paths
from vicinal.site.auth.credentials import revoke
from vicinal.site.auth.tokens import Role
from vicinal.site.provisioning import enrolment
from vicinal.site.site import Site


def test_a_revocation_reaches_a_retired_node_that_still_runs(tmp_path):
    async def story(site):
        await site.start()
        site.site.gone.add("n4")
        revoke(site.site, Role.GATEWAY, "g0")
        await site.send_credentials(await credentials._meet_all(site))
        assert not site.nodes["n4"].credentials.access.gateway_proofs("g0")

    starting.play(tmp_path, story, 4)


def test_an_old_bundle_opens_on_an_empty_disk_with_settings_that_lack_a_retired_node(tmp_path):
    site = starting.Starting(tmp_path, 4)
    enrolment.remove_from_settings(site.site.path / paths.SETTINGS, "node", {"n1"})
    shutil.copy(site.site.path / paths.SETTINGS, tmp_path / "n2")
    assert Site.start(tmp_path / "n2", site.data("n2")).node("n1") == site.site.node("n1")


@pytest.mark.parametrize("witnessed", [False, True])
def test_an_emptied_spare_whose_clock_is_behind_knows_when_the_site_began(tmp_path, witnessed):
    async def story(site):
        spare = member_of(site.site, "n4", site.data("n4"), AgreedClock(lambda: now_s() - 600))
        past = Timeline((Stretch(int(now_s()) - 900, int(now_s())),))
        for _ in range(2):
            news = News(now_s(), now_s(), None, witnessed_s=now_s() if witnessed else None, timeline=past)
            spare._hear_time("n1", monotonic_s(), news)
            assert spare.began_s() == past.start_s
            await asyncio.sleep(2)

    starting.play(tmp_path, story, 4, spares=1)
