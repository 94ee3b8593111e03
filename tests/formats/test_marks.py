"""The files that a node writes only after a retraction or a lost disk, as 0.3.1's own code wrote them."""

import math
import shutil
from pathlib import Path

import pytest

from tests.site.cities import grid_city
from vicinal.node.losses import LossRecords
from vicinal.site.provisioning.create import create_site
from vicinal.storage.files import CellFiles
from vicinal.storage.maintenance.restoration import blank_s, mark_blank

SAMPLE = Path(__file__).parent / "released" / "a3f2484-marks.tar.xz"
BOOTED_S = 1_798_761_600.5
MARK = "56494349424c4e4b020000002e5edd9a313739383736313630302e35"


@pytest.mark.parametrize("marked", [False, True])
def test_a_replica_that_was_marked_blank_starts_as_one(tmp_path, marked):
    site, data = create_site(tmp_path / "site", grid_city(4)), tmp_path / "data"
    data.mkdir()
    if marked:
        shutil.unpack_archive(SAMPLE, data)
    assert LossRecords(site, data, {}).marks("p1-c1").blank_s == (math.inf if marked else None)


def test_the_mark_of_0_3_2_is_read_and_written(tmp_path):
    files = CellFiles(tmp_path, "p1-c1")
    files.folder.mkdir(parents=True)
    mark_blank(files, BOOTED_S)
    assert ((files.folder / "blank").read_bytes().hex(), blank_s(files)) == (MARK, BOOTED_S)
    mark_blank(files, None)
    assert blank_s(files) is None
