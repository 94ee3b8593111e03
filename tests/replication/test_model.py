import shutil

import pytest

from verification.model.check import MODELS, PROGRESS, search

pytestmark = pytest.mark.skipif(not (shutil.which("spin") and shutil.which("cc")), reason="needs spin and cc")


@pytest.mark.parametrize("model", MODELS)
def test_the_model_is_safe(model):
    found = search(model)
    assert not found.violated
    assert found.states > 100_000


def test_a_token_is_safe_and_of_use_across_a_move():
    assert not search("moves", TOKENS=1, DATA=3).violated
    assert search("moves", without=PROGRESS, TOKENS=1, DATA=3).violated


@pytest.mark.parametrize(("model", "rule"), [(model, rule) for model in MODELS for rule in MODELS[model]])
def test_the_model_needs_each_rule(model, rule):
    assert search(model, without=rule).violated


@pytest.mark.parametrize("model", ["moves", "votes", "joint", "rebuild", "stop"])
def test_the_model_is_not_safe_merely_because_it_gets_stuck(model):
    assert search(model, without=PROGRESS).violated


@pytest.mark.parametrize(("data", "restarts"), [(1, 1), (2, 2), (3, 1)])
def test_a_leaver_can_safely_stand_in_for_a_survivor(data, restarts):
    assert not search("moves", ANNOUNCED=1, DATA=data, RESTARTS=restarts).violated
