"""What sensors measure: one table with each kind's unit, range, transform and way of averaging.

A kind's *code* is the number that sensor lists and blocks store. A *channel* is one published average:
a kind's plain average has the kind's code, and its energy average (Leq) has `channels.leq_channel(code)`.
"""

import math
import re
from collections.abc import Iterable, Iterator, Mapping
from enum import IntEnum
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Literal

import msgspec

from vicinal.core.errors import InputError
from vicinal.core.toml import read_toml

CODES = 32
CHANNELS = 2 * CODES
LEQ = 3
"""The channel of noise's energy average. It is stored, so no kind has this code."""
HUMIDITY = 4

Transform = Literal["linear", "root"]
Averaging = Literal["plain", "energy"]

_SOURCES = {"temperature": 3.5, "pm25": 150.0, "humidity": 10.0, "pm10": 200.0, "no2": 150.0, "ozone": 30.0}
SOURCE_OF_RANGE = 0.02
"""The default for a site's own kind, but at most twice its `margin`. Most built-in kinds are near that."""

DERIVED = ("heat_index", "humidex")
"""The kinds that a site may have worked out, by the formulas in `core.quantities.heat`."""
DERIVED_FROM = (0, 4)
"""The codes of temperature and humidity."""
DERIVED_RANGE = (-70.0, 600.0)
"""It takes in what either formula makes of any possible readings."""

KIND_NAME = re.compile(r"[a-z][a-z0-9_]{0,31}")


class Kind(IntEnum):
    """The codes of the three kinds that report format 1 and the synthetic city know. `Kinds` has them all."""

    TEMPERATURE = 0
    PM25 = 1
    NOISE = 2

    @property
    def label(self) -> str:
        return self.name.lower()

    @property
    def unit(self) -> str:
        return DEFAULT_KINDS[self].unit


class KindSpec(msgspec.Struct, frozen=True):
    code: int
    name: str
    unit: str
    low: float
    high: float
    """A reading outside [low, high] counts as missing."""
    transform: Transform = "linear"
    """The scale on which errors are about Gaussian. `root` suits concentrations, whose spread grows."""
    averaging: Averaging = "plain"
    """With `energy` the readings are decibels, and the kind also has `stat=leq`."""
    margin: float = 0.0
    """A sensor this far from its neighbours is suspect at once, and one a third as far within a minute.

    With `root` that holds in clean air, and it grows with the level. Zero takes it from the readings' spread.
    """
    source: float = 0.0
    """The usual peak of a source, such as a fire, that upper bounds allow for among silent sensors.

    If none is given, a plain kind takes a default. Decibels have room for a loud event without one.
    """
    source_width_m: float = 160.0
    """The standard deviation of its profile, where it starts."""
    sourceless: bool = False
    """Whether its settings say `source = 0`. A zero that 0.3.3 stored may only mean that they name none."""
    derived: bool | msgspec.UnsetType = msgspec.UNSET
    """Whether it is one of `DERIVED`, and so has no sensors. Level 1 lacks the field."""

    def __post_init__(self) -> None:
        if not KIND_NAME.fullmatch(self.name):
            raise InputError(f"a kind's name has small letters, digits and underscores, unlike {self.name!r}")
        if not (math.isfinite(self.low) and math.isfinite(self.high) and self.low < self.high):
            raise InputError(f"the range of {self.name} must rise, but goes from {self.low} to {self.high}")
        if not 0 <= self.margin < math.inf:
            raise InputError(f"the margin of {self.name} must be zero or more, not {self.margin}")
        if not (0 <= self.source < math.inf and 10 <= self.source_width_m <= 10_000):
            raise InputError(f"the source of {self.name} must be zero or more, and 10 to 10,000 m wide")
        if not 0 <= self.code < CODES or self.code == LEQ:
            raise InputError(f"there is no room for {self.name}: a site has at most {CODES - 1} kinds")
        if not (self.source or self.sourceless or self.has_leq):
            usual = min(SOURCE_OF_RANGE * (self.high - self.low), 2 * self.margin or math.inf)
            msgspec.structs.force_setattr(self, "source", _SOURCES.get(self.name, usual))

    @property
    def has_leq(self) -> bool:
        return self.averaging == "energy"


class KindSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A `[kinds.NAME]` table. It changes a known kind, or with a unit and a range defines a new one.

    An empty one asks for a derived kind.
    """

    unit: str | None = None
    range: tuple[float, float] | None = None
    transform: Transform | None = None
    averaging: Averaging | None = None
    margin: float | None = None
    source: float | None = None
    source_width_m: float | None = None


_SHIPPED = (
    KindSpec(0, "temperature", "°C", -60.0, 70.0, margin=9.0, source_width_m=250.0),
    KindSpec(1, "pm25", "µg/m³", -20.0, 10_000.0, "root", margin=90.0),
    KindSpec(2, "noise", "dB", 0.0, 150.0, averaging="energy", margin=35.0),
    KindSpec(HUMIDITY, "humidity", "%", 0.0, 105.0, margin=45.0),
    KindSpec(5, "pm10", "µg/m³", -20.0, 20_000.0, "root", margin=150.0),
    KindSpec(6, "no2", "µg/m³", -50.0, 5_000.0, "root", margin=300.0),
    KindSpec(7, "ozone", "µg/m³", -50.0, 2_000.0, margin=120.0),
)


class Kinds(msgspec.Struct, frozen=True, dict=True, cache_hash=True):
    """A site's kinds. Index it by code or by channel."""

    specs: tuple[KindSpec, ...] = _SHIPPED

    def __iter__(self) -> Iterator[KindSpec]:
        return iter(self.specs)

    def __getitem__(self, channel: int) -> KindSpec:
        return self._by_code[Kind.NOISE if channel == LEQ else int(channel) % CODES]

    @cached_property
    def _by_code(self) -> dict[int, KindSpec]:
        return {spec.code: spec for spec in self.specs}

    @cached_property
    def by_name(self) -> dict[str, KindSpec]:
        return {spec.name: spec for spec in self.specs}

    @cached_property
    def derived(self) -> tuple[KindSpec, ...]:
        return tuple(spec for spec in self.specs if spec.derived)

    def named(self, name: str) -> KindSpec:
        if name not in self.by_name:
            raise InputError(f"kind {name!r} is not one of {', '.join(self.by_name)}")
        return self.by_name[name]

    def measuring(self, name: str) -> list[KindSpec]:
        """The kinds whose sensors give this one's results."""
        return [self[code] for code in DERIVED_FROM] if self.named(name).derived else [self.named(name)]

    def of(self, channel: int) -> tuple[float, float]:
        """The lowest and highest possible reading."""
        return self[channel].low, self[channel].high

    def changed(self, settings: Mapping[str, KindSettings]) -> "Kinds":
        """Known kinds keep their codes, and new ones take the next in order of name."""
        specs = dict(self.by_name)
        for name, wanted in sorted(settings.items()):
            given = msgspec.to_builtins(wanted)
            given |= dict(zip(("low", "high"), given.pop("range", ()), strict=False))
            if wanted.source is not None:
                given["sourceless"] = wanted.source == 0
            if name in DERIVED and (specs[name].derived if name in specs else not given):
                if given:
                    raise InputError(
                        f"{name} is derived from temperature and humidity, and takes no settings"
                    )
                code = specs[name].code if name in specs else max(spec.code for spec in specs.values()) + 1
                specs[name] = KindSpec(code, name, "°C", *DERIVED_RANGE, sourceless=True, derived=True)
            elif name in specs:
                specs[name] = KindSpec(**msgspec.structs.asdict(specs[name]) | given)
            elif wanted.unit is None or wanted.range is None:
                raise InputError(f"the new kind {name} needs a unit and a range")
            else:
                specs[name] = KindSpec(max(spec.code for spec in specs.values()) + 1, name, **given)
        kinds = Kinds(tuple(specs.values()))
        if kinds.derived and [kinds[code].unit for code in DERIVED_FROM] != ["°C", "%"]:
            raise InputError(f"{kinds.derived[0].name} needs temperature in °C and humidity in %")
        return kinds

    def deriving(self, names: Iterable[str]) -> "Kinds":
        """The table with those of these kinds that it lacks, and that can be derived."""
        lacking = set(names).intersection(DERIVED).difference(self.by_name)
        return self.changed(dict.fromkeys(lacking, KindSettings())) if lacking else self


DEFAULT_KINDS = Kinds()
"""Those that every site has."""


class Ranges(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The `ranges` of `site.toml` and of a gateway's file."""

    temperature: tuple[float, float] = (_SHIPPED[0].low, _SHIPPED[0].high)
    pm25: tuple[float, float] = (_SHIPPED[1].low, _SHIPPED[1].high)
    noise: tuple[float, float] = (_SHIPPED[2].low, _SHIPPED[2].high)

    def __post_init__(self) -> None:
        self.applied_to(DEFAULT_KINDS)

    def applied_to(self, kinds: Kinds) -> Kinds:
        return _with_ranges(kinds, self)


@lru_cache(maxsize=16)
def _with_ranges(kinds: Kinds, ranges: Ranges) -> Kinds:
    """The table with these ranges. It is cached, since each of a site's gateway files asks for it."""
    return kinds.changed(
        {name: KindSettings(range=getattr(ranges, name)) for name in ranges.__struct_fields__}
    )


class _KindsFile(msgspec.Struct, forbid_unknown_fields=True):
    kinds: dict[str, KindSettings]


def read_kinds(path: Path) -> dict[str, KindSettings]:
    """A file of `[kinds.NAME]` tables, as `site.toml` has them."""
    try:
        kinds = msgspec.convert(read_toml(path), _KindsFile).kinds
        DEFAULT_KINDS.changed(kinds)
    except (ValueError, msgspec.ValidationError, InputError) as error:
        raise InputError(f"{path}: {error}") from None
    return kinds
