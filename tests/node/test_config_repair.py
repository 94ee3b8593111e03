import asyncio
from types import SimpleNamespace

import pytest

from tests.node.changing import exact_throughout, now, sleep_until, without_a_sensor
from tests.node.tier import until
from vicinal.aio import Background
from vicinal.core.errors import Unavailable
from vicinal.node.cluster import config_repair
from vicinal.replication.reconfiguration.messages import Packed
from vicinal.site.auth.ca import Authority
from vicinal.site.plan import Header, pack_configuration, write_packed
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site
from vicinal.synth import make_city


def flip_a_byte(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


@pytest.mark.live
def test_a_node_that_starts_with_damaged_sensor_lists_mends_them(make_tier):
    tier = make_tier()
    began, sensor = now() + 1, list(tier.rows)[1]
    for rows in (without_a_sensor(tier), tier.rows):
        tier.apply(rows)
        sleep_until(tier.site.plans[-1].first_window + 1)
    tier.kill("n1")
    whole = {path: path.read_bytes() for path in (tier.data("n1") / "site" / "plans").glob("*.city")}
    assert len(whole) == 2
    for path in whole:
        flip_a_byte(path)
    tier.start("n1")
    until(lambda: all(path.read_bytes() == data for path, data in whole.items()))
    tier.ready()
    tier.kill("n2")
    exact_throughout(tier.client("n1"), sensor, began, now() + 3)


@pytest.mark.parametrize("suffix", [".city", ".plan"])
@pytest.mark.parametrize("harm", [flip_a_byte, lambda path: path.unlink()], ids=["flipped", "deleted"])
def test_a_running_node_names_the_damage_until_a_peer_answers(tmp_path, monkeypatch, suffix, harm):
    monkeypatch.setattr(config_repair, "CHECK_S", 0.01)
    monkeypatch.setattr(config_repair, "RETRY_S", 0.01)
    first = create_site(tmp_path / "site", make_city(4, 1)).plans[0]
    sign = Authority.load(tmp_path / "site").sign
    packed = pack_configuration(Header(first.site, first.timing, 2, 100, first.cells), first.city, sign)
    unsigned = pack_configuration(Header(first.site, first.timing, 2, 90, first.cells), first.city, None)
    path = write_packed(tmp_path / "data" / "site", packed).with_suffix(suffix)
    site, whole, running = Site.open(tmp_path / "site", tmp_path / "data"), path.read_bytes(), set()

    class Mesh:
        async def call(self, peer, *_):
            if peer == "n2":
                return Packed(unsigned)  # It must be refused, and must not keep n3 from being asked.
            if peer not in running:
                raise Unavailable("down")
            return Packed(packed)

    async def story():
        background = Background()
        mender = config_repair.ConfigRepair(site, "n1", tmp_path / "data", Mesh(), background)
        background.spawn(mender.run())
        harm(path)
        async with asyncio.timeout(30):
            while not mender.problems:
                await asyncio.sleep(0.01)
            assert path.name in mender.problems[2]
            running.add("n3")
            while mender.problems:
                await asyncio.sleep(0.01)
        await background.stop()

    asyncio.run(story())
    assert path.read_bytes() == whole


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="old configurations are checked in turn")
def test_damage_to_an_old_list_is_found_within_a_minute(tmp_path):
    chain = [SimpleNamespace(number=number, listed_in=number) for number in range(1, 34)]
    mender = config_repair.ConfigRepair(SimpleNamespace(configurations=chain), "n1", tmp_path, None, None)
    assert chain[1] in [*mender._due(0), *mender._due(1)]
