"""The city that a run is played in: its site, its alert rules, and its late gateways and sensors."""

import gc
import math
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Unpack

import msgspec
import numpy as np

from vicinal.core import levels
from vicinal.core.arrays import Floats
from vicinal.core.quantities.kinds import Kind
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.live import harness
from vicinal.live.field.feeder import Feeder
from vicinal.live.scenario import Scene, Story
from vicinal.recording.periods import Outage
from vicinal.site import paths
from vicinal.site.provisioning.port_allocation import loopback_addresses, parse_address
from vicinal.site.settings import write_settings
from vicinal.site.site import Site
from vicinal.testing.chaos import fault_shim, heat_plan, liars

HISTORY_REPORTS_MAX = 40_000
"""A city that is small enough gets an hour of history, so that its rolling hours can be exact."""
LATE_SHARE = 0.05
LATE_SENSORS = 8
LATE_WINDOWS_MAX = 6
ALERT_RULES = 4
HELD_RULES, HOLD_WINDOWS = 2, 3
AVERAGE_WINDOWS = 3
RETENTION_DAYS = 36
"""Less than the greatest error of a clock."""
SPARE_GATEWAYS = 4
WARM_UP_S = 120
"""About how long after its site is written a story starts."""


def prepare(
    path: Path,
    gateways: int,
    minutes: float,
    seed: int,
    timing: Timing,
    nodes: list[str] | int = 3,
    history: int | None = None,
    cell_sensors: int | None = None,
    receiver: str | None = None,
    level: int = levels.NEWEST,
    mixed: bool = False,
    **pool: Unpack[harness.PoolOptions],
) -> Story:
    """Writes a site, by default of one cell. Its dark gateways die at the start and stay dead.

    `receiver` is the HOST:PORT at which the readers' machine takes alerts. By default it is on this one.
    """
    hour = 3600 // timing.window_s
    if history is None:
        long = heat_plan.history_windows(timing) if mixed else hour
        history = long if gateways * hour <= HISTORY_REPORTS_MAX else harness.HISTORY
    lead_in_s = min(harness.LEAD_IN_S, 8 + 1.2 * timing.window_s)
    story = harness.prepare(
        path,
        gateways,
        minutes,
        seed,
        nodes=nodes,
        timing=timing,
        history=history,
        lead_in_s=lead_in_s,
        cell_sensors=cell_sensors or 1 << 30,
        level=level,
        mixed=mixed,
        **pool,
    )
    site = Site.open(path)
    write_settings(path, msgspec.structs.replace(site.settings, retention_days=RETENTION_DAYS))
    city = site.plans[0].city
    living = sorted(set(city.gateway_ids) - set(story.dark))
    late = np.random.default_rng(seed).choice(living, math.ceil(LATE_SHARE * gateways), replace=False)
    story = msgspec.structs.replace(
        story, dark_span=(0, story.windows + 1), late=tuple(sorted(late.tolist())), late_span=(0, 0)
    )
    story.save(path)
    taken = {port for node in site.settings.nodes for port in (node.port, node.link_port)}
    free = (each for each in loopback_addresses(len(taken) + 1) if parse_address(each)[1] not in taken)
    _write_rules(path, story, city, receiver or next(free))
    return story


def _write_rules(path: Path, story: Story, city: City, receiver: str) -> None:
    """Thresholds amid the districts' own noise levels, so that alerts keep opening and clearing."""
    noise = city.take(np.flatnonzero((city.kind == Kind.NOISE) & ~city.is_evidence))
    energy = (10 ** (Scene(story, noise, 0, 0).truth(story.windows // 2) / 10)).mean(axis=1)
    levels = 10 * np.log10(np.bincount(noise.district, energy) / np.bincount(noise.district))
    window_s = story.timing.window_s
    sorts = [
        ("loud", 1, 0, np.linspace(0, 1, ALERT_RULES)),
        ("held", 1, HOLD_WINDOWS, np.linspace(0.3, 0.7, HELD_RULES)),
        ("mean", AVERAGE_WINDOWS, HOLD_WINDOWS - 1, np.array([0.5])),
    ]
    rules = [
        f'[[rules]]\nname = "{name}-{number}"\nkind = "noise"\nthreshold = {level:.2f}\n'
        f"average_s = {average * window_s}\nduration_s = {hold * window_s}\nclear_s = {window_s}\n"
        for name, average, hold, shares in sorts
        for number, level in enumerate(np.quantile(levels, shares))
    ]
    if story.mixed:
        turn_s = time.time() + WARM_UP_S + story.windows * window_s / 2
        rules.append(heat_plan.rules(story.timing, turn_s))
    receivers = [f'{sort} = ["http://{receiver}/"]' for sort in ("webhooks", "alertmanagers")]
    (path / paths.ALERTS).write_text("\n".join([*receivers, *rules, liars.choose(path, story, city)]))


def spare_sensors(story: Story, city: City) -> list[str]:
    """The thermometers that edits retire and bring back. Each shifts the rows of the sensors after it."""
    living = [name for name in city.gateway_ids if name not in story.dark]
    gateways = dict.fromkeys([*story.late[:1], *living[:: max(1, len(living) // SPARE_GATEWAYS)]])
    late, spares = late_sensors(story, city), []
    for members in (city.members[city.gateway_index[gateway]] for gateway in gateways):
        thermometers = (city.sensor_ids[i] for i in members[city.kind[members] == Kind.TEMPERATURE].tolist())
        spares += [sensor for sensor in thermometers if sensor not in late][:1]
    return spares


def late_outages(story: Story, city: City) -> list[Outage]:
    """The late gateways, and a few sensors, keep falling silent and then delivering."""
    rng, window_s = np.random.default_rng(story.seed), story.timing.window_s
    sensors = [("sensor", sensor) for sensor in late_sensors(story, city)]
    outages = []
    for target, name in [("gateway", gateway) for gateway in story.late] + sensors:
        end_s = story.start_s
        while (start_s := end_s + int(rng.integers(1, 3 * window_s))) < story.end_s - 2 * window_s:
            end_s = min(start_s + int(rng.integers(1, LATE_WINDOWS_MAX * window_s)), story.end_s - window_s)
            outages.append(Outage(target, name, start_s, end_s, True))
    return outages


def late_sensors(story: Story, city: City) -> list[str]:
    """Half of them are on late gateways, so that two reports of one window arrive together."""
    rng = np.random.default_rng([story.seed, 1])
    dark, late = (
        np.isin(city.gateway, [city.gateway_index[name] for name in names])
        for names in (story.dark, story.late)
    )
    pools = [np.flatnonzero(pool) for pool in (late, ~dark & ~late) if pool.any()]
    chosen = [rng.choice(pool, LATE_SENSORS // 2) for pool in pools]
    return [city.sensor_ids[sensor] for sensor in np.unique(chosen).tolist()]


class _Radio(Feeder):
    """Sensors take the time from their gateway, so a wrong clock stamps its readings wrongly too.

    A reading has the time that the clock showed when it was taken, however late this process sends it.
    """

    def __init__(
        self, site_path: Path, city: City, data_dir: Callable[[str], Path], dial_files: dict[str, str]
    ) -> None:
        super().__init__(site_path, city, data_dir)
        opened = {path: fault_shim.open_dial(path) for path in set(dial_files.values())}
        self._dials = [opened[dial_files[gateway]] for gateway in city.gateway_ids]

    def _send_instant(self, due_s: float, time_s: int, gateways: list[int], values: Floats) -> None:
        by_error = defaultdict(list)
        for gateway in gateways:
            by_error[round(fault_shim.error_at(self._dials[gateway], due_s))].append(gateway)
        for error_s, group in by_error.items():
            super()._send_instant(due_s, time_s + error_s, group, values)


def feed(site: str, story: Story, data: dict[str, str], dial_files: dict[str, str]) -> None:
    """Plays the sensors of the gateways in `data`, which gives each one's data folder."""
    whole = Site.open(site).plans[0].city
    city = whole.take(np.flatnonzero(np.isin(whole.gateway, [whole.gateway_index[name] for name in data])))
    scene = liars.LyingScene(story, city, story.live_s, story.end_s, liars.load(Path(site)))
    own = {"gateway": city.gateway_index, "sensor": city.sensor_index}
    outages = [outage for outage in late_outages(story, whole) if outage.id in own[outage.target]]
    radio = _Radio(Path(site), city, lambda gateway: Path(data[gateway]), dial_files)
    gc.freeze()
    radio.play(scene.windows(story.timing), outages + [each for each in scene.outages if not each.late])
