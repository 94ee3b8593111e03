"""What happens in a live run of a synthetic city, and when.

The city's weather has a clock of its own, which the seed fixes. So a story reads the same whenever it is run,
and any machine can work out any part of it.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import compress
from pathlib import Path

import msgspec
import numpy as np

from vicinal.core.arrays import Bools, Floats
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import HUMIDITY, Kind
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.live import fleet
from vicinal.recording.periods import Outage, Phase
from vicinal.recording.source import Frame, window_range
from vicinal.synth.noise import key_of, mix, uniform
from vicinal.synth.scenarios import FIRST_DAY_S
from vicinal.synth.stage import SUBSTATION_SHARE, adjacent_gateways
from vicinal.synth.weather import Spell
from vicinal.synth.world import World

FILE = "story.json"
LATE_SHARE = 0.025
DEAD_SHARE_MAX = 0.85
"""It leaves some gateways to deliver late."""
WINDOWS_MIN = 4
BURST_MAX = 5
"""The radio loses from one to this many readings of a sensor in a row."""
PEAK_S = 0.1
"""After a close: reports are pouring in, and the window is not yet published."""
STALL_S = 20
HANG_UP_S = 0.8
"""Before a close: too late for a gateway to connect again before it must report."""
SMOKE_PEAK = 90.0


class Story(msgspec.Struct, frozen=True):
    """Times are in windows from the start. Before it comes the lead-in, and before that the history."""

    seed: int
    timing: Timing
    windows: int
    history: int
    """Written to the nodes' disks before they start."""
    lead_in: int
    """Live, but not measured."""
    dark: tuple[str, ...] = ()
    """Adjacent gateways that are killed. What their sensors read meanwhile is lost."""
    dark_span: tuple[int, int] = (0, 0)
    late: tuple[str, ...] = ()
    """Scattered gateways that lose their uplink, and deliver when it is back."""
    late_span: tuple[int, int] = (0, 0)
    start_s: int = 0
    loss: float = 0.0
    """The share of readings that never reach their gateway."""
    stall: bool = False
    """Whether every node is paused for `STALL_S`, a third of the way through."""
    smoke_span: tuple[int, int] | None = None
    """Wildfire smoke builds over the city, and fades."""
    reconnect: bool = False
    """Whether every light gateway loses its connections just before a close, a third of the way through."""
    mixed: bool = False
    """Whether the city has a `fleet.mixed`."""
    https: bool = False
    """Whether gateways send no datagrams to the nodes, as old ones do not."""
    flap: float = 0.0
    """The share of light gateways, drawn anew for each window, that report it one window late."""
    aged: bool = False
    """Whether the models start with all the days of habits that they can keep."""
    drain: int = 0
    """Live after the measured ones, so that every backlog is in before the answers are checked."""

    def starting(self, start_s: float) -> "Story":
        """This story, from the first window boundary that is not before `start_s`."""
        return msgspec.structs.replace(self, start_s=-self.timing.start_s(self.timing.window_at(-start_s)))

    def at_s(self, windows: int) -> int:
        return self.start_s + windows * self.timing.window_s

    @property
    def live_s(self) -> int:
        return self.at_s(-self.lead_in)

    @property
    def end_s(self) -> int:
        return self.at_s(self.windows)

    @property
    def measured(self) -> range:
        first = self.timing.window_at(self.start_s)
        return range(first, first + self.windows)

    @property
    def played(self) -> range:
        """The live windows, counted from the start. At least one follows the measured ones."""
        return range(-self.lead_in, self.windows + self.drain + 1)

    @property
    def drained_s(self) -> int:
        return self.at_s(self.windows + self.drain)

    @property
    def stall_span_s(self) -> tuple[float, float] | None:
        first_s = self.at_s(self.windows // 3) + PEAK_S
        return (first_s, first_s + STALL_S) if self.stall else None

    @property
    def reconnect_s(self) -> float | None:
        return self.at_s(self.windows // 3 + 1) - HANG_UP_S if self.reconnect else None

    def flapping(self, gateways: Sequence[str]) -> dict[int, list[str]]:
        """Those of these gateways that report late, by window from the start.

        The dark and the late gateways never do, and none does in the last window, which must settle in time.
        """
        if not self.flap:
            return {}
        spared = {*self.dark, *self.late}
        names = [name for name in gateways if name not in spared]
        keys = np.array([key_of(self.seed, "flap", name) for name in names], np.uint32)
        return {
            number: list(compress(names, uniform(mix(keys, number + self.lead_in)) < self.flap))
            for number in range(-self.lead_in, self.windows - 1)
        }

    def save(self, site_path: Path) -> None:
        (site_path / FILE).write_bytes(msgspec.json.encode(self))

    @classmethod
    def load(cls, site_path: Path) -> "Story":
        return msgspec.json.decode((site_path / FILE).read_bytes(), type=cls)


def substation(
    city: City,
    seed: int,
    timing: Timing,
    windows: int,
    history: int,
    lead_in: int,
    dead_share: float = SUBSTATION_SHARE,
) -> Story:
    """A share of the gateways, all adjacent, are dead for most of the run. Others are cut off for a third."""
    if windows < WINDOWS_MIN:
        raise InputError(f"a run needs at least {WINDOWS_MIN} windows of {timing.window_s} s")
    if not 0 < dead_share <= DEAD_SHARE_MAX:
        raise InputError(f"the share of gateways that die must be above 0 and at most {DEAD_SHARE_MAX}")
    dark = np.sort(adjacent_gateways(city, max(1, round(dead_share * len(city.gateway_ids))), seed))
    others = np.setdiff1d(np.arange(len(city.gateway_ids)), dark)
    count = max(1, round(LATE_SHARE * len(city.gateway_ids)))
    late = np.sort(np.random.default_rng(seed).choice(others, count, replace=False))
    return Story(
        seed,
        timing,
        windows,
        history,
        lead_in,
        dark=tuple(city.gateway_ids[gateway] for gateway in dark.tolist()),
        dark_span=(min(2, windows // 6), round(0.85 * windows)),
        late=tuple(city.gateway_ids[gateway] for gateway in late.tolist()),
        late_span=(int(0.3 * windows), int(0.3 * windows) + max(2, round(windows / 3))),
    )


@dataclass(frozen=True, eq=False)
class Scene:
    """A `Source`: the story for some of the city's sensors, over some stretch of time."""

    story: Story
    city: City
    start_s: int
    end_s: int

    @cached_property
    def outages(self) -> list[Outage]:
        story = self.story
        flaps = [
            Outage("gateway", gateway, story.at_s(number), story.at_s(number + 2) - 1, True)
            for number, gateways in story.flapping(self.city.gateway_ids).items()
            for gateway in gateways
        ]
        return flaps + [
            Outage("gateway", gateway, story.at_s(first), story.at_s(end), late)
            for gateways, (first, end), late in (
                (story.dark, story.dark_span, False),
                (story.late, story.late_span, True),
            )
            for gateway in gateways
            if gateway in self.city.gateway_index
        ]

    @property
    def phases(self) -> list[Phase]:
        return []

    @cached_property
    def _world(self) -> World:
        story = self.story
        span_s = [self._origin_s + story.timing.start_s(window) for window in story.smoke_span or ()]
        smoke = [Spell(Kind.PM25, span_s[0], span_s[1], SMOKE_PEAK, SMOKE_PEAK / 10)] if span_s else []
        return World(self.city, story.seed, sources=smoke)

    @property
    def _origin_s(self) -> int:
        """The story's start on the weather's clock."""
        return FIRST_DAY_S + 3600 * ((10 + 7 * self.story.seed) % 24)

    def truth(self, window: int) -> Floats:
        """(sensors, readings)"""
        timing, story = self.story.timing, self.story
        from_s = self._origin_s + timing.start_s(window) - story.start_s
        truth = self._world.readings(np.arange(len(self.city)), from_s, timing.window_s)
        if story.mixed:
            wet = self.city.kind == HUMIDITY
            truth[wet] = fleet.humidity(self._world.keys[wet], from_s + np.arange(timing.window_s))
        return truth[:, :: timing.period_s]

    def sampled(self, window: int) -> Floats:
        """What the sensors send of it."""
        if not self.story.mixed:
            return self.truth(window)
        timing = self.story.timing
        times_s = (
            np.arange(timing.start_s(window), timing.close_s(window), timing.period_s) - self.story.start_s
        )
        return fleet.as_sampled(self.city, self._world.keys, times_s, self.truth(window))

    def frame(self, window: int) -> Frame:
        return Frame(window, self.sampled(window), self.dropped(window))

    def dropped(self, window: int) -> Bools:
        """(sensors, readings). Any reading may begin a burst, which is longer the lower its draw."""
        story, size = self.story, self.story.timing.readings
        slots = (window - story.measured.start) * size + np.arange(1 - BURST_MAX, size)
        draws = uniform(mix(mix(self._world.keys, key_of("bursts"))[:, None], slots))
        begins = story.loss * 2 / (BURST_MAX + 1)
        lost = [draws[:, at : at + size] < begins * (at + 1) / BURST_MAX for at in range(BURST_MAX)]
        return np.asarray(np.any(lost, axis=0))

    def windows(self, timing: Timing) -> Iterator[Frame]:
        return map(self.frame, window_range(self, timing))
