"""A new user's first mistakes each get one line that names the cause."""

from importlib.metadata import version

import pytest

from tests.site.cities import grid_city, vicinal
from vicinal.site.site import create_site


def test_it_prints_its_version():
    assert vicinal("--version") == f"vicinal {version('vicinal')}\n"


def test_a_missing_file_of_results_is_named(tmp_path):
    vicinal("synth", "calm", tmp_path / "city", "--gateways", 4, "--minutes", 1)
    missing = tmp_path / "results.parquet"
    assert vicinal("score", tmp_path / "city", missing, code=2) == f"vicinal: there is no file {missing}\n"


@pytest.mark.parametrize("below", ["", "deeper"])
def test_a_file_where_the_data_folder_should_be_is_named_and_kept(tmp_path, below):
    site, file = create_site(tmp_path / "site", grid_city(4)), tmp_path / "notes.txt"
    file.write_text("mine")
    printed = vicinal("central", site.path, "--node", "n1", "--data", file / below, code=2)
    assert printed == f"vicinal: {file}: a file is in the way of this folder\n"
    assert file.read_text() == "mine"
