"""A new user's first mistakes each get one line that names the cause."""

from importlib.metadata import version

import pytest

from tests.site.cities import grid_city, vicinal
from vicinal.site.provisioning.create import create_site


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


LIST = """sensor_id,gateway_id,district_id,kind,lat,lon,größe
a,{},port,pm25,53.1,-6.1,1
b,{},port,pm25,53.1,-6.1,1
"""


@pytest.mark.parametrize(
    ("usual", "other", "shown"),
    [("quay", "quay.", "'quay.'"), ("quay", "ｑｕａｙ", "'ｑｕａｙ'"), ("dún", "du\u0301n", "'du\\u0301n'")],
)
def test_a_second_spelling_of_a_gateway_is_refused_and_shown_as_different(tmp_path, usual, other, shown):
    (tmp_path / "list.csv").write_text(LIST.format(usual, other), "utf-8")
    printed = vicinal("init", tmp_path / "site", "--sensors", tmp_path / "list.csv", code=2)
    assert "use one spelling" in printed and shown in printed


def test_a_terminal_that_lacks_a_letter_does_not_stop_a_command(tmp_path, monkeypatch):
    (tmp_path / "list.csv").write_text(LIST.format("quay", "quay"), "utf-8")
    monkeypatch.setenv("PYTHONIOENCODING", "ascii")
    assert "gr\\xf6\\xdfe" in vicinal("init", tmp_path / "site", "--sensors", tmp_path / "list.csv")


def test_a_delay_too_long_to_store_is_refused(tmp_path):
    (tmp_path / "list.csv").write_text(LIST.format("quay", "quay"), "utf-8")
    options = "--sensors", tmp_path / "list.csv", "--replace-after", 10**20
    assert str(10**9) in vicinal("init", tmp_path / "site", *options, code=2)


def test_the_list_of_mutes_says_so_if_no_node_confirms_it(tmp_path):
    site = create_site(tmp_path / "site", grid_city(4))
    assert vicinal("mute", "list", site.path).startswith("No node answers")
