"""A synthetic city with an outage and a smoke alert, narrated: what is published, beside the truth."""

import contextlib
import math
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.client import Client, NotPublished
from vicinal.core.arrays import Floats
from vicinal.core.errors import Unavailable
from vicinal.core.process import usable_cores
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kind
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.live.harness import LiveCity, prepare
from vicinal.live.scenario import Scene, Story
from vicinal.live.schedule import sleep_until
from vicinal.live.up import GATEWAY_PROCESS_BYTES
from vicinal.recording.tables.times import format_time
from vicinal.site import paths
from vicinal.site.files import write_atomic
from vicinal.synth.stage import SUBSTATION_SHARE

GATEWAYS_PER_CORE, GATEWAYS_MAX = 50, 300
HISTORY = 40
LATE_EVERY = 3
DARK_WINDOWS_MIN = 9
DARK_GATEWAYS_MIN = 12
"""In a small city more than the usual share die, so that much of a district is dark."""
DARK_SHARE_MAX = 0.46
"""Of the district that is shown. A darker one gets only a warning, since its outage may have stayed clean."""
RULE = """[[rules]]
name = "smoke"
kind = "pm25"
threshold = 55.5
average_s = {0}
duration_s = {0}
clear_s = {0}
"""
"""The default smoke rule, with its minutes cut short."""
WAIT_S = 15.0
LINE = "  {:<31}{:<9}{:>9}{:>21}{:>9}{:>10}{:>9}"

Row = dict[str, Any]


def gateways_to_suit() -> int:
    by_memory = int((psutil.virtual_memory().available - 1.5e9) / 2 / GATEWAY_PROCESS_BYTES)
    return max(40, min(GATEWAYS_PER_CORE * len(usable_cores()), by_memory, GATEWAYS_MAX))


def stage(
    folder: Path, gateways: int, minutes: float, look_minutes: float, seed: int, window_s: int
) -> Story:
    """The outage starts with the story, and lasts `minutes`. Every third gateway in it delivers late."""
    dark_windows = max(DARK_WINDOWS_MIN, math.ceil(60 * minutes / window_s))
    run_minutes = (dark_windows + 1) * window_s / 60 + look_minutes
    story = prepare(
        folder,
        gateways,
        run_minutes,
        seed,
        timing=Timing(window_s),
        history=HISTORY,
        lead_in_s=10,
        open_reads=True,
        dead_share=max(SUBSTATION_SHARE, min(DARK_GATEWAYS_MIN / gateways, 0.25)),
    )
    late, span = story.dark[::LATE_EVERY], (0, dark_windows)
    dead = tuple(gateway for gateway in story.dark if gateway not in late)
    story = msgspec.structs.replace(story, dark=dead, dark_span=span, late=late, late_span=span)
    story = msgspec.structs.replace(story, smoke_span=(0, 2 * dark_windows))
    story.save(folder)
    (folder / paths.ALERTS).write_text(RULE.format(2 * window_s))
    return story


def shown_district(city: City, story: Story) -> str:
    dark = np.isin(city.gateway, [city.gateway_index[name] for name in story.late + story.dark])
    shares = np.bincount(city.district, dark) / np.bincount(city.district)
    return city.district_ids[int(np.argmax(shares * (shares <= DARK_SHARE_MAX)))]


def run(
    folder: Path,
    gateways: int,
    minutes: float,
    look_minutes: float,
    seed: int,
    say: Callable[[str], None],
    window_s: int = 10,
) -> None:
    stage(folder, gateways, minutes, look_minutes, seed, window_s)
    with LiveCity(folder) as live:
        city = live.site.plans[0].city
        say(
            f"A city of {len(city):,} sensors in {len(city.district_ids)} districts, "
            f"with {gateways} gateways and {len(live.nodes)} central nodes, each its own process."
        )
        say(f"Learning from its recent past. The outage starts in {live.story.start_s - time.time():.0f} s.")
        live.start_all()
        say(f"The map is at {live.site.reader_urls()[0]}/")
        with Client.for_site(folder) as client:
            _Narrator(live, client, say).follow()


class _Narrator:
    def __init__(self, live: LiveCity, client: Client, say: Callable[[str], None]) -> None:
        self._live, self._client, self._say = live, client, say
        self._story: Story = live.story
        self._city = city = live.site.plans[0].city
        self._scene = Scene(self._story, city, self._story.live_s, self._story.end_s)
        self._truth: dict[int, Floats] = {}
        self._first: dict[int, list[Row]] = {}
        self._estimates = self._held = self._unknown = 0
        late = np.isin(city.gateway, [city.gateway_index[name] for name in self._story.late])
        sensor = int(np.flatnonzero(late & (city.kind == Kind.PM25))[0])
        self._district = shown_district(city, self._story)
        self._shown = pa.array([self._district, city.sensor_ids[sensor]])
        self._told: set[str] = set()
        (live.site.path / paths.TRUTH).mkdir()

    def follow(self) -> None:
        story, timing, agenda = self._story, self._story.timing, self._live.agenda
        back_s = story.at_s(story.dark_span[1])
        for window in range(timing.window_at(story.live_s), story.measured.stop):
            self._truth[window] = self._scene.truth(window).mean(axis=1, dtype=np.float64)
            write_atomic(
                paths.truth_file(self._live.site.path, window), self._truth[window].astype("<f4").tobytes()
            )
            if timing.start_s(window) == story.start_s:
                self._say(
                    f"\nA substation fails. {len(story.dark)} adjacent gateways are killed, and "
                    f"{len(story.late)} among them lose their uplink. Wildfire smoke is drifting in.\n"
                    f"District {self._district} is partly dark. Its smoke rule is at 55.5 µg/m³."
                )
            agenda.run(timing.close_s(window))
            sleep_until(timing.close_s(window))
            if story.start_s <= timing.close_s(window) < back_s:
                self._show_window(window)
            elif timing.close_s(window) == back_s:
                self._say("\nThe power is back. The gateways that were cut off deliver what they kept.")
                self._show_replacements()
                self._sum_up()
            self._show_alerts(window)

    def _show_alerts(self, window: int) -> None:
        """Prints each step of the shown district's alerts, once."""
        with contextlib.suppress(NotPublished, Unavailable):
            self._client.window(self._story.timing.start_s(window), scope="district", wait=WAIT_S)
            answer = self._client.alerts(district=self._district, rule="smoke")
            for alert in answer["warnings"] + answer["open"] + answer["past"]:
                news = alert["type"] if alert.get("state", "open") == "open" else alert["state"]
                if f"{alert['id']} {news}" not in self._told:
                    self._told.add(f"{alert['id']} {news}")
                    self._say(f"\n>>> {news.upper()}: {alert['summary']}")

    def _sum_up(self) -> None:
        share = f"{self._held / self._estimates:.1%}" if self._estimates else "none"
        self._say(
            f"\nOf {self._estimates:,} estimates for silent sensors, {share} held the truth in their 95% "
            f"bounds. {self._unknown:,} more were published as unknown."
        )
        left_s = max(0, self._story.end_s - time.time())
        self._say(
            f"\nThe city runs for {left_s:.0f} s more, while the smoke fades. Ctrl-C ends it.\n"
            f"Look at {self._live.site.reader_urls()[0]}/#district={self._district}&kind=pm25"
        )

    def _read(self, window: int) -> pa.Table:
        return self._client.window(self._story.timing.start_s(window), stat="avg", wait=WAIT_S)

    def _rows(self, table: pa.Table) -> list[Row]:
        rows = table.filter(pc.is_in(table["id"], self._shown)).to_pylist()
        return sorted((row for row in rows if row["kind"] == "pm25"), key=_label)

    def _show_window(self, window: int) -> None:
        timing = self._story.timing
        try:
            table = self._read(window)
        except NotPublished:
            self._say(f"\n{format_time(timing.start_s(window))} was not published within {WAIT_S:.0f} s.")
            return
        wait_s = time.time() - timing.close_s(window)
        sensors = table.filter(pc.equal(table["scope"], "sensor"))
        silent = sensors.filter(pc.equal(sensors["observed"], 0)).to_pylist()
        known = [row for row in silent if row["status"] == "partial"]
        held = sum(row["lo"] <= self._true(window, row) <= row["hi"] for row in known)
        self._estimates += len(known)
        self._held += held
        self._unknown += len(silent) - len(known)
        state = f"{len(silent):,} sensors are silent" if silent else "every sensor is reporting"
        state += f"; {held / len(known):.0%} of their bounds hold the truth" if known else ""
        self._say(f"\n{format_time(timing.start_s(window))}, read {wait_s:.1f} s after its close: {state}")
        self._first[window] = self._rows(table)
        self._table(window, self._first[window])

    def _show_replacements(self) -> None:
        """Prints the outage's last window again, once the late data is in."""
        window = self._story.measured[self._story.late_span[1] - 2]
        deadline_s, rows = time.time() + WAIT_S, self._first.get(window, [])
        while time.time() < deadline_s and any(
            r["scope"] == "sensor" and r["status"] != "exact" for r in rows
        ):
            time.sleep(0.25)
            rows = self._rows(self._read(window))
        self._say(f"\n{format_time(self._story.timing.start_s(window))} again, under higher versions:")
        self._table(window, rows)

    def _true(self, window: int, row: Row) -> float:
        city, truth, code = self._city, self._truth[window], DEFAULT_KINDS.by_name[row["kind"]].code
        if row["scope"] == "sensor":
            return float(truth[city.key_index[row["id"], code]])
        members = (city.district == city.district_index[row["id"]]) & (city.kind == code)
        return float(truth[members].mean())

    def _table(self, window: int, rows: list[Row]) -> None:
        self._say(LINE.format("", "status", "mean", "95% bound", "truth", "observed", "version"))
        for row in rows:
            true = self._true(window, row)
            mean = "" if row["mean"] is None else f"{row['mean']:.3f}"
            bound = f"{row['lo']:.3f} to {row['hi']:.3f}" if row["status"] == "partial" else ""
            line = LINE.format(
                _label(row),
                row["status"],
                mean,
                bound,
                f"{true:.3f}",
                f"{row['observed']:.0%}",
                row["version"],
            )
            self._say(line + ("  outside" if bound and not row["lo"] <= true <= row["hi"] else ""))


def _label(row: Row) -> str:
    return f"{row['scope']} {row['id']} {row['kind']}"
