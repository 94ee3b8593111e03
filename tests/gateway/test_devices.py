"""Real devices' messages are read rightly, or wait for a setting and are then read rightly."""

import tomllib

import pytest

from tests.gateway.devices import SAMPLES, TRUTH
from tests.gateway.parsing import parse, receiver_of, values_in


def settings_of(sample, *more):
    settings = {"id": None} | sample.settings
    for each in more:
        fields = settings.get("fields", {}) | each.get("fields", {})
        settings = settings | each | ({"fields": fields} if fields else {})
    return settings


def wanted(sample):
    return {kind: (pytest.approx(TRUTH[kind], abs=0.01), sample.age_s) for kind in sample.kinds.split()}


@pytest.mark.parametrize("name", SAMPLES)
def test_a_real_message_is_read_rightly_once_it_has_the_settings_that_it_needs(tmp_path, name):
    sample = SAMPLES[name]
    receiver = receiver_of(tmp_path, sample.kinds, **settings_of(sample, sample.needs or {}))
    parsed = parse(receiver, sample.document, sample.topic)
    assert values_in(parsed) == wanted(sample)
    assert not (parsed.unsettled or parsed.lost)


@pytest.mark.parametrize("name", [name for name, sample in SAMPLES.items() if sample.needs])
def test_a_real_message_that_needs_a_setting_waits_for_it(tmp_path, name):
    sample = SAMPLES[name]
    parsed = parse(receiver_of(tmp_path, sample.kinds, **settings_of(sample)), sample.document, sample.topic)
    waiting = {each.rpartition("/")[2] for each in parsed.unsettled}
    assert sample.kinds.split()[0] in waiting and not parsed.undated
    assert values_in(parsed) == {kind: each for kind, each in wanted(sample).items() if kind not in waiting}


@pytest.mark.parametrize("name", SAMPLES)
def test_pasting_each_guess_changes_no_reading_and_ends_the_guessing(tmp_path, name):
    sample = SAMPLES[name]
    receiver = receiver_of(tmp_path, sample.kinds, **settings_of(sample, sample.needs or {}))
    parse(receiver, sample.document, sample.topic)
    lines = [each.partition("To declare it: ")[2] for each in receiver.core.notices.guesses]
    pasted = [tomllib.loads(each.replace("in `fields`, ", "fields.")) for each in lines]
    receiver = receiver_of(tmp_path, sample.kinds, **settings_of(sample, sample.needs or {}, *pasted))
    assert values_in(parse(receiver, sample.document, sample.topic)) == wanted(sample)
    assert not receiver.core.notices.guesses
