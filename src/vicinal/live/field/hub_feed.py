"""Takes what a `Feeder` has for the devices on hubs, and posts it as SenML from a thread of its own."""

import asyncio
import threading
from collections.abc import Sequence
from concurrent.futures import Future, wait
from http import HTTPStatus
from pathlib import Path
from typing import Self

import msgspec
import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.city import City
from vicinal.core.sensors.grouping import on_hubs
from vicinal.gateway.inputs.settings import PostSettings, read_inputs
from vicinal.live.field.posts import Poster
from vicinal.site import paths
from vicinal.site.site import Site

READINGS_AT_ONCE = 500


class HubFeed:
    def __init__(self, site_path: Path) -> None:
        site = Site.open(site_path)
        if not site.shared.simulated:
            raise InputError(
                f"hubs cannot mark readings as made up, so they are fed only if {paths.SETTINGS} has "
                "simulated = true"
            )
        inputs = read_inputs(site_path).of(paths.HUBS).all_of(PostSettings)
        if not (sources := [name for name, each in inputs.items() if each.format == "senml"]):
            raise InputError(
                f"hubs are fed SenML by HTTP; add the line [http] to {paths.INPUTS}, or if that has another "
                'format, [sources.feed] and protocol = "http". Then restart the hubs'
            )
        self._poster, self._city, self._kinds = (
            Poster(site_path, sources[0]),
            site.newest.city,
            site.shared.kinds,
        )
        self._on_hubs = on_hubs(self._city)
        self._posts: set[Future[tuple[int, str]]] = set()
        self.refusals: list[str] = []
        """The first few."""

    def listed(self, city: City, rows: Sequence[int], kinds: Kinds) -> tuple[tuple[str, ...], list[int]]:
        """What the hubs call each of these sensors, and its traits in the site."""
        keys, traits = [(city.sensor_ids[at], kinds[city.kind[at]].name) for at in rows], []
        for sensor, kind in keys:
            spec = self._kinds.by_name.get(kind)
            place = self._city.key_index.get((sensor, spec.code)) if spec else None
            if place is None or not self._on_hubs[place]:
                raise InputError(f"in the site, {kind} sensor {sensor!r} is not on the hubs")
            traits.append(self._city.traits.item(place))
        return tuple(map("/".join, keys)), traits

    def __enter__(self) -> Self:
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        asyncio.run_coroutine_threadsafe(self._poster.__aenter__(), self._loop).result()
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        for post in list(self._posts) if failure else ():
            post.cancel()
        wait(list(self._posts), 0 if failure else None)
        asyncio.run_coroutine_threadsafe(self._poster.__aexit__(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def send(self, names: Sequence[str], time_s: int, values: Floats, period_s: int) -> None:
        """`values` is (sensors, readings), and NaN where there is none."""
        records = [
            {"n": names[row], "t": time_s + slot * period_s, "v": values.item(row, slot)}
            for row, slot in np.argwhere(~np.isnan(values)).tolist()
        ]
        for at in range(0, len(records), READINGS_AT_ONCE):
            posting = self._poster.post(msgspec.json.encode(records[at : at + READINGS_AT_ONCE]))
            self._posts.add(post := asyncio.run_coroutine_threadsafe(posting, self._loop))
            post.add_done_callback(self._answered)

    def _answered(self, post: Future[tuple[int, str]]) -> None:
        if not post.cancelled() and post.result()[0] != HTTPStatus.ACCEPTED and len(self.refusals) < 3:
            self.refusals.append(post.result()[1])
        self._posts.discard(post)
