import asyncio

import pytest

from tests.admin.editing import decide
from tests.node.changing import city_of, exact_throughout, now, sleep_until, without_a_sensor
from tests.node.tier import status_of, until
from vicinal.aio import Background
from vicinal.core.errors import Unavailable
from vicinal.node.cluster import config_repair
from vicinal.replication.reconfiguration.messages import Packed
from vicinal.site import shrinking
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
    for rows in (dict(reversed(without_a_sensor(tier).items())), tier.rows):  # A new order takes a file.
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


@pytest.mark.live
@pytest.mark.parametrize("harm", [flip_a_byte, lambda path: path.unlink()], ids=["flipped", "deleted"])
def test_an_old_list_is_mended_as_soon_as_its_damage_is_met(make_tier, monkeypatch, harm):
    """Its own turn would come after four minutes. Readers and late data may be the first to meet it."""
    monkeypatch.setattr(shrinking, "ROWS_MAX", 0)
    tier = make_tier()
    tier.kill()
    site, first = Site.open(tier.site.path, tier.data("n1")), now() + 1
    for number in range(2, 41):
        city = city_of(without_a_sensor(tier) if number % 2 else tier.rows)
        decide(site, first + (number > 4), city, folder=tier.data("n1") / "site")
    tier.start()
    url = f"{site.reader_urls()[0]}/v1/windows/{first}"
    until(lambda: status_of(url)[0] == 200)
    tier.kill("n1")
    whole = (path := site.configurations[3].sensor_file.path).read_bytes()
    harm(path)
    tier.start("n1")
    until(lambda: status_of(url)[0] == 200 and path.exists() and path.read_bytes() == whole)
