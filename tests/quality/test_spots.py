"""`vicinal spots`: what its rules tell of smoke and of faults, and what it keeps of an earlier list."""

import numpy as np
import pytest

from tests.quality.hazards import LEVELS, Trial
from tests.site.cities import vicinal
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.sensors.places import NO_PLACES, Places
from vicinal.core.settings.rules import RULE_PLACES_MAX, Rule, check_places
from vicinal.core.timing import Timing
from vicinal.quality.spots import propose
from vicinal.recording.places import read_places
from vicinal.site import alerts_file
from vicinal.site.alerts_file import RULES_MAX, AlertSettings
from vicinal.site.places import located
from vicinal.site.plan import Contents
from vicinal.site.provisioning.create import create_site
from vicinal.synth.country import Country, Network


def country(devices, seed=0):
    return Country(Network(devices, hubs=True), 20, seed)


def proposed(city, listed=NO_PLACES, rules=(), like="smoke"):
    return propose(city, DEFAULT_KINDS, listed, AlertSettings(rules=tuple(rules)), like)


@pytest.mark.parametrize("seed", range(8))
def test_smoke_over_five_devices_is_told_and_a_broken_one_opens_no_alert(seed):
    found = Trial(country(1500, seed), seed).run(Timing(300, 300))
    assert min(found["smoke"]) >= LEVELS.index("warning")
    assert max(found["broken"]) < LEVELS.index("alert")


def test_the_printed_rules_go_into_the_sites_file_and_other_places_stay(tmp_path):
    city = country(1000).city
    school = located(Places(("=school",), (city.lat.item(0),), (city.lon.item(0),), (300,)), city)
    listed, hubs = Contents(city, places=school), ["127.0.0.1:1", "127.0.0.1:3"]
    site = create_site(tmp_path / "site", listed, timing=Timing(60, 60), hubs=hubs).path
    own = '[[rules]]\nname = "smoke"\nkind = "pm25"\nthreshold = 40\nadvice = "Say \\"stay in\\"\\n🔥"'
    (site / "alerts.toml").write_text(own, encoding="utf-8")
    printed = vicinal("spots", site, "--out", tmp_path / "places.csv")
    (site / "alerts.toml").write_text(own + printed, encoding="utf-8")
    places, (smoke, *rules) = read_places(tmp_path / "places.csv"), alerts_file.load(site).rules
    assert (places.ids[0], places.population[0]) == ("=school", 300)
    assert len(rules) == 2 and sorted(name for rule in rules for name in rule.places) == sorted(
        places.ids[1:]
    )
    assert {(rule.threshold, rule.advice, rule.average_s) for rule in rules} == {(40, smoke.advice, 60)}


def test_after_a_change_of_sensors_the_spots_that_still_serve_stay_in_their_rules():
    city = country(1500).city
    first = proposed(city)
    assert proposed(city, first.places, first.rules) == first
    south = city.take((city.lat < sorted(city.lat)[len(city) // 2]).nonzero()[0])
    theirs = Rule("other", "pm25", 30, places=(max(first.places.ids),))
    second = proposed(south, first.places, [theirs, *first.rules])
    check_places([theirs, *second.rules], second.places)
    was, now = ({name: rule.name for rule in each.rules for name in rule.places} for each in (first, second))
    assert 0.4 < len(now) / len(was) < 0.6 and len(second.places) == len(now) + 1
    assert sum(was.get(name) == rule for name, rule in now.items()) > 0.9 * len(now)


def test_it_keeps_within_the_rules_that_are_left_and_says_what_it_lacks():
    city, others = country(1500).city, [Rule(f"r{at}", "pm25", 30) for at in range(RULES_MAX)]
    free, tight = proposed(city), proposed(city, rules=others[1:])
    assert free.watched > 0.97 * free.clustered
    assert [len(rule.places) for rule in tight.rules] == [RULE_PLACES_MAX]
    assert 0.6 * free.watched < tight.watched < free.watched
    for told, given in {
        "no room": {"city": city, "rules": others},
        "one of: heat": {"city": city, "like": "fog"},
        "no 5 sensors": {"city": city.take(np.arange(1504))},
    }.items():
        with pytest.raises(InputError, match=told):
            proposed(**given)


def test_a_sites_first_apply_takes_the_rules_together_with_their_places(tmp_path):
    hubs, places = ["127.0.0.1:1", "127.0.0.1:3"], tmp_path / "places.csv"
    site = create_site(tmp_path / "site", country(100).city, timing=Timing(60, 60), hubs=hubs).path
    (site / "alerts.toml").write_text(printed := vicinal("spots", site, "--out", places), encoding="utf-8")
    assert vicinal("spots", site, "--out", places) == printed
    assert "Places added" in vicinal("apply", site, "--places", places, "--dry-run")


@pytest.mark.parametrize(
    ("distinct", "cause"), [(20, "two rules are named r0"), (40, "32 rules of its own, not 40")]
)
def test_rules_that_are_appended_twice_or_are_too_many_are_named_as_such(distinct, cause):
    with pytest.raises(InputError, match=cause):
        AlertSettings(rules=tuple(Rule(f"r{at % distinct}", "pm25", 30) for at in range(40)))
