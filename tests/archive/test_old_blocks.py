"""The archive carries blocks of every format that a release has written."""

import shutil
from functools import partial

import pytest

from tests.formats.reading import NODE, SAMPLES, opened
from vicinal.api.query.catalog import Catalog
from vicinal.archive.archive import Archive
from vicinal.archive.copies import Copies
from vicinal.archive.encoding import encode
from vicinal.archive.store import Folder
from vicinal.core.timing import SPAN


@pytest.mark.parametrize("sample", sorted(path.name for path in SAMPLES.glob("*.tar.xz")))
def test_a_releases_blocks_come_back_byte_for_byte(tmp_path, sample):
    shutil.unpack_archive(SAMPLES / sample, tmp_path / "site")
    site, cell = opened(tmp_path / "site")
    catalog = Catalog(site, site.data_dir(NODE))
    archive, blocks = Archive(site.id, site.settings.timing, Copies([Folder(tmp_path)])), catalog.blocks(cell)
    assert blocks.spans()
    for span in blocks.spans():
        values = list(map(blocks.value, blocks.serials(span * SPAN, (span + 1) * SPAN)))
        uploaded = archive.upload(encode(site.id, cell, values, partial(catalog.index, cell), ""))
        assert [value for batch in uploaded.values() for value in batch] == values
