"""The fixed bands in which the map colours a kind, and the words for each."""

from collections.abc import Iterable
from typing import NamedTuple

from vicinal.core.quantities.kinds import DEFAULT_KINDS, KindSpec
from vicinal.core.settings.rules import Rule
from vicinal.results.rollup_aqi import BANDS

_AQI = [name.capitalize() for *_, name in BANDS]
_USUAL: dict[str, dict[float, str]] = {
    # The US EPA's breakpoints. Those of gases are converted from ppb at 25 °C, and rounded.
    "pm25": dict(zip([low / 10 for low, *_ in BANDS], _AQI, strict=True)),
    "pm10": dict(zip([0, 55, 155, 255, 355, 425], _AQI, strict=True)),
    "no2": dict(zip([0, 100, 190, 680, 1220, 2350], _AQI, strict=True)),
    "ozone": dict(zip([0, 110, 140, 170, 210, 395], _AQI, strict=True)),
    "temperature": {
        -15: "Freezing",
        0: "Cold",
        10: "Mild",
        20: "Warm",
        30: "Hot",
        35: "Very hot",
        40: "Extremely hot",
    },
    "noise": {30: "Quiet", 45: "Moderate", 55: "Noisy", 65: "Loud", 75: "Very loud", 85: "Harmful"},
    "humidity": {0: "Dry", 30: "Comfortable", 60: "Humid", 80: "Very humid"},
    # The US National Weather Service's, from 80, 90, 103 and 125 °F; and Environment Canada's.
    "heat_index": {
        15: "Low risk",
        26.7: "Caution",
        32.2: "Extreme caution",
        39.4: "Danger",
        51.7: "Extreme danger",
    },
    "humidex": {20: "Little discomfort", 30: "Some discomfort", 40: "Great discomfort", 46: "Dangerous"},
}
_PLAIN = ("Very low", "Low", "Medium", "High", "Very high")
_MILDEST = {"temperature": "Mild", "humidity": "Comfortable"}
"""For the kinds that are worse on both sides. Any other is mildest at its low end."""


class Band(NamedTuple):
    """A band of values, which reaches up to the next. The first also holds all that is below it."""

    start: float
    words: str
    over: bool
    """Whether it is over the threshold of a rule that watches the high side."""
    under: bool
    """Whether it is under the threshold of a rule that watches the low side."""
    mildest: bool
    """Whether no band is more reassuring."""


def bands_of(kind: KindSpec, rules: Iterable[Rule]) -> list[Band]:
    """Each rule's threshold begins one, so that the colour changes where its verdict would.

    Not so for a rule with hours or days: 21 °C is a warm night, but no hazard at noon.
    """
    own = [rule for rule in rules if rule.kind == kind.name and not rule.calendar]
    highs = [rule.threshold for rule in own if not rule.below]
    is_usual = kind.name in _USUAL and kind.unit == DEFAULT_KINDS.deriving([kind.name]).named(kind.name).unit
    words = _USUAL[kind.name] if is_usual else _plain(kind, highs)
    starts = sorted({*words, *(rule.threshold for rule in own)})
    if any(rule.threshold == starts[0] for rule in own):
        starts.insert(0, kind.low)

    def band(start: float) -> Band:
        named = max((each for each in words if each <= start), default=min(words))
        under = any(rule.below and start < rule.threshold for rule in own)
        return Band(start, words[named], any(start >= threshold for threshold in highs), under, False)

    bands = list(map(band, starts))
    safe = [each for each in bands if not (each.over or each.under)] or bands
    mildest = next((each for each in safe if each.words == _MILDEST.get(kind.name)), safe[0])
    return [each._replace(mildest=each is mildest) for each in bands]


def floor_of(unit: str) -> float | None:
    """No air holds less than nothing, though a sensor may read so."""
    return 0.0 if unit == "µg/m³" else None


def _plain(kind: KindSpec, thresholds: list[float]) -> dict[float, str]:
    """Equal steps, so that the first threshold begins "High". With none, they cover the kind's range."""
    low = 0.0 if kind.low < 0 < min(thresholds, default=0) else kind.low
    step = (min(thresholds) - low) / _PLAIN.index("High") if thresholds else (kind.high - low) / len(_PLAIN)
    starts = [float(f"{low + at * step:.4g}") for at in range(len(_PLAIN))]
    if thresholds:
        starts[_PLAIN.index("High")] = min(thresholds)
    return dict(zip(starts, _PLAIN, strict=True))
