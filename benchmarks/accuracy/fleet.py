"""A town of devices on hubs, whose readings go through a hub's summary to a real publisher.

Unlike in the other generators, the caller decides what each device reads and sends. So the silent devices
can be unlike the live ones: of another maker, on another carrier, frozen, slow or late.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from vicinal.alerts import state
from vicinal.core import levels
from vicinal.core.arrays import Bools, Floats
from vicinal.core.quantities.channels import is_leq
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.sensors.city import City
from vicinal.core.sensors.grouping import grouped
from vicinal.core.sensors.places import NO_PLACES, Places
from vicinal.core.settings.configuration import CellConfiguration
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import Rule, for_each_place
from vicinal.core.timing import Timing
from vicinal.publisher.publisher import Publisher
from vicinal.replay.hubs import HubSummary
from vicinal.results import codec
from vicinal.results.block import Block
from vicinal.results.table import district_values, sensor_values

START = 1_000_000
WAVES = 12


def position(xy_m: Floats) -> tuple[Floats, Floats]:
    """Latitudes and longitudes."""
    return 47 + xy_m[:, 1] / 111_195, 15 + xy_m[:, 0] / 75_835


class Fleet:
    """Devices of one kind, at random in a square that is cut into four districts."""

    def __init__(
        self,
        count: int = 300,
        side_m: float = 3000,
        *,
        kind: str = "pm25",
        timing: Timing = Timing(10, 10),  # noqa: B008
        seed: int = 0,
        rules: Sequence[Rule] = (),
        places: Places = NO_PLACES,
        districts: Sequence[str] | None = None,
        level: int = levels.NEWEST,
    ) -> None:
        self.random = random = np.random.default_rng(seed)
        xy_m = side_m * random.random((count, 2))
        names = [f"s{number:05}" for number in range(count)]
        if districts is None:
            districts = [f"d{east:.0f}{north:.0f}" for east, north in 2 * xy_m // side_m]
        kinds = np.full(count, DEFAULT_KINDS.named(kind).code)
        city = grouped(City.from_columns(names, [""] * count, districts, kinds, *position(xy_m)))
        self.xy_m, self.window, self._rules = xy_m, START, list(for_each_place(rules, places))
        self._take_up(city, CellConfiguration(Layout(city, count, timing), level=level, places=places))
        self.reports_silence = True
        """Whether hubs send a group's report if it is empty, as they do while they expect its devices."""
        waves = self.xy_m @ random.normal(0, 2 / side_m, (2, WAVES)) + 2 * np.pi * random.random(WAVES)
        self._shapes, self._weights = np.cos(waves) * np.sqrt(2 / WAVES), random.normal(size=WAVES)
        self._gains = random.lognormal(0, 0.05, count)

    def share(self, share: float) -> Bools:
        """Devices that are scattered among the others, as a maker's or a carrier's are."""
        return self.random.random(len(self.xy_m)) < share

    def away_m(self, spot_m: Sequence[float]) -> Floats:
        return np.hypot(*(self.xy_m - spot_m).T)

    def air(self, level: Floats | float, noise: Floats | float = 0.03) -> Floats:
        """The next reading of each device: a smooth field that wanders by a tenth, and relative noise."""
        self._weights = 0.98 * self._weights + 0.2 * self.random.normal(size=WAVES)
        own = noise * self.random.normal(size=len(self.xy_m))
        return level * self._gains * np.exp(0.1 * self._shapes @ self._weights + own)

    def publish(self, sent: Floats) -> Block:
        """The next window. `sent` is (devices,) or (devices, periods), and NaN where nothing came."""
        self.window += 1
        block = self._commit(self.publisher.first(self.window, self._reports(self.window, sent), []))
        self.publisher.learn()
        return block

    def revise(self, block: Block, sent: Floats) -> Block:
        """`sent` has all that the hubs now hold of the block's window."""
        return self._commit(self.publisher.revise(block, self._reports(block.summary.window, sent)))

    def edit(self, districts: Sequence[str], east_m: Floats | float = 0.0) -> None:
        """Gives the devices these districts, and moves them, as a node does when the list changes."""
        old, earlier = self.layout.city, self.publisher
        self.xy_m = self.xy_m + np.outer(east_m, (1, 0))
        city = City.from_columns(old.sensor_ids, [""] * len(old), districts, old.kind, *position(self.xy_m))
        self._take_up(grouped(city, old), earlier.configuration)
        self.publisher.restore(earlier.snapshot())
        self.publisher.outages.succeed(earlier.outages, earlier.screen.memory)
        self.publisher.outages.published = earlier.outages.published

    def _take_up(self, city: City, like: CellConfiguration) -> None:
        self.layout = Layout(city, len(city), like.layout.timing)
        self.publisher = Publisher(self.layout, self._rules)
        self.publisher.configuration = replace(like, layout=self.layout)
        rosters = map(city.roster, range(len(city.members)))
        self._hubs = [HubSummary(each, self.layout.timing, DEFAULT_KINDS) for each in rosters]

    def _reports(self, window: int, sent: Floats) -> list[bytes]:
        sent, members = sent.reshape(len(sent), -1), self.layout.city.members
        return [
            hub.report(window, sent[own])
            for hub, own in zip(self._hubs, members, strict=True)
            if self.reports_silence or not np.isnan(sent[own]).all()
        ]

    def _commit(self, block: Block) -> Block:
        block = codec.decode(*codec.encode(block))
        self.publisher.absorb_block(block, [])
        assert not any(self.publisher.errors.values()), self.publisher.errors
        return block

    def held(self, block: Block, truth: Floats, confidence: float = 0.95) -> tuple[Bools, Bools]:
        """Whether the bound of each estimated sensor holds its true average, and then each district's."""
        layout, found = self.layout, []
        rows = truth[layout.row_sensor]
        totals = layout.total_sums(rows) / layout.total_size
        if len(rows) > len(truth):  # Decibels have rows for their Leq too.
            leq = 10 * np.log10(layout.total_sums(10 ** (rows / 10)) / layout.total_size)
            totals = np.where(is_leq(layout.total_channel), leq, totals)
        for values, true in (
            (sensor_values(layout, block.sensors, confidence), truth),
            (district_values(layout, block.summary.districts, confidence), totals),
        ):
            low, high = values.lo[: len(true)], values.hi[: len(true)]
            found.append(((low <= true) & (true <= high))[high > low])
        return found[0], found[1]


def verdicts(block: Block) -> list[str]:
    """Each rule's, in each of its districts."""
    return [state.Verdict(each).label for each in state.decode(block.summary.alerts).judged["verdict"]]


def open_alerts(block: Block) -> set[tuple[str, str]]:
    """By rule and district. Warnings and notices are left out."""
    return {each.key for each in state.decode(block.summary.alerts).tracks if each.level == state.Level.ALERT}
