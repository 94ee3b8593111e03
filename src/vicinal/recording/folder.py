"""A recording: a folder of tables that stands in for a city."""

from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path

import msgspec
import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.quantities.channels import limits_of
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kinds, read_kinds
from vicinal.core.sensors.city import City
from vicinal.core.sensors.fleet import check_means
from vicinal.core.sensors.traits import ReadingType, mean_periods_s, reading_types
from vicinal.core.timing import HOUR_S, Timing
from vicinal.core.toml import read_toml
from vicinal.recording.periods import Outage, Phase, read_outages, read_phases
from vicinal.recording.rows import Readings, read_readings, read_span_s, span_of
from vicinal.recording.sensors import read_sensors
from vicinal.recording.slots import Unused, by_window, rows_by_window
from vicinal.recording.source import Frame, window_range
from vicinal.recording.tables.times import format_time

__all__ = ["Frame", "Outage", "Phase", "Recording"]

ORIGIN = "import.toml"
TABLES = "sensors", "readings", "drops", "outages", "phases"
WINDOWS_MAX = 10_000_000
UNSET_CLOCK_S_MAX, MODERN_S_MIN = 3e7, 1e9  # the years 1970 and 2001


class _Origin(msgspec.Struct, frozen=True):
    """What `vicinal import` did to the publisher's readings."""

    shift_s: float = 0.0


@dataclass(frozen=True, eq=False)
class Recording:
    """An open recording, whose readings lie in [start_s, end_s)."""

    path: Path
    city: City
    outages: list[Outage]
    phases: list[Phase]
    start_s: int
    end_s: int
    readings_file: Path
    drops_file: Path | None
    kinds: Kinds = DEFAULT_KINDS
    unused: Unused = field(default_factory=Unused)

    @classmethod
    def open(cls, path: Path | str) -> "Recording":
        path = Path(path)
        if not path.is_dir():
            raise InputError(f"{path} is not a folder; a recording holds sensors.csv and readings.parquet")
        own_kinds = read_kinds(path / "kinds.toml") if (path / "kinds.toml").exists() else {}
        kinds = DEFAULT_KINDS.changed(own_kinds)
        city = read_sensors(find_table(path, "sensors") or path / "sensors.csv", kinds)
        outages = read_outages(file, city) if (file := find_table(path, "outages")) else []
        phases = read_phases(file) if (file := find_table(path, "phases")) else []
        readings = find_table(path, "readings")
        if readings is None:
            raise InputError(f"{path} has neither readings.parquet nor readings.csv")
        span_s = read_span_s(readings)
        if span_s is None:
            raise InputError(f"{readings} holds no readings")
        if span_s[0] < UNSET_CLOCK_S_MAX and span_s[1] > MODERN_S_MIN:
            raise InputError(
                f"{readings} runs from {format_time(span_s[0])} to {format_time(span_s[1])}; "
                "remove the readings whose clock was not set"
            )
        recording = cls(path, city, outages, phases, *span_s, readings, find_table(path, "drops"), kinds)
        return recording.with_traits(city.traits) if mean_periods_s(city.traits).any() else recording

    def with_traits(self, traits: Ints) -> "Recording":
        """The same, if its sensors have these. That decides when its means were taken, and so its span."""
        city = replace(self.city, traits=traits)
        span_s = span_of(rows.time_us for rows in read_readings(self.readings_file, city, True, self.kinds))
        start_s, end_s = span_s or (self.start_s, self.end_s)
        return replace(self, city=city, start_s=start_s, end_s=end_s)

    def as_stated(self, traits: Ints) -> "Recording":
        """The same, with its readings taken for means or samples as a site's `traits` for its sensors say."""
        own, own_s = self.city.traits, mean_periods_s(self.city.traits)
        if (unlike := (own_s > 0) & (own_s != mean_periods_s(traits))).any():
            raise InputError(
                f"the recording has means of {own_s[unlike][0]:,} s from "
                f"{self.city.sensor_ids[unlike.argmax()]!r}, which the site's list did not state"
            )
        self._check_shift(np.where(own_s > 0, 0, traits))
        traits = np.where(own_s == mean_periods_s(traits), own, traits)
        return self if np.array_equal(traits, own) else self.with_traits(traits)

    def _check_shift(self, traits: Ints) -> None:
        """A shift by one period may have moved a mean's stamp to its other end, or have mended a zone."""
        if not (self.path / ORIGIN).exists():
            return
        try:
            shift_s = msgspec.convert(read_toml(self.path / ORIGIN), _Origin).shift_s
        except (ValueError, msgspec.ValidationError) as error:
            raise InputError(f"{self.path / ORIGIN}: {error}") from None
        to_other_end_s = mean_periods_s(traits) * np.where(
            reading_types(traits) == ReadingType.MEAN_END, -1, 1
        )
        if shift_s and (unclear := to_other_end_s == shift_s).any():
            raise InputError(
                f"the recording was imported with --shift {shift_s:g}, but the site's list already says "
                f"where {self.city.sensor_ids[unclear.argmax()]!r} stamps its means; import it with no "
                "shift, or give its sensors.csv the reading_period_s and reading_type of the shifted times"
            )

    def _window_range(self, timing: Timing) -> range:
        check_means(self.city, timing)
        windows = window_range(self, timing)
        if len(windows) > WINDOWS_MAX:
            raise InputError(
                f"{self.readings_file} runs from {format_time(self.start_s)} to {format_time(self.end_s)}, "
                f"which is more than {WINDOWS_MAX:,} windows of {timing.window_s} s; "
                "remove any readings with a wrong clock, or choose a longer --window"
            )
        return windows

    def _readings(self, kinds: Kinds) -> Iterator[Readings]:
        (low, high), found = limits_of(kinds)[self.city.kind].T, False
        for rows in read_readings(self.readings_file, self.city, True, kinds):
            found = found or bool(
                ((low[rows.sensor] <= rows.value) & (rows.value <= high[rows.sensor])).any()
            )
            yield rows
        if not found:
            raise InputError(f"no value in {self.readings_file} is a physically possible reading")

    def _drops(self, windows: range, timing: Timing, kinds: Kinds) -> Iterator[Floats]:
        drops = read_readings(self.drops_file, self.city, False, kinds) if self.drops_file else ()
        return by_window(drops, len(self.city), windows, timing)

    def stamped_windows(self, timing: Timing, kinds: Kinds) -> Iterator[tuple[int, Readings]]:
        """Every window in order, with all its readings but the dropped ones, as the file has them."""
        windows = self._window_range(timing)
        each_window = rows_by_window(self._readings(kinds), len(self.city), windows, timing)
        for window, rows, dropped in zip(
            windows, each_window, self._drops(windows, timing, kinds), strict=True
        ):
            slot = rows.time_us // (1_000_000 * timing.period_s) % timing.readings
            kept = np.isnan(dropped[rows.sensor, slot]) & ~np.isnan(rows.value)
            yield window, Readings(rows.time_us[kept], rows.sensor[kept], rows.value[kept])

    def windows(self, timing: Timing, kinds: Kinds | None = None) -> Iterator[Frame]:
        """Every window in order. Readings outside their kind's range count as missing."""
        kinds = kinds or self.kinds
        windows, limits = self._window_range(timing), limits_of(kinds)[self.city.kind].T.copy()
        low, high = limits[:, :, None]
        self.unused.later = self.unused.conflicting = 0
        for window, sent, dropped in zip(
            windows,
            by_window(self._readings(kinds), len(self.city), windows, timing, limits, self.unused),
            self._drops(windows, timing, kinds),
            strict=True,
        ):
            if (impossible := (sent < low) | (sent > high)).any():
                yield Frame(window, np.where(impossible, np.float32(np.nan), sent), ~np.isnan(dropped), sent)
            else:
                yield Frame(window, sent, ~np.isnan(dropped))

    def longest_pause(self, timing: Timing) -> int:
        """The most windows in a row with no reading. A pause of over an hour counts only if it is usual."""
        windows = np.zeros(0, np.int64)
        for rows in read_readings(self.readings_file, self.city, True, self.kinds):
            windows = np.union1d(windows, rows.time_us // (1_000_000 * timing.window_s))
        if not len(pauses := np.diff(windows) - 1):
            return 0
        return int(min(pauses.max(), max(np.median(pauses), HOUR_S // timing.window_s)))

    def notices(self) -> list[str]:
        """What the last pass over `windows` left out, for the user."""
        later, conflicting, name = self.unused.later, self.unused.conflicting, self.readings_file.name
        texts = (
            f"{later:,} readings of {name} shared a period with an earlier one, and were not used. "
            "A shorter --period would use more",
            f"{conflicting:,} readings of {name} conflict with another of their sensor and time, "
            "and were not used",
        )
        return [text for count, text in zip((later, conflicting), texts, strict=True) if count]


def find_table(folder: Path, name: str) -> Path | None:
    suffixes = (["parquet"] if name in ("readings", "drops") else []) + ["csv", "csv.gz"]
    found = [path for suffix in suffixes if (path := folder / f"{name}.{suffix}").exists()]
    if len(found) > 1:
        raise InputError(
            f"{folder} has both {found[0].name} and {found[1].name}; keep only the one to be used"
        )
    return found[0] if found else None
