from vicinal.core.quantities.kinds import DEFAULT_KINDS, KindSpec
from vicinal.core.settings.rules import DEFAULT_RULES, Rule
from vicinal.results.rollup_aqi import aqi
from vicinal.web.categories import bands_of

CO2 = KindSpec(9, "co2", "ppm", 0, 40_000)


def test_smoke_has_the_categories_of_the_nowcast():
    bands = bands_of(DEFAULT_KINDS.named("pm25"), DEFAULT_RULES)
    assert len(bands) == 6
    assert all(aqi(start)[1].lower() == words.lower() for start, words, *_ in bands)


def test_the_colour_changes_at_every_rules_threshold():
    rules = [Rule("frost", "temperature", -20, below=True), Rule("heat", "temperature", 32)]
    bands = bands_of(DEFAULT_KINDS.named("temperature"), rules)
    assert {(-20, "Freezing", False), (32, "Hot", True)} <= {band[:3] for band in bands[1:]}


def test_a_sites_own_kind_goes_by_its_threshold_or_else_by_its_range():
    assert [start for start, *_ in bands_of(CO2, [Rule("stuffy", "co2", 1500)])] == [0, 500, 1000, 1500, 2000]
    assert bands_of(CO2, [])[-1][:3] == (32_000, "Very high", False)
