"""Keeps an older copy of a whole list from undoing what other copies of the folder have changed.

A list does not say what it was made from. So each folder notes the configurations that it made from one, and
the last that it exported. Its `plans/` cannot tell, as any command fetches the others' changes.
A list is refused if it:

- changes a fact that has changed since the last of those configurations; or
- puts any fact back to what it was before an edit that this folder did not make from a list.

So a list that already has the others' changes is taken from any folder. Only the first rule holds for the
file that the last export created, so that is how to take the others' changes back.
"""

from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from vicinal.admin.differences import rows_of, some
from vicinal.admin.request import Request
from vicinal.core.errors import Damaged, InputError
from vicinal.core.sensors import traits
from vicinal.core.sensors.labels import Labels
from vicinal.core.sensors.places import Places
from vicinal.core.settings.configuration import Name
from vicinal.site import paths
from vicinal.site.files import unwrap, wrap, write_atomic
from vicinal.site.list_edit import ListEdit
from vicinal.site.plan import Configuration, Contents
from vicinal.site.site import Site

FORMAT = 1
NOTED_FROM_LEVEL = 4
"""Earlier releases kept no note."""
EDITS_SHOWN = 4
"""An old list lacks every later edit. So one that has this many is not compared with earlier ones."""
_MAGIC = b"VICISEEN"

Fact = tuple[str, Hashable]
"""The id of a sensor, place or district, and which of its values is meant."""
Facts = dict[Fact, Any]
_Edit = tuple[Configuration, Configuration]
"""Before and after."""


class _Seen(msgspec.Struct, frozen=True):
    name: Name
    """The note counts only if the chain came to have this configuration."""
    maker: int = 0
    """The inode of the folder, if that made it. A copy of the folder has the note, but another inode."""
    file: bytes = b""
    """The `_mark` of an export, if that created the file and no other copy has changed the list since."""


class _Subject(NamedTuple):
    """A list that `apply` takes whole."""

    option: str
    parts: tuple[str, ...]
    contents: Callable[[Configuration], Contents]
    differing: Callable[[Configuration, Contents], set[Fact]]
    """A part that the contents leave out differs in nothing."""
    remedy: str


def check_current(site: Site, request: Request, new: Contents) -> None:
    """Raises `InputError` if a list of the request, which gives these contents, may be outdated."""
    notes = _read(site)
    for subject in () if request.overrule else _given(request):
        if ids := _ids(_undone(site, subject, new, notes.get(subject.option, []), request.sensors_file)):
            raise InputError(
                f"nothing is changed, since the file of {subject.option} may be older than the site's list: "
                f"it undoes or overwrites other changes to {len(ids):,} ({some(ids)}). {subject.remedy}, "
                "or if this is meant, add --overrule, which also goes by this folder's rules and settings"
            )


def note_applied(site: Site, request: Request, name: Name) -> None:
    """Call it before that configuration is proposed, since the command may not live to see the end."""
    _note(site, _given(request), _Seen(name, site.path.stat().st_ino, _lasting_mark(site, request)))


def note_unchanged(site: Site, request: Request) -> None:
    _note(site, _given(request), _Seen(site.newest.name, file=_lasting_mark(site, request)))


def note_exported(site: Site, created: Path | None = None) -> None:
    _note(site, [_SENSORS], _Seen(site.newest.name, file=_mark(site, created) if created else b""))


def has_lists(request: Request) -> bool:
    return bool(_given(request))


def _mark(site: Site, file: Path) -> bytes:
    """Its path, and the folder's inode: a copy of the folder may be where that path has another file."""
    return b"%d:%b" % (site.path.stat().st_ino, bytes(file.resolve()))


def _lasting_mark(site: Site, request: Request) -> bytes:
    """An exported file can be edited again and again, while the site's list has no other source."""
    if not (request.sensors_file and (last := _last(site, _read(site).get(_SENSORS.option, [])))):
        return b""
    is_current = not _differ(_SENSORS, _seen_by(site, last), site.newest)
    return last.file if is_current and last.file == _mark(site, request.sensors_file) else b""


def _given(request: Request) -> list[_Subject]:
    lists = (_SENSORS, request.sensors), (_PLACES, request.places), (_DISTRICTS, request.districts)
    return [subject for subject, given in lists if given is not None]


def _undone(site: Site, subject: _Subject, new: Contents, notes: list[_Seen], file: Path | None) -> set[Fact]:
    """The facts that the new contents must not change."""
    newest, last = site.newest, _last(site, notes)
    base, foreign = _seen_by(site, last), _foreign_edits(site, subject, notes)
    is_behind = _differ(subject, base, newest)
    if not (is_behind or foreign) or not (changed := subject.differing(newest, new)):
        return set()
    in_force = subject.contents(newest)
    if is_behind and (disputed := changed & subject.differing(base, in_force)):
        return disputed
    if last and file and last.file == _mark(site, file):
        return set()
    pairs = zip(*map(msgspec.structs.astuple, (new, in_force)), strict=True)
    wanted = Contents(*(kept if given is None else given for given, kept in pairs))
    return _taken_back(subject, foreign, wanted, changed)


def _foreign_edits(site: Site, subject: _Subject, notes: list[_Seen]) -> list[_Edit]:
    own = {each.name for each in notes if each.maker == site.path.stat().st_ino}
    edits = pairwise(site.configurations)
    return [
        (before, after)
        for before, after in edits
        if after.name not in own and _differ(subject, before, after)
    ]


def _taken_back(subject: _Subject, edits: list[_Edit], wanted: Contents, changed: set[Fact]) -> set[Fact]:
    """Each edit costs the decoding of a list. Edits that cancel out show nothing of the wanted one's age."""
    reverted, last_written = set[Fact](), list[set[Fact]]()
    for before, after in reversed(edits):
        edited, since = (subject.differing(before, each) for each in (subject.contents(after), wanted))
        reverted |= (edited & changed) - since
        last_written.append(edited.difference(changed, *last_written))
        shown = sum(not since.isdisjoint(each) for each in last_written)
        if (len(last_written) if reverted else shown) >= EDITS_SHOWN:
            break
    return reverted


def _ids(facts: set[Fact]) -> set[str]:
    return {name for name, _ in facts}


def _differ(subject: _Subject, one: Configuration, other: Configuration) -> bool:
    return any(other.replaces(part, one) for part in subject.parts)


def _counting(site: Site, notes: Sequence[_Seen]) -> list[_Seen]:
    names = {each.name for each in site.configurations}
    return [each for each in notes if each.name in names]


def _last(site: Site, notes: Sequence[_Seen]) -> _Seen | None:
    return next(reversed(_counting(site, notes)), None)


def _seen_by(site: Site, note: _Seen | None) -> Configuration:
    """With no note, a folder may have made any configuration of a release that kept none."""
    if note:
        return site.configurations[note.name[0] - 1]
    return [each for each in site.configurations if each.number == 1 or each.level < NOTED_FROM_LEVEL][-1]


def _note(site: Site, subjects: list[_Subject], new: _Seen) -> None:
    notes = _read(site)
    for subject in subjects:
        counting = _counting(site, old := notes.get(subject.option, []))
        made = [each for each in counting[:-1] if each.maker]
        undecided = [each for each in old if each.name[0] > site.newest.number]
        notes[subject.option] = [*made, *counting[-1:], *undecided, new]
    if subjects:
        write_atomic(site.path / paths.SEEN, wrap(_MAGIC, FORMAT, msgspec.msgpack.encode(notes)))


def _read(site: Site) -> dict[str, list[_Seen]]:
    path = site.path / paths.SEEN
    with suppress(FileNotFoundError, Damaged):
        body = unwrap(_MAGIC, FORMAT, path.read_bytes(), path)
        return msgspec.msgpack.decode(body, type=dict[str, list[_Seen]])
    return {}


def _unequal(old: Facts, new: Facts) -> set[Fact]:
    return {fact for fact in old.keys() | new.keys() if old.get(fact) != new.get(fact)}


def _facts(fields: Sequence[str], rows: Iterable[Sequence[Any]]) -> Facts:
    """Each row has an id, what tells it from others of that id, and then the `fields`."""
    return {
        (name, (which, field)): value
        for name, which, *values in rows
        for field, value in zip(fields, values, strict=True)
    }


def _of_sensors(old: Configuration, new: Contents) -> set[Fact]:
    found = set[Fact]()
    if new.city is not None:
        edit = ListEdit.of(old.sensors, new.city)
        before, after = set(rows_of(edit.before)), set(rows_of(edit.after))
        fields = "gateway", "district", "position", *traits.COLUMNS
        found |= _unequal(_facts(fields, before - after), _facts(fields, after - before))
    if new.calibrations is not None:
        before, after = (
            {(c.sensor, (c.kind, c.from_s), c.gain, c.offset, c.humidity_gain, c.swapped_s) for c in each}
            for each in (old.calibrations, new.calibrations)
        )
        terms = "gain", "offset", "humidity", "swap"
        found |= _unequal(_facts(terms, before - after), _facts(terms, after - before))
    if new.labels is not None:
        found |= _unequal(dict(_labelled(old.labels, new.labels)), dict(_labelled(new.labels, old.labels)))
    return found


def _labelled(labels: Labels, other: Labels) -> Iterator[tuple[Fact, str]]:
    """The labels of the districts in which the other's differ."""
    for district in (name for name, data in labels.sensors.items() if other.sensors.get(name) != data):
        for (sensor, kind), values in labels.of_sensors(district).items():
            yield from (((sensor, (kind, "label", name)), value) for name, value in values.items())


def _of_places(old: Configuration, new: Contents) -> set[Fact]:
    def facts(places: Places) -> Facts:
        rows = zip(places.ids, places.lat, places.lon, places.population, strict=True)
        return _facts(("position", "population"), ((name, "", (lat, lon), n) for name, lat, lon, n in rows))

    return set() if new.places is None else _unequal(facts(old.places), facts(new.places))


def _of_districts(old: Configuration, new: Contents) -> set[Fact]:
    before, after = (
        _facts(("name", "boundary"), ((name, "", one.name, one.polygons) for name, one in each.items()))
        for each in (old.districts, old.districts if new.districts is None else new.districts)
    )
    return _unequal(before, after)


_SENSORS = _Subject(
    "--sensors",
    ("city", "corrections", "labels"),
    lambda each: Contents(each.city, calibrations=each.calibrations, labels=each.labels),
    _of_sensors,
    "Make your changes in the list that `vicinal sensors SITE --out NEW_FILE` writes",
)
_FROM_ITS_MAKER = "Make your changes in the file that was last applied, from that copy of the folder"
_PLACES = _Subject(
    "--places", ("places",), lambda each: Contents(places=each.places), _of_places, _FROM_ITS_MAKER
)
_DISTRICTS = _Subject(
    "--districts",
    ("districts",),
    lambda each: Contents(districts=each.districts),
    _of_districts,
    _FROM_ITS_MAKER,
)
