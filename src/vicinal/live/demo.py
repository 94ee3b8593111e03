"""A synthetic city with an outage, narrated: what is published, beside the truth."""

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
from vicinal.core.kinds import KIND_BY_LABEL, Kind
from vicinal.core.timing import Timing
from vicinal.live.harness import LiveCity, prepare, usable_cores
from vicinal.live.scenario import Scene, Story
from vicinal.live.schedule import sleep_until
from vicinal.live.up import GATEWAY_PROCESS_BYTES
from vicinal.recording.times import format_time
from vicinal.site import paths
from vicinal.site.files import write_atomic

"""A folder in the site. The file WINDOW.f32 holds each sensor's true average, in the city's order."""
GATEWAYS_PER_CORE, GATEWAYS_MAX = 50, 300
HISTORY = 40
LATE_EVERY = 3
WAIT_S = 15.0
LINE = "  {:<31}{:<9}{:>9}{:>21}{:>9}{:>10}{:>9}"

Row = dict[str, Any]


def gateways_to_suit() -> int:
    by_memory = int((psutil.virtual_memory().available - 1.5e9) / 2 / GATEWAY_PROCESS_BYTES)
    return max(40, min(GATEWAYS_PER_CORE * len(usable_cores()), by_memory, GATEWAYS_MAX))


def run(
    folder: Path, gateways: int, minutes: float, seed: int, say: Callable[[str], None], window_s: int = 10
) -> None:
    """The outage starts with the story, and lasts `minutes`. Every third gateway in it delivers late."""
    dark_windows = max(2, math.ceil(60 * minutes / window_s))
    run_minutes = (dark_windows + 2) * window_s / 60
    story = prepare(
        folder,
        gateways,
        run_minutes,
        seed,
        timing=Timing(window_s),
        history=HISTORY,
        lead_in_s=10,
        open_reads=True,
    )
    late, span = story.dark[::LATE_EVERY], (0, dark_windows)
    dead = tuple(gateway for gateway in story.dark if gateway not in late)
    msgspec.structs.replace(story, dark=dead, dark_span=span, late=late, late_span=span).save(folder)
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
        late, dead = (
            np.isin(city.gateway, [city.gateway_index[name] for name in names])
            for names in (self._story.late, self._story.dark)
        )
        darkest = np.argmax(np.bincount(city.district, late | dead) / np.bincount(city.district))
        sensors = [int(np.flatnonzero(late & (city.kind == kind))[0]) for kind in Kind]
        self._shown = pa.array([city.district_ids[darkest], *(city.sensor_ids[i] for i in sensors)])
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
                    f"{len(story.late)} among them lose their uplink."
                )
            agenda.run(timing.close_s(window))
            sleep_until(timing.close_s(window))
            if timing.close_s(window) >= story.start_s:
                if timing.close_s(window) == back_s:
                    self._say("\nThe power is back. The gateways that were cut off deliver what they kept.")
                self._show_window(window)
            if timing.close_s(window) == back_s:
                self._show_replacements()
        share = f"{self._held / self._estimates:.1%}" if self._estimates else "none"
        self._say(
            f"\nOf {self._estimates:,} estimates for silent sensors, {share} held the truth in their 95% "
            f"bounds. {self._unknown:,} more were published as unknown."
        )

    def _read(self, window: int) -> pa.Table:
        return self._client.window(self._story.timing.start_s(window), stat="avg", wait=WAIT_S)

    def _rows(self, table: pa.Table) -> list[Row]:
        return sorted(table.filter(pc.is_in(table["id"], self._shown)).to_pylist(), key=_label)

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
        """For the last window that closed during the outage, once the late data is in."""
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
        city, truth = self._city, self._truth[window]
        if row["scope"] == "sensor":
            return float(truth[city.sensor_index[row["id"]]])
        members = (city.district == city.district_index[row["id"]]) & (
            city.kind == KIND_BY_LABEL[row["kind"]]
        )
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
