"""Keeps an older copy of a whole list from undoing what other copies of the folder have changed.

A list does not say what it was made from. So each folder notes the configuration that it last made from one,
and those that it has exported since. Its `plans/` cannot tell, as any command fetches the others' changes.
A list is refused if it:

- changes a fact that has changed since the last of those configurations;
- lacks most of what has changed since an earlier one, and so is not the exported file;
- with no such note, puts a fact back to what it was under a release that kept none; or
- takes back the other copies' latest edits, as an old file does that is used again after a newer one.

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
EXPORTS_KEPT = 4
EDITS_COMPARED = 4
"""Each costs the decoding of a list."""
_MAGIC = b"VICISEEN"

Fact = tuple[str, Hashable]
"""The id of a sensor, place or district, and which of its values is meant."""
Facts = dict[Fact, Any]


class _Edit(NamedTuple):
    before: Configuration
    after: Configuration
    may_be_own: bool
    """Whether this folder may have made it before it was copied or upgraded."""


class _Seen(msgspec.Struct, frozen=True):
    name: Name
    """The note counts only if the chain came to have this configuration."""
    exported: bool = False
    maker: int = 0
    """The inode of the folder, if that made it. A copy of the folder has the note, but another inode."""
    file: bytes = b""
    """The `_mark` of an export, if that created the file."""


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
    _note(site, _given(request), _Seen(name, maker=site.path.stat().st_ino))


def note_unchanged(site: Site, request: Request) -> None:
    _note(site, _given(request), _Seen(site.newest.name))


def note_exported(site: Site, created: Path | None = None) -> None:
    file = _mark(site, created) if created else b""
    _note(site, [_SENSORS], _Seen(site.newest.name, exported=True, file=file))


def has_lists(request: Request) -> bool:
    return bool(_given(request))


def _mark(site: Site, file: Path) -> bytes:
    """Its path, and the folder's inode: a copy of the folder may be where that path has another file."""
    return b"%d:%b" % (site.path.stat().st_ino, bytes(file.resolve()))


def _given(request: Request) -> list[_Subject]:
    lists = (_SENSORS, request.sensors), (_PLACES, request.places), (_DISTRICTS, request.districts)
    return [subject for subject, given in lists if given is not None]


def _undone(site: Site, subject: _Subject, new: Contents, notes: list[_Seen], file: Path | None) -> set[Fact]:
    """The facts that the new contents must not change."""
    newest, seen, unnoted = site.newest, _since_applied(site, notes), list[Configuration]()
    bases = [site.configurations[each.name[0] - 1] for each in seen]
    if not seen or seen[0].exported:
        unnoted = [each for each in site.configurations if each.number == 1 or each.level < NOTED_FROM_LEVEL]
        bases.insert(0, unnoted[-1])
    others = _distinct(subject, [*unnoted, *bases], but=newest)
    foreign = _foreign_edits(site, subject, notes)
    if not (others or foreign) or not (changed := subject.differing(newest, new)):
        return set()
    in_force = subject.contents(newest)
    pairs = zip(*map(msgspec.structs.astuple, (new, in_force)), strict=True)
    wanted = Contents(*(kept if given is None else given for given, kept in pairs))
    if _distinct(subject, bases[-1:], but=newest) and (
        disputed := changed & subject.differing(bases[-1], in_force)
    ):
        return disputed
    if seen and file and seen[-1].file == _mark(site, file):
        return set()
    for earlier in reversed(others):
        reverted = changed - subject.differing(earlier, wanted)
        if reverted and (not seen or 2 * len(reverted) > len(subject.differing(earlier, in_force))):
            return reverted
    return _taken_back(subject, foreign, in_force, wanted, changed)


def _foreign_edits(site: Site, subject: _Subject, notes: list[_Seen]) -> list[_Edit]:
    made, inode = _made(site, notes), site.path.stat().st_ino
    own, inherited = {each.name for each in made if each.maker == inode}, {each.name for each in made}
    return [
        _Edit(before, after, after.name in inherited or after.level < NOTED_FROM_LEVEL)
        for before, after in pairwise(site.configurations)
        if after.name not in own and _distinct(subject, [before], but=after)
    ][-EDITS_COMPARED:]


def _taken_back(
    subject: _Subject, edits: list[_Edit], in_force: Contents, wanted: Contents, changed: set[Fact]
) -> set[Fact]:
    """An old file lacks the latest edits. But one id may be put back if the edit may be this folder's."""
    if len(_ids(changed)) == 1 and all(each.may_be_own for each in edits):
        return set()
    theirs, surely_theirs = set[Fact](), set[Fact]()
    for before, after, may_be_own in reversed(edits):
        theirs |= (edited := subject.differing(before, subject.contents(after)))
        if not may_be_own:
            surely_theirs |= edited
        if theirs & changed:
            reverted = (theirs & changed) - subject.differing(before, wanted)
            standing = theirs & subject.differing(before, in_force)
            if (len(_ids(reverted)) > 1 or reverted & surely_theirs) and 2 * len(reverted) > len(standing):
                return reverted
    return set()


def _ids(facts: set[Fact]) -> set[str]:
    return {name for name, _ in facts}


def _made(site: Site, notes: Sequence[_Seen]) -> list[_Seen]:
    """Of the configurations that this folder made, or the one that it is a copy of."""
    names = {each.name for each in site.configurations}
    return [each for each in notes if each.maker and each.name in names]


def _distinct(subject: _Subject, among: Iterable[Configuration], but: Configuration) -> list[Configuration]:
    """One for each version of the list, other than that of `but`."""
    versions = {tuple(map(each.parts.get, subject.parts)): each for each in among}
    return [each for each in versions.values() if any(but.replaces(part, each) for part in subject.parts)]


def _since_applied(site: Site, notes: Sequence[_Seen]) -> list[_Seen]:
    """The notes that count, from the last of a list that was applied."""
    names = {each.name for each in site.configurations}
    made = [each for each in notes if each.name in names]
    return made[max((at for at, each in enumerate(made) if not each.exported), default=0) :]


def _note(site: Site, subjects: list[_Subject], new: _Seen) -> None:
    notes = _read(site)
    for subject in subjects:
        old = notes.get(subject.option, [])
        seen = _since_applied(site, old)
        undecided = [each for each in old if each.name[0] > site.newest.number]
        if (
            new.exported
            and seen
            and not _distinct(subject, [site.configurations[seen[-1].name[0] - 1]], site.newest)
        ):
            seen = seen[:-1] if seen[-1].exported else seen
        earlier = [each for each in _made(site, old) if each not in seen]
        notes[subject.option] = [*earlier, *seen[:1], *seen[1:][-EXPORTS_KEPT:], *undecided, new]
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
