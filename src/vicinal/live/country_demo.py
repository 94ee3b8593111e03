"""A synthetic country that loses a hub, then power in one region, as smoke reaches a town. It is narrated."""

import contextlib
import math
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np

from vicinal.client import Client, NotPublished
from vicinal.core.arrays import group_means
from vicinal.core.errors import Unavailable
from vicinal.core.timing import Timing
from vicinal.live.country import LiveCountry, prepare
from vicinal.live.demo import RULE, WAIT_S
from vicinal.live.field.devices import Script
from vicinal.live.schedule import sleep_until
from vicinal.recording.tables.times import format_time
from vicinal.site import paths
from vicinal.synth.country import Country, Network

HUB_DIES, HUB_RETURNS, POWER_FAILS = 2, 4, 6
"""In windows from the start."""
DARK_WINDOWS_MIN = 7
DARK_SHARE, SMOKY_SHARE = 0.05, 0.02


def run(
    folder: Path,
    devices: int,
    minutes: float,
    look_minutes: float,
    seed: int,
    say: Callable[[str], None],
    window_s: int = 10,
) -> None:
    timing = Timing(window_s, window_s)
    script = Script(Network(devices, periods_s=(window_s,), hubs=True), seed, 0, 0, undated=0.5)
    country = script.country()
    site = prepare(folder, country.city, timing)
    (folder / paths.ALERTS).write_text(RULE.format(2 * window_s))
    say(
        f"A country of {devices:,} devices in {len(country.city.district_ids)} districts. They post by HTTP "
        "to 2 hubs, which report to 3 central nodes, each its own process."
    )
    with LiveCountry(site) as live, Client.for_site(folder) as client:
        for node in live.nodes:
            live.start_node(node)
        for hub in live.hubs:
            live.start_hub(hub)
        live.await_start()
        say(f"The map is at {site.reader_urls()[0]}/\n")
        first = timing.window_at(time.time() + 2) + 1
        back = first + POWER_FAILS + max(DARK_WINDOWS_MIN, math.ceil(60 * minutes / window_s))
        end = back + 1 + math.ceil(60 * look_minutes / window_s)
        dark, smoky = _struck(country)
        script = msgspec.structs.replace(
            script,
            start_s=timing.start_s(first),
            end_s=timing.start_s(end),
            dark=dark,
            smoky=smoky,
            span_s=(timing.start_s(first + POWER_FAILS), timing.start_s(back)),
        )
        live.start_devices(script)
        hub, narrator = live.hubs[0], _Narrator(client, script, timing, say)
        events: dict[int, tuple[str, Callable[[str], None] | None]] = {
            first + HUB_DIES: (f"Hub {hub} is killed, and its disk is deleted.", live.wipe),
            first + HUB_RETURNS: (f"Hub {hub} starts again, and copies what it lacks.", live.restart_node),
            first + POWER_FAILS: (f"{len(dark):,} adjacent devices lose power. Smoke reaches a town.", None),
            back: ("The power is back, and the smoke has gone. Ctrl-C ends the demo.", None),
        }
        for window in range(first, end):
            if window in events:
                text, action = events[window]
                say(f"\n{text}\n")
                if action:
                    action(hub)
            sleep_until(timing.close_s(window))
            narrator.show(window)


def _struck(country: Country) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """The devices of some adjacent districts, which lose power, and those of another, which smoke reaches."""
    count = country.network.devices
    district = country.city.district[:count]
    sizes, centres_m = np.bincount(district), group_means(country.city.xy_m[:count], district)
    smoky = np.abs(sizes - SMOKY_SHARE * count).argmin()
    furthest = np.hypot(*(centres_m - centres_m[smoky]).T).argmax()
    order = np.argsort(np.hypot(*(centres_m - centres_m[furthest]).T))
    dark = order[: 1 + np.searchsorted(sizes[order].cumsum(), DARK_SHARE * count)]
    return tuple(np.flatnonzero(np.isin(district, dark)).tolist()), tuple(
        np.flatnonzero(district == smoky).tolist()
    )


class _Narrator:
    def __init__(self, client: Client, script: Script, timing: Timing, say: Callable[[str], None]) -> None:
        self._client, self._script, self._timing, self._say = client, script, timing, say
        self._country, self._told = script.country(), set[tuple[str, str]]()

    def show(self, window: int) -> None:
        start_s, close_s = self._timing.start_s(window), self._timing.close_s(window)
        try:
            table = self._client.window(start_s, scope="sensor", kind="pm25", stat="avg", wait=WAIT_S)
        except (NotPublished, Unavailable):
            self._say(f"{format_time(start_s)} was not published within {WAIT_S:.0f} s.")
            return
        wait_s, (devices, _, values, is_sent) = (
            time.time() - close_s,
            self._script.taken(self._country, start_s, close_s),
        )
        truth = dict(zip(self._country.city.names(devices), values[:, -1].tolist(), strict=True))
        rows = table.select(["id", "status", "lo", "hi"]).to_pylist()
        exact, estimated = (
            [row for row in rows if row["status"] == status] for status in ("exact", "partial")
        )
        line = (
            f"{format_time(start_s)}, read {wait_s:.1f} s after its close: {is_sent.sum():,} devices sent, "
        )
        line += f"{len(exact):,} are exact, {len(estimated):,} estimated"
        if estimated:
            held = sum(row["lo"] <= truth[row["id"]] <= row["hi"] for row in estimated)
            line += f" ({held / len(estimated):.0%} of their bounds hold the truth)"
        unknown = len(rows) - len(exact) - len(estimated)
        self._say(line + (f", {unknown:,} unknown" if unknown else ""))
        with contextlib.suppress(Unavailable):
            self._show_news()

    def _show_news(self) -> None:
        """Prints each step of an outage or a smoke alert, and each correction, once."""
        outages, alerts = self._client.outages(), self._client.alerts(rule="smoke")
        for what, answer in ("outage", outages), ("alert", alerts):
            for each in answer["open"] + answer["past"]:
                if (key := (each["id"], each.get("state", ""))) not in self._told:
                    self._told.add(key)
                    label = "correction" if each.get("type") == "correction" else what
                    self._say(f"\n>>> {label.upper()}: {each['summary']}\n")
