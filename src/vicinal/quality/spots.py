"""Chooses places to watch, so that a hazard over any few neighbouring sensors shows at one of them.

A *cluster* is a sensor with its nearest others. A spot *sees* a cluster by the share of its kriging weights
that lies on that cluster. Choosing few spots that see every cluster is a set cover, which is done greedily.
"""

import heapq
import json
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from scipy.sparse import csr_array
from scipy.spatial import KDTree

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DERIVED_FROM, Kinds
from vicinal.core.sensors.city import City
from vicinal.core.sensors.places import Places, geocentric_m
from vicinal.core.settings.rules import AVERAGE_S, RULE_PLACES_MAX, Rule
from vicinal.places.surface import Network
from vicinal.places.watched import SHARPEST
from vicinal.quality.neighbours import NEAR_M
from vicinal.recording.list_writer import as_text
from vicinal.recording.tables.table import write_rows
from vicinal.site.alerts_file import RULES_MAX, AlertSettings

CLUSTER = 5
WELL, FAIRLY = 0.75, 0.5
"""The share by which each cluster is to be seen, and the least that will do."""
ONE_SENSOR_MAX = 0.55
"""Of a spot's weights. With more, one broken sensor could speak for it."""
DIGITS = 5
CHANCE = 0.35
"""In even air a spot's mean rests on many sensors, so a hazard over a few may only widen its bound."""


class Proposal(NamedTuple):
    places: Places
    """The whole list: the spots, and the places that were listed for other reasons."""
    rules: list[Rule]
    sensors: int
    clustered: int
    watched: int
    """How many sensors there are, how many have a cluster, and how many of those clusters are seen."""


def propose(
    city: City, kinds: Kinds, listed: Places, settings: AlertSettings, like: str, window_s: int = 1
) -> Proposal:
    """Spots that are already watched stay in their rules while they are of use, so their alerts go on."""
    rules = {rule.name: rule for rule in settings.rules_in_force}
    if like not in rules:
        raise InputError(f"there is no rule {like!r} to copy; --rule takes one of: {', '.join(rules)}")
    model, own = rules[like], re.compile(rf"{re.escape(like)}-spots-\d+")
    earlier = [rule for rule in settings.rules if own.fullmatch(rule.name)]
    others = [rule for rule in settings.rules if rule not in earlier]
    if not (room := (RULES_MAX - len(others)) * RULE_PLACES_MAX):
        raise InputError(f"a site can have {RULES_MAX} rules, so there is no room for those of spots")
    was = [name for rule in earlier for name in rule.places if name in listed.index]
    was = list(dict.fromkeys(was))
    kind = kinds.deriving([model.kind]).named(model.kind)
    of_kind = city.kind == (DERIVED_FROM[0] if kind.derived else kind.code)
    districts = [at for at, name in enumerate(city.district_ids) if name in (model.districts or [name])]
    wanted = np.isin(city.district[of_kind], districts)
    clusters = _Clusters(geocentric_m(city.lat[of_kind], city.lon[of_kind]), wanted)
    spots, seen = clusters.cover(_positions(listed, was), room)
    names = [was[at] if at < len(was) else _name(*position) for at, position in spots]

    dropped = set(was).difference(names, *(rule.places for rule in others))
    rows = {row[0]: row for row in zip(listed.ids, listed.lat, listed.lon, listed.population, strict=True)}
    for name, (_, (lat, lon)) in zip(names, spots, strict=True):
        rows.setdefault(name, (name, lat, lon, 0))
    places = Places(*zip(*(row for name, row in rows.items() if name not in dropped), strict=True))
    return Proposal(
        places,
        _rules(_for_spots(model, window_s), earlier, names),
        int(wanted.sum()),
        len(seen),
        int(seen.sum()),
    )


class _Clusters:
    def __init__(self, xyz_m: Floats, wanted: Bools) -> None:
        """Only the `wanted` sensors have a cluster, though any may be in one."""
        away_m, near = KDTree(xyz_m).query(xyz_m[wanted], CLUSTER)
        self._members: Ints = near[away_m[:, -1] <= NEAR_M]
        if not len(self._members):
            raise InputError(f"no {CLUSTER} sensors of that kind stand within {NEAR_M // 1000} km of one")
        self._xyz_m = xyz_m

    def cover(self, earlier: Floats, room: int) -> tuple[list[tuple[int, list[float]]], Bools]:
        """Up to `room` spots, and which clusters they see. A spot is a candidate's number, and its position.

        The first candidates are the `earlier` positions. The others lie amid a cluster, or its first three.
        """
        middles = [self._xyz_m[self._members[:, :count]].mean(axis=1) for count in (CLUSTER, 3)]
        positions = np.vstack([earlier, np.unique(_degrees(np.vstack(middles)).round(DIGITS), axis=0)])
        shares = self._shares(geocentric_m(*positions.T))
        well, fairly = shares >= WELL, shares >= FAIRLY
        kept = np.flatnonzero(fairly[: len(earlier)].sum(axis=1)).tolist()
        chosen = _covering(fairly, _covering(well, kept, room), room)
        if not _seen(fairly, chosen).all() and len(chosen) >= room:
            chosen = _covering(fairly, kept, room)
        return [(at, positions[at].tolist()) for at in chosen[:room]], _seen(fairly, chosen[:room])

    def _shares(self, spots_m: Floats) -> csr_array:
        """(spots, clusters). A spot that rests too much on one sensor sees none."""
        around = Network(self._xyz_m).around(spots_m)
        around.use(np.ones(len(self._xyz_m), bool))
        weights = around.solution(SHARPEST)[:-1]
        weights = np.where(weights.max(axis=0) <= ONE_SENSOR_MAX, weights, 0)
        members = self._by_sensor(self._members, np.ones(self._members.shape, np.float32))
        return self._by_sensor(around.near.T, weights.T) @ members.T

    def _by_sensor(self, sensors: Ints, values: Floats) -> csr_array:
        rows = np.arange(len(sensors)).repeat(sensors.shape[1])
        return csr_array((values.ravel(), (rows, sensors.ravel())), (len(sensors), len(self._xyz_m)))


def _seen(sees: csr_array, chosen: list[int]) -> Bools:
    return np.asarray(sees[chosen].sum(axis=0) > 0)


def _covering(sees: csr_array, chosen: list[int], room: int) -> list[int]:
    """Adds the spot that sees most of the unseen clusters, until none sees any or there is no room."""
    chosen, unseen = list(chosen), ~_seen(sees, chosen)
    heap = [(-count, spot) for spot, count in enumerate((sees @ unseen.astype(int)).tolist()) if count]
    heapq.heapify(heap)
    while heap and len(chosen) < room:
        claimed, spot = heapq.heappop(heap)
        clusters = sees.indices[sees.indptr[spot] : sees.indptr[spot + 1]]
        if (count := np.count_nonzero(unseen[clusters])) == -claimed:
            chosen.append(spot)
            unseen[clusters] = False
        elif count:
            heapq.heappush(heap, (-int(count), spot))
    return chosen


def _positions(places: Places, names: Sequence[str]) -> Floats:
    return np.column_stack([places.lat, places.lon])[[places.index[name] for name in names]]


def _degrees(xyz_m: Floats) -> Floats:
    x, y, z = xyz_m.T
    return np.asarray(np.degrees(np.column_stack([np.arctan2(z, np.hypot(x, y)), np.arctan2(y, x)])))


def _name(lat: float, lon: float) -> str:
    """An id that is never used for another position."""
    return f"spot_{lat:.{DIGITS}f}_{lon:.{DIGITS}f}"


def _for_spots(model: Rule, window_s: int) -> Rule:
    """A short average becomes one window, and is held as long.

    An average that lacks a window has a wide bound, which at `CHANCE` would warn in calm air.
    """
    if model.daily or model.average_s > max(AVERAGE_S, window_s):
        return model
    held_s = max(model.duration_s, min(model.average_s, AVERAGE_S))
    return msgspec.structs.replace(
        model, average_s=window_s, duration_s=held_s, chance=min(model.chance, CHANCE)
    )


def _rules(model: Rule, earlier: Sequence[Rule], spots: Sequence[str]) -> list[Rule]:
    free = dict.fromkeys(spots, True)
    kept = {rule.name: [name for name in rule.places if free.pop(name, False)] for rule in earlier}
    new, number = list(free), 0
    while new:
        number += 1
        places = kept.setdefault(f"{model.name}-spots-{number}", [])
        room = RULE_PLACES_MAX - len(places)
        places += new[:room]
        del new[:room]
    return [
        msgspec.structs.replace(model, name=name, districts=(), places=tuple(places))
        for name, places in kept.items()
        if places
    ]


def write_places(places: Places, path: Path) -> None:
    rows = zip(map(as_text, places.ids), places.lat, places.lon, places.population, strict=True)
    write_rows(path, ["place_id", "lat", "lon", "population"], map(list, rows))


def as_toml(proposal: Proposal, out: Path) -> Iterator[str]:
    """The rules, under comments that say what they watch and what to do next."""
    spots = sum(len(rule.places) for rule in proposal.rules)
    yield f"\n# {spots:,} spots watch the clusters of {proposal.watched:,} of {proposal.sensors:,} sensors."
    if lone := proposal.sensors - proposal.clustered:
        yield f"# {lone:,} have under {CLUSTER - 1} others within {NEAR_M // 1000} km."
    if unseen := proposal.clustered - proposal.watched:
        yield f"# For {unseen:,} there is no fit spot, or no room within {RULES_MAX} rules."
    yield "# Put these rules in alerts.toml, in place of any earlier ones for spots."
    yield f"# Then give {json.dumps(str(out), ensure_ascii=False)} to `vicinal apply --places`."
    for rule in proposal.rules:
        yield "\n[[rules]]"
        for key, value in msgspec.to_builtins(rule).items():
            yield f"{key} = {json.dumps(value, ensure_ascii=False)}"
