"""Replays a recording as a site's own past: with the site's sensors, cells and settings of that time."""

import hashlib
import itertools
from collections.abc import Iterator
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from vicinal.alerts.state import LOADED
from vicinal.core.arrays import Ints
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.recording.folder import Recording
from vicinal.recording.periods import Outage, Phase
from vicinal.recording.rows import Readings
from vicinal.recording.source import Frame, window_range
from vicinal.replay.filing import RecordedFiling
from vicinal.replay.run import Replay, usual_workers
from vicinal.replay.shares import Share, reports_in_shares
from vicinal.replay.stretches import STRETCH, Heard, in_stretches
from vicinal.replication.store import ID_BYTES, MORE_TO_LOAD, REVISION_TO_LOAD, Value
from vicinal.results import codec
from vicinal.results.block import Block
from vicinal.site.plan import Configuration
from vicinal.site.site import Site

LONG = 4 * STRETCH
"""Fewer windows are not worth starting processes for."""


@dataclass(frozen=True)
class _Excerpt:
    """Some windows of a recording, as a `Source` whose city is a site's. Sensors match by id and kind."""

    recording: Recording
    city: City
    kinds: Kinds
    start_s: int
    end_s: int

    @property
    def phases(self) -> list[Phase]:
        return []

    @property
    def outages(self) -> list[Outage]:
        """A gateway's outage goes with its sensors, if the site gives them to other gateways."""
        theirs, ours, outages = self.recording.city, self.city, []
        for outage in self.recording.outages:
            names = {outage.id} if outage.target == "sensor" else _sensors_of(theirs, outage.id)
            if outage.target == "gateway" and names == _sensors_of(ours, outage.id):
                outages.append(outage)
            else:
                outages += (
                    outage._replace(target="sensor", id=name)
                    for name in sorted(names)
                    if name in ours.sensor_index
                )
        return outages

    def places(self) -> Ints:
        """Where the recording has each of the site's sensors, or -1."""
        theirs = {key: at for at, key in enumerate(_keys(self.recording.city, self.recording.kinds))}
        return np.array([theirs.get(key, -1) for key in _keys(self.city, self.kinds)])

    def windows(self, timing: Timing) -> Iterator[Frame]:
        return RecordedFiling(self.city, timing, self.kinds, window_range(self, timing)).frames(
            self.rows(timing)
        )

    def rows(self, timing: Timing) -> Iterator[tuple[int, Readings]]:
        places, listed = self.places(), self.recording.kinds
        ours = np.full(len(self.recording.city), -1)
        ours[places[places >= 0]] = np.flatnonzero(places >= 0)
        specs = (
            msgspec.structs.replace(self.kinds.by_name.get(each.name, each), code=each.code)
            for each in listed
        )
        wanted = window_range(self, timing)
        recorded = window_range(self.recording, timing)
        if wanted.stop <= recorded.start or recorded.stop <= wanted.start:  # A pause beside it.
            nothing = Readings(np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0, np.float32))
            yield from ((window, nothing) for window in wanted)
            return
        for window, rows in self.recording.stamped_windows(timing, Kinds(tuple(specs))):
            if window >= wanted.stop:
                return
            if window in wanted:
                kept = ours[rows.sensor] >= 0
                yield window, Readings(rows.time_us[kept], ours[rows.sensor[kept]], rows.value[kept])


def _keys(city: City, kinds: Kinds) -> list[tuple[str, str]]:
    return [(name, kinds[code].name) for name, code in zip(city.sensor_ids, city.kind.tolist(), strict=True)]


def as_listed(recording: Recording, city: City, kinds: Kinds) -> Recording:
    """The recording, with its readings taken for means or samples as this list of a site's states."""
    if not (city.traits.any() or recording.city.traits.any()):
        return recording
    listed, own = dict(zip(_keys(city, kinds), city.traits.tolist(), strict=True)), recording.city.traits
    traits = np.array(list(map(listed.get, _keys(recording.city, recording.kinds), own.tolist())), np.uint32)
    return recording.as_stated(traits)


def _sensors_of(city: City, gateway: str) -> set[str]:
    return (
        set(city.names(city.members[city.gateway_index[gateway]])) if gateway in city.gateway_index else set()
    )


class Past:
    """Yields each cell's blocks of these windows, in the order in which to commit them."""

    @staticmethod
    def windows_of(site: Site, recording: Recording) -> range:
        """The windows of the recording's readings. Those that the site lists as means end their periods."""
        timing, own = site.settings.timing, window_range(recording, site.settings.timing)
        lists = {each.listed_in: each for each in map(site.due, (own[0], own[-1]))}.values()
        spans = [
            window_range(as_listed(recording, each.city, site.shared_settings(each).kinds), timing)
            for each in lists
        ]
        return range(spans[0].start, spans[-1].stop)

    def __init__(self, site: Site, recording: Recording, windows: range, cores: int = 1) -> None:
        """With several `cores`, a long recording is built `in_stretches`."""
        self._site, self._recording, self._windows, self._cores = site, recording, windows, cores
        timing, self._excerpts = site.settings.timing, list[tuple[Configuration, _Excerpt]]()
        firsts = sorted(
            {
                windows.start,
                *(each.first_window for each in site.configurations if each.first_window in windows),
            }
        )
        for first, end in itertools.pairwise([*firsts, windows.stop]) if windows else ():
            due = site.due(first)
            kinds = site.shared_settings(due).kinds
            listed = as_listed(recording, due.city, kinds)
            self._excerpts.append(
                (due, _Excerpt(listed, due.city, kinds, timing.start_s(first), timing.start_s(end)))
            )

    def unlisted(self) -> list[str]:
        """The recording's sensors that the site did not have at some time. Raises if the two do not fit."""
        keys, missed, shared = set(_keys(self._recording.city, self._recording.kinds)), set[str](), False
        for _, excerpt in self._excerpts:
            ours = set(_keys(excerpt.city, excerpt.kinds))
            missed, shared = missed | {name for name, _ in keys - ours}, shared or not keys.isdisjoint(ours)
            for kind in {kind for _, kind in keys & ours}:
                given, wanted = self._recording.kinds.named(kind).unit, excerpt.kinds.named(kind).unit
                if given != wanted:
                    raise InputError(
                        f"the recording has {kind} in {given}, and the site in {wanted}; convert it"
                    )
        if self._excerpts and not shared:
            raise InputError(
                f"at the recording's time the site had none of its sensors, such as {min(missed)!r}; "
                "their ids and kinds must be the site's"
            )
        return sorted(missed)

    def strangers(self) -> list[str]:
        """Those of the `unlisted` that the site lacks now too, as `ID/KIND`. They may only be misnamed."""
        keys = set(_keys(self._recording.city, self._recording.kinds))
        for _, excerpt in self._excerpts:
            keys -= set(_keys(excerpt.city, excerpt.kinds))
        return sorted(map("/".join, keys - set(_keys(self._site.newest.city, self._site.shared.kinds))))

    def __iter__(self) -> Iterator[tuple[str, Value]]:
        for configuration, excerpt in self._excerpts:
            yield from self._replayed(configuration, excerpt)

    def _replayed(self, configuration: Configuration, excerpt: _Excerpt) -> Iterator[tuple[str, Value]]:
        cells = [cell.id for cell in configuration.cells]
        own = [self._site.of_cell(cell, configuration.name) for cell in cells]
        layouts, workers = [each.layout for each in own], usual_workers(excerpt.city)
        replay = Replay(excerpt, self._site.settings.timing, layouts=layouts, rules=(), workers=workers)
        for publisher, each in zip(replay.publishers, own, strict=True):
            publisher.configuration = each
        chains: dict[tuple[int, int], bytes] = {}
        for cell, (window, summary, detail) in _blocks(replay, excerpt, self._cores):
            awaits = replay.awaits(*(key := (cell, window)))
            mark = REVISION_TO_LOAD if awaits else MORE_TO_LOAD if window + 1 in self._windows else b""
            used = chains.pop(key, b"") + (mark + hashlib.blake2b(summary + detail).digest())[:ID_BYTES]
            if awaits:
                chains[key] = used
            yield cells[cell], Value(window, len(used) // ID_BYTES, used, summary, detail)


def _blocks(replay: Replay, excerpt: _Excerpt, cores: int) -> Iterator[tuple[int, tuple[int, bytes, bytes]]]:
    """Each cell's number, and a block of it. A late report revises a block that another core may hold."""
    timing, outages = replay.timing, excerpt.outages
    windows = window_range(excerpt, timing)
    if cores < 2 or len(windows) < LONG or any(outage.late for outage in outages):
        return ((each.cell, _as_loaded(each.block)) for each in replay)
    whole = Share(excerpt.city, outages, timing, excerpt.kinds, windows)
    heard = (
        [Heard(window, *own) for own in replay.route(reports)]
        for window, reports in reports_in_shares(whole, excerpt.rows(timing), cores)
    )
    return in_stretches(replay.publishers, heard, _as_loaded, cores)


def _as_loaded(block: Block) -> tuple[int, bytes, bytes]:
    summary = replace(block.summary, alerts=LOADED, outages=b"")
    return summary.window, *codec.encode(replace(block, summary=summary))
