"""A node's regular look at a store: whether it answers, whether it is the same one, and what it must keep.

Nodes that were all restored may go by settings which the operator has since lengthened, and would delete what
only the archive has. So each store has a note of the latest decision on each period.
"""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from vicinal.archive import documents, ownership
from vicinal.archive.store import ObjectStore
from vicinal.core.errors import Damaged, Refused, VicinalError
from vicinal.site.keeping import Decision, longest
from vicinal.site.site import Site

DECISIONS = "kept.json"


class _Decisions(msgspec.Struct):
    decisions: dict[str, Decision]


class Seen(NamedTuple):
    mark: float | None = None
    """It changes when the store is emptied, or another takes its place."""
    failure: str = ""
    unknown: Mapping[str, Decision] = {}
    """By setting: a decision that is later than any that the node knows of."""


def probe(
    store: ObjectStore, site: Site, data_dir: Path, now_s: float, heard: Mapping[str, Decision]
) -> Seen:
    """It blocks. What the node has `heard` in other stores is passed on, so that it outlasts a move."""
    try:
        ownership.claim(store, site.id, data_dir)
        ownership.note_share(store, data_dir)
        stored, own = _read(store), site.decisions(now_s)
        unknown = latest_of(_later(each, site, now_s) for each in (heard, stored))
        if site.level >= 3 and site.first_to_sign_archive and (latest := {**own, **unknown}) != stored:
            with suppress(Refused):  # A full store must still be freed.
                store.put(DECISIONS, documents.encode(_Decisions(latest)))
        return Seen(store.list("").get(ownership.OWNER), "", unknown)
    except VicinalError as error:
        return Seen(failure=str(error))


def latest_of(several: Iterable[Mapping[str, Decision]]) -> dict[str, Decision]:
    return dict(sorted((pair for each in several for pair in each.items()), key=lambda pair: pair[1].made_s))


def _read(store: ObjectStore) -> dict[str, Decision]:
    with suppress(Damaged):
        return documents.decode(store.get(DECISIONS), _Decisions, DECISIONS).decisions
    return {}


def _later(stored: Mapping[str, Decision], site: Site, now_s: float) -> dict[str, Decision]:
    """A scheduled change overrules a lost one only once it is due, unless it keeps more."""
    own = site.decisions(now_s)
    chain = {each.name for each in site.configurations}
    due = site.last_to_change_periods(site.due(site.timing.window_at(now_s)))
    return {
        name: each
        for name, each in stored.items()
        if name in due and each.configuration not in chain and each.made_s >= due[name].made_s
        if each.made_s >= own[name].made_s or longest([each.days]) > longest([own[name].days])
    }
