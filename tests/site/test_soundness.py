"""No configuration enters the chain that nodes could not use, whoever has signed it."""

import math
import shutil
from dataclasses import replace as with_columns
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from tests.admin.editing import decide, proposed
from tests.node import starting
from tests.site.cities import grid_city
from vicinal.admin.dating import empty_edit
from vicinal.admin.exchange import catch_up, propose
from vicinal.admin.imposing import impose
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.labels import Labels
from vicinal.core.sensors.places import Places
from vicinal.core.settings.configuration import Mute, SensorCalibration
from vicinal.core.timing import Timing
from vicinal.node.cluster import chain_keeper
from vicinal.node.messages.cluster import Learn, Propose
from vicinal.replication.reconfiguration.messages import Poll
from vicinal.site import sensor_file
from vicinal.site.plan import Contents, pack_configuration
from vicinal.site.pool import Pool
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site
from vicinal.site.soundness import check_usable

RELEASED = Path(__file__).parents[1] / "formats" / "released"
UNUSABLE = "nodes cannot use it"
GAIN_OF_ZERO = Contents(calibrations=(SimpleNamespace(stored=lambda: ("s0", 1, 0.0, 0.0, 0.0, 0.0)),))


def cell_of(header, **fields):
    return replace(header, cells=[replace(header.cells[0], **fields), *header.cells[1:]])


def column(city, name, value):
    values = np.array(getattr(city, name))
    values[0] = value
    return Contents(with_columns(city, **{name: values}))


def with_settings(header, site, **fields):
    return replace(header, settings=replace(site.shared, **fields))


PARTS = {
    "a gain of zero": lambda _: GAIN_OF_ZERO,
    "no date": lambda _: Contents(calibrations=(SensorCalibration("s0", 1, math.nan),)),
    "a calibration of no kind": lambda _: Contents(calibrations=(SensorCalibration("s0", 29, 0, 2),)),
    "retired sensors": lambda _: Contents(retired={"s0": 1}),
    "districts": lambda _: Contents(districts={"d0-0": "north"}),
    "short places": lambda _: Contents(places=Places(("a", "b"), (50.0,), (4.0,), (1,), ("d0-0",))),
    "a place nowhere": lambda _: Contents(places=Places(("a",), (math.nan,), (4.0,), (1,), ("d0-0",))),
    "a place in no cell": lambda _: Contents(places=Places(("a",), (50.0,), (4.0,), (1,), ("far",))),
    "sensors' labels": lambda _: Contents(labels=Labels(("street",), {"d0-0": b"junk"})),
    "gateways' labels": lambda _: Contents(labels=Labels(("street",), {}, {"d0-0": b"junk"})),
    "a list that is none": lambda _: Contents({"sensors": 5}),
    "a sensor nowhere": lambda city: column(city, "lat", math.nan),
    "an unknown kind": lambda city: column(city, "kind", 29),
    "an unknown role": lambda city: column(city, "traits", 3 << 26),
    "a gateway in no cell": lambda _: Contents(grid_city(16, name="h{}")),
    "a district in no cell": lambda _: Contents(grid_city(16, district_side=1.1)),
}
HEADERS = {
    "no cells": lambda header, _: replace(header, cells=[]),
    "a new cell in an edit": lambda header, _: cell_of(header, id="p9-c1"),
    "old cells in a recut": lambda header, _: replace(header, edit=False),
    "no replicas": lambda header, _: cell_of(header, replicas=()),
    "an unknown replica": lambda header, _: cell_of(header, replicas=("n1", "n2", "n9")),
    "an unknown registrar": lambda header, _: replace(header, pool=Pool(registrars=("n1", "n8", "n9"))),
    "no heirs": lambda header, _: replace(header, reassigned={header.cells[0].id: ()}),
    "a district twice": lambda header, _: cell_of(header, districts=header.cells[1].districts),
    "an unlisted gateway": lambda header, _: cell_of(header, gateways=(*header.cells[0].gateways, "x")),
    "an unlisted neighbour": lambda header, _: cell_of(header, halo=("x",)),
    "other windows": lambda header, _: replace(header, timing=Timing(20, 1)),
    "no lateness": lambda header, site: with_settings(header, site, lateness_days=-1),
    "no retention": lambda header, site: with_settings(header, site, retention_days=0),
    "an endless mute": lambda header, site: with_settings(
        header, site, mutes=(Mute("sensor", "s0", "", 0, math.inf),)
    ),
    "a rule of no kind": lambda header, site: with_settings(
        header, site, rules=(replace(site.shared.rules[0], kind="radon"),)
    ),
    "a kind that sensors have is gone": lambda header, site: with_settings(
        header, site, rules=(), kinds=Kinds(tuple(site.shared.kinds)[1:])
    ),
}


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    site = create_site(tmp_path_factory.mktemp("sound") / "site", grid_city(16), sensors_max=60)
    decide(site, 5)
    return site


@pytest.mark.parametrize("spoil", PARTS.values(), ids=PARTS)
def test_an_unusable_part_is_refused(site, spoil):
    packed = pack_configuration(empty_edit(site, 1e9), spoil(site.newest.city), None)
    with pytest.raises(InputError, match=UNUSABLE):
        check_usable(packed, site, site.newest.number)


@pytest.mark.parametrize("spoil", HEADERS.values(), ids=HEADERS)
def test_an_unusable_header_is_refused(site, spoil):
    check_usable(
        pack_configuration(header := empty_edit(site, 1e9), Contents(), None), site, site.newest.number
    )
    with pytest.raises(InputError, match=UNUSABLE):
        check_usable(pack_configuration(spoil(header, site), Contents(), None), site, site.newest.number)


def test_an_unusable_patch_is_refused(site, monkeypatch):
    monkeypatch.setattr(sensor_file, "PATCH_FROM_SENSORS", 1)
    change = proposed(site, column(site.newest.city, "lat", 50.001).city)
    header, edit = change.header(site, 9), change.list_edit
    patch = site.newest.sensor_file.patch_for(edit.city, edit.gateways)
    check_usable(pack_configuration(header, change.contents, None, patch), site, site.newest.number)
    spoiled = with_columns(patch, city=column(patch.city, "kind", 29).city)
    with pytest.raises(InputError, match="no known kind"):
        check_usable(pack_configuration(header, change.contents, None, spoiled), site, site.newest.number)


@pytest.mark.parametrize(
    "release", ["08ca50a", "f1a5c4b", "d22ccaa", "c7dd648", "4dece0a", "ec1130d2", "2aa65bc0"]
)
def test_what_releases_have_signed_is_usable(tmp_path, release):
    shutil.unpack_archive(RELEASED / f"{release}.tar.xz", tmp_path)
    site = Site.open(tmp_path / "site")
    assert len(site.configurations) > 1
    for each in site.configurations[1:]:
        check_usable(each.packed(), site, each.number - 1)


def test_neither_the_operator_nor_a_node_lets_one_in_and_the_next_change_is_made(tmp_path):
    async def story(site):
        await site.start()
        site.report()
        header = empty_edit(site.site, starting.now_s())
        packed = pack_configuration(header, GAIN_OF_ZERO, site.authority.sign)

        async def dated():
            return packed

        with pytest.raises(InputError, match=UNUSABLE):
            await propose(SimpleNamespace(site=site.site), dated, await catch_up(site, print), print)
        with pytest.raises(InputError, match=UNUSABLE):
            await impose(site, packed, site.names)
        for request in Propose((1, 0), packed), Poll((1, 0), (1, "n2"), packed), Learn((2, 0), packed):
            with pytest.raises((InputError, Unavailable), match=UNUSABLE):
                await site.call("n1", request)
        assert not site.nodes["n1"].chain.protocol.state.vote.value
        assert site.acting() == dict.fromkeys(site.names, 1)
        await site.calibrate()
        assert site.acting() == dict.fromkeys(site.names, 2) and not site.problems()

    starting.play(tmp_path, story)


@pytest.mark.xfail(strict=True, raises=InputError, reason="each later attempt must propose that vote again")
def test_a_change_is_made_after_a_node_of_the_last_release_has_voted_for_an_unusable_one(
    tmp_path, monkeypatch
):
    async def story(site):
        await site.start()
        site.report()
        packed = pack_configuration(
            empty_edit(site.site, starting.now_s()), GAIN_OF_ZERO, site.authority.sign
        )
        with monkeypatch.context() as last_release:
            last_release.setattr(chain_keeper, "check_usable", lambda *_: None)
            await site.call("n1", Poll((1, 0), (1, "n2"), packed))
        await site.stop("n1")
        await site.start("n1")
        await site.calibrate()

    starting.play(tmp_path, story)
