"""`apply` from two copies of the folder."""

import shutil

import pytest

from tests.admin.copies import NOW_S, Operator, edit
from tests.site.cities import grid_city
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Ranges
from vicinal.core.settings.configuration import Mute
from vicinal.site import paths
from vicinal.site.provisioning.create import create_site

KEPT = {"url": "s3://a", "hot_days": 2, "window_days": 40, "retention_days": 400}
OTHER = {"replace_after_s": 77}
"""A change that is no setting."""
MUTE = {"mute": lambda *_: (Mute("gateway", "g", "", NOW_S, NOW_S + 99),)}


def add_rule(folder, name):
    with (folder / paths.ALERTS).open("a") as file:
        file.write(f'[[rules]]\nname = "{name}"\nkind = "pm25"\nthreshold = 10\naverage_s = 60\n')


@pytest.mark.parametrize("request_", [{}, OTHER])
@pytest.mark.parametrize("mutes_first", [False, True])
def test_an_older_copy_undoes_nothing_and_its_own_edits_add_up(tmp_path, request_, mutes_first):
    made = create_site(tmp_path / "first", grid_city(4))
    add_rule(made.path, "old")
    operator = Operator(tmp_path, made, **KEPT)
    operator.apply(operator.first)
    older = shutil.copytree(operator.first, tmp_path / "older")
    edit(operator.first, url="s3://b", window_days=None, retention_days=None, ranges=Ranges(pm25=(0, 77)))
    add_rule(operator.first, "haze")
    operator.apply(operator.first)
    if mutes_first:
        operator.apply(older, **MUTE)
    newer = operator.node().shared
    for _ in range(2):
        assert "Left as another copy" in operator.apply(older, **request_)
        assert operator.node().shared == newer

    edit(older, hot_days=3)
    add_rule(older, "mist")
    operator.apply(older)
    both = operator.node().shared
    assert (both.archive.url, both.archive.hot_days, both.archive.window_days) == ("s3://b", 3, None)
    assert {rule.name for rule in both.rules} >= {"old", "haze", "mist"}
    assert both.kinds == newer.kinds


def test_a_copy_from_before_the_first_apply_undoes_nothing(tmp_path):
    operator = Operator(tmp_path, **KEPT)
    edit(operator.first, window_days=None, retention_days=None)
    operator.apply(operator.first)
    for request in ({}, OTHER):
        with pytest.raises(InputError, match=r"may be older than the last change of .*window_days"):
            operator.apply(operator.second, **request)


def test_a_setting_that_both_copies_changed_needs_the_operators_decision(tmp_path):
    operator = Operator(tmp_path, **KEPT)
    for folder in (operator.first, operator.second):
        operator.apply(folder)
    edit(operator.second, window_days=50)
    edit(operator.first, window_days=None)
    operator.apply(operator.first)
    for _ in range(2):
        with pytest.raises(InputError, match=r"window_days.*--overrule"):
            operator.apply(operator.second)
    operator.apply(operator.second, overrule=True)
    assert operator.node().shared.archive.window_days == 50


@pytest.mark.parametrize("decided", [False, True])
def test_one_folder_can_repeat_and_take_back_its_own_change_however_that_ended(tmp_path, decided):
    operator = Operator(tmp_path, **KEPT)
    operator.apply(operator.first, **MUTE)
    for days in (None, 50, 40):
        edit(operator.first, window_days=50)
        operator.apply(operator.first, decided)
        edit(operator.first, window_days=days)
        operator.apply(operator.first)
        assert operator.node().shared.archive.window_days == days


@pytest.mark.parametrize("request_", [{}, OTHER])
def test_a_folder_from_an_earlier_release_keeps_more_at_once_and_guesses_nothing_else(tmp_path, request_):
    operator = Operator(tmp_path, create_site(tmp_path / "first", grid_city(4), level=2), url="s3://a")
    operator.apply(operator.first)
    edit(operator.first, **KEPT)
    operator.apply(operator.first)
    (operator.first / paths.APPLIED).unlink()
    older = shutil.copytree(operator.first, tmp_path / "older")
    edit(operator.first, window_days=None, retention_days=None, hot_days=None)
    with pytest.raises(InputError, match="last change of hot_days;"):
        operator.apply(operator.first, **request_)
    edit(operator.first, hot_days=2)
    operator.apply(operator.first, **request_)
    assert "Left as another copy" in operator.apply(older, **request_)
    assert operator.node().shared.retention_days is operator.node().shared.archive.window_days is None


@pytest.mark.parametrize(
    ("first", "second"), [({"durable": True}, {"url": "s3://b"}), ({"url": None}, {"mirror_url": "s3://b"})]
)
def test_edits_that_assume_different_stores_are_not_merged(tmp_path, first, second):
    operator = Operator(tmp_path, **KEPT)
    for folder in (operator.first, operator.second):
        operator.apply(folder)
    edit(operator.first, **first)
    operator.apply(operator.first)
    edit(operator.second, **second)
    with pytest.raises(InputError, match="url"):
        operator.apply(operator.second)


def test_windows_are_not_deleted_as_a_side_effect(tmp_path):
    operator = Operator(tmp_path, **KEPT)
    edit(operator.first, window_days=39)
    with pytest.raises(InputError, match="deletes history"):
        operator.apply(operator.first, **OTHER)
