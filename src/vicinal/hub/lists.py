"""The site's sensor lists, indexed for parsers, for filing and for reports.

Readings are kept under keys that come from their ids and kinds alone, and each report is made by the list of
its window. Only a mean's place depends on the lists, so each block says which lists placed it.
"""

import hashlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import lru_cache
from itertools import chain

import numpy as np

from vicinal.core.arrays import Bools, Ints
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds, KindSpec
from vicinal.core.sensors.hub_list import Group, HubLists, HubTerm
from vicinal.core.sensors.roster import Roster
from vicinal.core.sensors.schedule import Term, place_of
from vicinal.core.sensors.traits import mean_periods_s, periods_s
from vicinal.core.timing import DAY_S, Timing
from vicinal.gateway.inputs.readings import Sensors
from vicinal.gateway.windowing.mean_dating import MeanDating
from vicinal.hub.readings import KIND_BITS

INDEXES_KEPT = 3
KIND_MASK = (1 << KIND_BITS) - 1


def device_key(device: str) -> int:
    """The key of its sensor whose kind has the code zero."""
    digest = hashlib.blake2b(device.encode(errors="surrogatepass"), digest_size=7).digest()
    return int.from_bytes(digest) >> 1 << KIND_BITS


def places_in(ordered: Ints, keys: Ints) -> tuple[Ints, Bools]:
    """Where each key is among the `ordered` ones, and whether it is there at all."""
    if not len(ordered):
        return np.zeros(len(keys), np.intp), np.zeros(len(keys), bool)
    places = np.minimum(ordered.searchsorted(keys), len(ordered) - 1)
    return places, ordered[places] == keys


class Index:
    """One term's sensors. Their *rows* are the groups' rosters, end to end."""

    def __init__(self, groups: list[Group], kinds: Kinds, device_keys: Mapping[str, int]) -> None:
        self.groups, self.kinds = groups, kinds
        rosters = [group.roster for group in groups]
        self.digests = [roster.digest() for roster in rosters]
        self.sizes = np.array([len(roster.sensors) for roster in rosters], np.int64)
        self.starts = self.sizes.cumsum() - self.sizes
        self.codes = np.fromiter(chain.from_iterable(each.kinds for each in rosters), np.uint8)
        self.mean_periods_s = np.concatenate([np.zeros(0, np.int32), *map(_mean_periods_s, rosters)])
        self.has_means = bool(self.mean_periods_s.any())
        listed_s = np.concatenate([np.zeros(0, np.int32), *map(_periods_s, rosters)])
        self.sample_periods_s = np.where(self.mean_periods_s > 0, 0, listed_s)
        """As listed, or zero."""
        self.shortest_period_s = np.min(listed_s, initial=DAY_S, where=self.sample_periods_s > 0)
        self.longest_periods_s = [int(periods_s(np.array(each.traits or [0])).max()) for each in rosters]
        """Those that the list states for each group, or zero."""
        devices = chain.from_iterable(each.sensors for each in rosters)
        self.keys = np.fromiter(map(device_keys.__getitem__, devices), np.int64) | self.codes
        self.group_of = np.arange(len(groups), dtype=np.int32).repeat(self.sizes)
        self._rows = self.keys.argsort().astype(np.int32)
        self._ordered = self.keys[self._rows]

    def rows_of(self, keys: Ints) -> tuple[Ints, Bools]:
        """The rows of the keys that are listed, and which those are. It is quickest for keys in order."""
        places, listed = places_in(self._ordered, keys)
        return self._rows[places[listed]], listed

    def rows_in(self, groups: Ints) -> Ints:
        sizes = self.sizes[groups]
        return np.asarray(
            np.arange(sizes.sum()) + (self.starts[groups] - sizes.cumsum() + sizes).repeat(sizes)
        )


def _periods_s(roster: Roster) -> Ints:
    if not roster.traits:
        return np.zeros(len(roster.sensors), np.int32)
    return periods_s(np.array(roster.traits)).astype(np.int32)


def _mean_periods_s(roster: Roster) -> Ints:
    if not roster.traits:
        return np.zeros(len(roster.sensors), np.int32)
    return mean_periods_s(np.array(roster.traits)).astype(np.int32)


class _TermKinds(Mapping[str, dict[str, KindSpec]]):
    """Each device's kinds in one term, by name. It holds only how the term differs from the newest."""

    def __init__(self, table: Kinds, newest: dict[str, int], other: dict[str, int]) -> None:
        self._newest, self.other = newest, other
        self._named = lru_cache(None)(lambda bits: {s.name: s for s in table if bits >> s.code & 1})

    def __getitem__(self, device: str) -> dict[str, KindSpec]:
        if not (bits := self.other.get(device, self._newest.get(device))):
            raise KeyError(device)
        return self._named(bits)

    def __iter__(self) -> Iterator[str]:
        return (device for device, bits in (self._newest | self.other).items() if bits)

    def __len__(self) -> int:
        return sum(1 for _ in self)


def _kind_bits(groups: Iterable[Group]) -> dict[str, int]:
    """For each device, a bit for each of its kinds' codes."""
    bits: dict[str, int] = {}
    for group in groups:
        for device, code in zip(group.roster.sensors, group.roster.kinds, strict=True):
            bits[device] = bits.get(device, 0) | 1 << code
    return bits


def _groups_by_term(terms: Iterable[HubTerm]) -> list[dict[str, Group]]:
    whole: list[dict[str, Group]] = []
    for term in terms:
        groups = (whole[-1] if whole else {}) | {group.roster.gateway: group for group in term.groups}
        for name in term.gone:
            groups.pop(name, None)
        whole.append(groups)
    return whole


def _differences(
    terms: Sequence[HubTerm], groups: list[dict[str, Group]], bits: dict[str, int]
) -> list[dict[str, int]]:
    """The `_kind_bits` of each term, where they are not the newest term's `bits`."""
    found: list[dict[str, int]] = [{}]
    for before, term in zip(groups[-2::-1], terms[:0:-1], strict=True):
        names = [*(group.roster.gateway for group in term.groups), *term.gone]
        later, own = _kind_bits(term.groups), _kind_bits(before[name] for name in names if name in before)
        other = dict(found[-1])
        for device in later | own:
            had = other.pop(device, bits.get(device, 0)) & ~later.get(device, 0) | own.get(device, 0)
            if had != bits.get(device, 0):
                other[device] = had
        found.append(other)
    return found[::-1]


class Lists:
    """It takes seconds to make for a country, so keep that off an event loop. Raises `InputError`."""

    def __init__(self, given: HubLists, timing: Timing) -> None:
        self.given, self.timing, self._groups = given, timing, _groups_by_term(given.terms)
        bits = _kind_bits(self._groups[-1].values())
        kinds = [
            _TermKinds(term.kinds, bits, other)
            for term, other in zip(given.terms, _differences(given.terms, self._groups, bits), strict=True)
        ]
        self.keys = {device: device_key(device) for device in chain(bits, *(each.other for each in kinds))}
        """Each `device_key`, for the devices of all terms."""
        self._ids = list(self.keys)
        self.device_keys = np.array([*self.keys.values(), 0], np.int64)
        self._by_key = self.device_keys[:-1].argsort()
        self._ordered = self.device_keys[self._by_key]
        self._check_keys()
        self.numbers = {device.encode(errors="surrogatepass"): at for at, device in enumerate(self._ids)}
        """Each device's place in `device_keys`, `kind_bits` and `since_ms`. The last place is nobody's."""
        self.kind_bits = np.array([*(bits.get(device, 0) for device in self._ids), 0], np.int64)
        self.since_ms = self._since_ms(kinds)
        """From when it has had those kinds, and they their present ranges."""
        left = (self._ids[at] for at in np.flatnonzero(self.kind_bits[:-1] == 0).tolist())
        self.moved = sum(self.keys[each] for each in left if each in given.foreign) % (1 << 63)
        """A checksum of the devices that have moved from the hubs to gateways."""
        self._terms = self._terms_of_means()
        self.sensors = Sensors.of(self._terms, timing, kinds, self.keys.keys())
        self.dating = MeanDating(self._terms, timing)
        self.mean_keys = np.unique(np.array([self.keys.get(each, 0) for each in self.dating.names], np.int64))
        """The `device_key` of each device that has given means."""
        self.means_term = timing.window_at(self.dating.last_change_s)
        """The first window of the last term that changed what any sensor's stamps mean, or zero."""
        terms, groups, keys = given.terms, self._groups, self.keys
        # It must not refer to `self`, or a country's old lists would wait for the garbage collector.
        self._index = lru_cache(INDEXES_KEPT)(lambda at: Index([*groups[at].values()], terms[at].kinds, keys))

    def _check_keys(self) -> None:
        for at in np.flatnonzero(np.diff(self._ordered) == 0)[:1].tolist():
            first, second = (self._ids[each] for each in self._by_key[at : at + 2])
            raise InputError(f"hubs cannot tell the ids {first!r} and {second!r} apart, so rename one")

    def _since_ms(self, kinds: list[_TermKinds]) -> Ints:
        since_ms, terms = np.zeros(len(self.device_keys), np.int64), self.given.terms
        for term, own, after in zip(terms, kinds, terms[1:], strict=False):
            changed = [self.numbers[device.encode(errors="surrogatepass")] for device in own.other]
            ended_ms = 1000 * self.timing.start_s(after.first_window)
            since_ms[changed if term.kinds == terms[-1].kinds else slice(None)] = ended_ms
        return since_ms

    def _terms_of_means(self) -> list[Term]:
        """The terms, with only those devices in their rosters that have ever given means."""
        rosters = [group.roster for term in self.given.terms for group in term.groups]
        means = {each.sensors[at] for each in rosters for at in np.flatnonzero(_mean_periods_s(each))}
        rows = {
            id(each): [
                row
                for row in zip(each.sensors, each.kinds, each.traits or [0] * len(each.kinds), strict=True)
                if row[0] in means
            ]
            for each in (rosters if means else ())
        }
        terms = []
        for term, groups in zip(self.given.terms, self._groups, strict=True):
            own = sorted(row for group in groups.values() for row in rows.get(id(group.roster), ()))
            sensors, codes, traits = zip(*own, strict=True) if own else ((), (), ())
            roster = Roster("", sensors, codes, (), (), traits)
            terms.append(Term(term.first_window, roster, term.kinds, term.lateness_days))
        return terms

    def term_at(self, window: int) -> HubTerm:
        return self.given.terms[place_of(window, self._terms)]

    def index_at(self, window: int) -> Index:
        return self._index(place_of(window, self._terms))

    @property
    def kinds(self) -> Kinds:
        """The newest table. It has every code of the earlier ones."""
        return self.given.terms[-1].kinds

    def name_of(self, key: int) -> str:
        """As `ID/KIND`."""
        places, known = places_in(self._ordered, np.array([key & ~KIND_MASK]))
        device = self._ids[self._by_key[places[0]]] if known[0] else "a device that is not listed"
        kind = next((each.name for each in self.kinds if each.code == key & KIND_MASK), "?")
        return f"{device}/{kind}"
