"""The chain of signed configurations, and its files.

Each configuration applies from some window on. A *recut*, which the manual calls a plan, makes new cells. An
*edit* keeps the cells, and changes anything else. Large parts have files of their own, and
a configuration stores only those that it replaces. From level 4 an edit may have only its `Differences`.
"""

import hashlib
import logging
import os
import re
import zlib
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec

from vicinal.core import levels
from vicinal.core.errors import Damaged, InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.quorums import Quorum
from vicinal.core.sensors.city import City
from vicinal.core.sensors.labels import Labels
from vicinal.core.sensors.places import NO_PLACES, Places
from vicinal.core.settings.archive_settings import ArchiveSettings
from vicinal.core.settings.configuration import District, Name, SensorCalibration, SharedSettings, TimeEntry
from vicinal.core.timing import Timing
from vicinal.site import parts as stored_parts
from vicinal.site import paths, sensor_file
from vicinal.site.auth.signatures import Sign, make_proof, proves
from vicinal.site.cell import Cell as Cell
from vicinal.site.differences import Differences, cells_after, settings_after
from vicinal.site.edited_list import EditedList, ListSource
from vicinal.site.files import SECRET, make_folder, unwrap, wrap, write_atomic, write_together
from vicinal.site.parts import EditedPart, Part, StoredPart
from vicinal.site.pool import Pool
from vicinal.site.sensor_file import Patch, SensorFile, encode_sensors
from vicinal.site.sensors import Sensors
from vicinal.site.settings import Node

log = logging.getLogger(__name__)
FORMAT = 8
"""Only a header with `differences` has it. Format 5 lacks `pool` and what follows, 4 also `time` and
`level`, 3 `founding`, and 2 `made_s`. Format 1 ends at `proof`, and lists sensors.
"""
PARTS = tuple(stored_parts.TYPES)
NAME_BYTES = 8
LEAP_S = 60
MANY_EDITS = 50
"""From so many on, it is worth starting threads to copy them."""
_PLAN_MAGIC = b"VICIPLAN"
_PART_MAGIC, _PART_FORMAT = stored_parts.MAGIC, stored_parts.FORMAT
_HEADER_FILE = re.compile(r"[0-9].*\.plan")


class Header(msgspec.Struct, frozen=True):
    """All of a configuration but its large parts."""

    site: str
    """A random id that tells one site's data from another's."""
    timing: Timing
    number: int
    first_window: int
    cells: list[Cell]
    nodes: tuple[Node, ...] = ()
    """Those that cells may be placed on. An address in `site.toml` wins over one here."""
    sensors_max: int | None = None
    proof: bytes = b""
    """The authority's signature. See `vicinal.site.auth.signatures`."""
    edit: bool = False
    settings: SharedSettings | None = None
    """The shared settings. None before the first `apply`, when nodes go by their own files."""
    kinds: Kinds | None = None
    """The kinds that the site was made with, which fixes their codes while `settings` is None."""
    reassigned: dict[str, tuple[str, ...]] = msgspec.field(default={}, name="handed_over")
    """Cells' new replicas. In each, one node takes another's place, or two join a lone one."""
    parts: dict[str, bytes] = {}
    """The digest of each part that it replaces."""
    made_s: float = 0.0
    """When it was proposed, by the nodes' clocks."""
    founding: SharedSettings | None = None
    """The shared settings that held before the first `apply`, for nodes that were not there. Given once."""
    time: TimeEntry | None = None
    """Only in an edit by `vicinal time accept`, which changes nothing else."""
    level: int = levels.FIRST
    """The site's level from this configuration on, unless an earlier one has a higher."""
    pool: Pool | None = None
    """From level 2 on. None keeps the previous configuration's."""
    endorsements: tuple[bytes, ...] = ()
    """In a `Step`, the registrars' signatures, in place of `proof`."""
    patched: bool = False
    """Whether its sensor list is a `Patch`."""
    written_off: int | msgspec.UnsetType = msgspec.UNSET
    """In the edits by `apply --accept-loss`, from format 7: the number of the last change that was lost."""
    former_archive: ArchiveSettings | msgspec.UnsetType = msgspec.UNSET
    """From format 7: the `[archive]` table of the nodes' own files, if this is the first to sign another."""
    differences: Differences | msgspec.UnsetType = msgspec.UNSET
    """From format 8. It stands for `cells`, `nodes`, `settings` or parts, which the header then lacks."""


_decode_header = msgspec.msgpack.Decoder(Header).decode


class Step(msgspec.Struct, frozen=True):
    """All that the nodes may change without the authority: cells' replicas and floors, and nodes' roles."""

    number: int
    first_window: int
    made_s: float
    reassigned: dict[str, tuple[str, ...]]
    pool: Pool

    def header(self, previous: "Configuration") -> Header:
        signed = {"zones": previous.pool.zones, "replace_after_s": previous.pool.replace_after_s}
        return Header(
            previous.site,
            previous.timing,
            self.number,
            self.first_window,
            previous.signed_cells,
            previous.nodes,
            previous.sensors_max,
            edit=True,
            settings=previous.signed_settings,
            reassigned=self.reassigned,
            made_s=self.made_s,
            level=previous.level,
            pool=msgspec.structs.replace(self.pool, **signed),
        )


class Contents(msgspec.Struct, frozen=True):
    """The large parts of a configuration. None keeps the previous configuration's."""

    city: City | None = None
    retired: dict[str, str] | None = None
    """The last district of each sensor that edits have retired since the recut."""
    calibrations: tuple[SensorCalibration, ...] | None = msgspec.field(default=None, name="corrections")
    districts: dict[str, District] | None = None
    places: Places | None = None
    labels: Labels | None = None


@dataclass(frozen=True, eq=False)
class Configuration:
    """One link of the chain, whose large parts are read on first use.

    It is due from `first_window`, but each block names the one that it was really built under.
    """

    number: int
    first_window: int
    cells: list[Cell]
    """Once it is part of a chain, they have their present replicas."""
    signed_cells: list[Cell]
    """`Header.cells`"""
    first_replicas: tuple[str, ...] = field(repr=False)
    """The first cell's, as it left them."""
    site: str
    timing: Timing
    nodes: tuple[Node, ...]
    sensors_max: int | None
    proof: bytes
    edit: bool
    signed_settings: SharedSettings | None
    """`Header.settings`. Use `Site.shared_settings`, which is never None."""
    kinds: Kinds | None
    reassigned: dict[str, tuple[str, ...]]
    made_s: float
    founding: SharedSettings | None
    time: TimeEntry | None
    level: int
    pool: Pool
    name: Name
    path: Path = field(repr=False)
    parts: Mapping[str, Part] = field(repr=False)
    sensor_file: ListSource = field(repr=False)
    written_off: int | msgspec.UnsetType = msgspec.UNSET
    former_archive: ArchiveSettings | msgspec.UnsetType = msgspec.UNSET
    moved_by: int = 0
    """The later one that has brought `first_window` forward, if any."""

    @classmethod
    def read(cls, path: Path, previous: "Configuration | None" = None) -> "Configuration":
        return cls._of(path.read_bytes(), path, previous, {})

    @classmethod
    def unpack(cls, packed: bytes, previous: "Configuration") -> "Configuration":
        """A packed one, whose own parts stay in memory."""
        (data, *parts), path = _unpack(packed), Path(paths.plan_file(Path(), previous.number + 1).name)
        return cls._of(data, path, previous, dict(zip(_own_parts(_header(data, path)), parts, strict=True)))

    @classmethod
    def _of(
        cls, data: bytes, path: Path, previous: "Configuration | None", unstored: dict[str, bytes]
    ) -> "Configuration":
        fields = msgspec.structs.asdict(header := _header(data, path))
        own = {
            part: StoredPart(path.with_suffix(f".{part}"), part, unstored.get(part))
            for part in _own_parts(header)
        }
        fields["parts"] = ({**previous.parts, **own} if own else previous.parts) if previous else own
        fields["level"] = max(header.level, previous.level) if previous else header.level
        fields["pool"] = header.pool or (previous.pool if previous else Pool())
        fields["signed_settings"] = fields.pop("settings")
        fields["sensor_file"] = listed = previous.sensor_file if previous else None
        if "city" in own:
            base = (listed.stored.base or listed.stored) if listed and header.patched else None
            fields["sensor_file"] = SensorFile(own["city"].path, base, unstored.get("city"))
        del fields["endorsements"], fields["patched"], fields["differences"]
        if previous:
            fields["cells"] = _sharing(header.cells, previous.cells) if header.cells else []
            for name in "site", "timing", "nodes", "pool", "signed_settings":
                fields[name] = _reusing(fields[name], getattr(previous, name))
        if header.differences is not msgspec.UNSET:
            if not previous or previous.name != header.differences.follows:
                raise Damaged(f"{path} was made for another configuration than the one before it")
            fields |= previous._changed_by(header.differences, path, fields["parts"])
        fields["signed_cells"], first = fields["cells"], fields["cells"][0]
        before = previous.first_replicas if previous and header.edit else first.replicas
        fields["first_replicas"] = header.reassigned.get(first.id, before)
        return cls(**fields, name=_name(header, data), path=path)

    def _changed_by(self, changes: Differences, path: Path, parts: Mapping[str, Part]) -> dict[str, Any]:
        """The next configuration's fields, so far as those stand for them."""
        fields: dict[str, Any] = {}
        if changes.keeps_nodes:
            fields["nodes"] = self.nodes
        if changes.cells is not None:
            fields["cells"] = cells_after(self.signed_cells, changes.cells)
        if changes.mutes and self.signed_settings:
            fields["signed_settings"] = settings_after(self.signed_settings, changes.mutes)
        if changes.parts:
            edited = {name: EditedPart(path, self.parts[name], each) for name, each in changes.parts.items()}
            fields["parts"] = {**parts, **edited}
        if "city" in changes.parts:
            fields["sensor_file"] = EditedList(path, self.sensor_file, changes.parts["city"])
        return fields

    @property
    def registrars(self) -> tuple[str, ...]:
        """The nodes that decide the next configuration."""
        return self.pool.registrars or self.first_replicas

    def replaces(self, part: str, earlier: "Configuration") -> bool:
        return self.parts.get(part) is not earlier.parts.get(part)

    def forget_parts(self, but: "Configuration") -> None:
        """Frees the parts that the other lacks. Places stay, since a search for one reads every list."""
        for name, part in self.parts.items():
            if name != "places" and isinstance(part, StoredPart) and part is not but.parts[name]:
                part.forget()

    def made_in_a_leap(self, now_s: float) -> bool:
        """Whether it was dated by clocks which have since been set back."""
        return self.made_s > now_s + LEAP_S

    def packed(self) -> bytes:
        """Its header and its own parts as one message, to send to another machine."""
        return _pack(self.checked_files())

    def checked_files(self) -> list[bytes]:
        """The header, and then each part that it replaces. Raises `Damaged`."""
        files = [self.path.read_bytes()]
        for part in _own_parts(_header(files[0], self.path)):
            files.append(self.parts[part].path.read_bytes())
            known = sensor_file.FORMAT if part == "city" else _PART_FORMAT
            unwrap(_PART_MAGIC, known, files[-1], self.parts[part].path)
        return files

    def check_files(self) -> None:
        """Raises what `checked_files` would, without holding a large list in memory."""
        for part in _own_parts(_header(self.path.read_bytes(), self.path)):
            if part == "city":
                self.sensor_file.stored.check()
            elif isinstance(stored := self.parts[part], StoredPart):
                stored.read()

    @property
    def sensors(self) -> Sensors:
        """Its list of sensors."""
        return self.sensor_file.open()

    @property
    def city(self) -> City:
        """The whole list, which then stays in memory. A node asks `sensors` for the part that it needs."""
        return self.sensor_file.city

    @cached_property
    def listed_in(self) -> int:
        """The number of the configuration whose sensor list it has."""
        return int(self.sensor_file.path.stem)

    @property
    def retired(self) -> dict[str, str]:
        return self.parts["retired"].value if "retired" in self.parts else {}

    @property
    def calibrations(self) -> tuple[SensorCalibration, ...]:
        return self.parts["corrections"].value if "corrections" in self.parts else ()

    @property
    def districts(self) -> dict[str, District]:
        """Names and boundaries, by id, of the districts for which the operator gave any."""
        return self.parts["districts"].value if "districts" in self.parts else {}

    @property
    def places(self) -> Places:
        return self.parts["places"].value if "places" in self.parts else NO_PLACES

    @property
    def labels(self) -> Labels:
        return self.parts["labels"].value if "labels" in self.parts else Labels()

    def districts_of(self, sensor: str) -> set[str]:
        """The districts of the sensors with this id, which may be one for each kind, or else its last one."""
        found = set(self.sensors.districts_of(sensor).values())
        return {self.retired[sensor]} if not found and sensor in self.retired else found


def place_lists(configurations: Iterable[Configuration]) -> list[Places]:
    """The configurations' distinct lists of places, oldest first."""
    return list({each.parts.get("places"): each.places for each in configurations}.values())


def _reusing(value: Any, earlier: Any) -> Any:
    """The same value, made of the earlier one, or of its fields, where equal."""
    if value == earlier:
        return earlier
    if not (isinstance(value, SharedSettings) and earlier):
        return value
    return SharedSettings(*map(_reusing, msgspec.structs.astuple(value), msgspec.structs.astuple(earlier)))


def _sharing(cells: list[Cell], earlier: list[Cell]) -> list[Cell]:
    """The same cells, made of the earlier ones' objects where equal, since every process keeps the chain."""
    if cells == earlier:
        return earlier
    kept = {names: names for cell in earlier for names in (cell.districts, cell.gateways, cell.halo)}
    return [
        msgspec.structs.replace(
            cell,
            districts=kept.get(cell.districts, cell.districts),
            gateways=kept.get(cell.gateways, cell.gateways),
            halo=kept.get(cell.halo, cell.halo),
        )
        for cell in cells
    ]


Plan = Configuration
"""A configuration that is a recut."""


def read_configurations(site_path: Path) -> list[Configuration]:
    """Reads the chain in a site's folder, oldest first."""
    chain: list[Configuration] = []
    folder, names = site_path / paths.PLANS, list[str]()
    with suppress(FileNotFoundError, NotADirectoryError):
        names = sorted(filter(_HEADER_FILE.fullmatch, (each.name for each in os.scandir(folder))))
    for number, name in enumerate(names, 1):
        if not name.startswith(f"{number:06d}"):
            raise InputError(f"{folder} lacks a plan; copy it again with `vicinal bundle`")
        chain.append(Configuration.read(folder / name, chain[-1] if chain else None))
    return chain


def read_learned(data_dir: Path, after: Configuration) -> list[Configuration]:
    """Reads the later configurations in a node's data, up to the first missing or damaged one."""
    chain = [after]
    while (path := paths.plan_file(data_dir / paths.LEARNED, chain[-1].number + 1)).exists():
        try:
            learned = Configuration.read(path, chain[-1])
        except (Damaged, OSError) as damage:
            log.warning("ignoring a configuration until a peer has sent it again: %s", damage)
            break
        if learned.site != after.site:
            break
        chain.append(learned)
    return chain[1:]


def write_configuration(
    site_path: Path, header: Header, contents: City | Contents, sign: Sign | None = None
) -> None:
    _write(site_path, _encode(header, contents, sign))


def pack_configuration(
    header: Header, contents: City | Contents, sign: Sign | None, patch: Patch | None = None
) -> bytes:
    """A `patch` is stored in place of the sensor list."""
    return _pack(_encode(header, contents, sign, patch))


def name_of(packed: bytes) -> Name:
    """The `Configuration.name` that it will have."""
    data = msgspec.msgpack.decode(packed, type=list[bytes])[0]
    return _name(_header(data, Path()), data)


def checked_header(packed: bytes, previous: Configuration, site_path: Path) -> Header:
    """The header of a packed configuration.

    Raises `InputError` unless it follows `previous`, and the site's authority or enough registrars signed it.
    """
    source = Path("a plan that was sent")
    try:
        wrapped, *parts = _unpack(packed)
        header = _header(wrapped, source)
    except (msgspec.DecodeError, zlib.error, Damaged, ValueError) as error:
        raise InputError(f"{source} cannot be read: {error}") from None
    if (header.site, header.number) != (previous.site, previous.number + 1):
        raise InputError("the plan does not follow this site's")
    if header.differences is not msgspec.UNSET and header.differences.follows != previous.name:
        raise InputError(
            f"change {header.number} was made after another change {previous.number} than this site's"
        )
    # A recut is fenced from its own first window, so it alone may begin before another.
    passes = previous.edit and previous.made_in_a_leap(header.made_s) if header.edit else header.made_s > 0
    if header.first_window < previous.first_window and not passes:
        raise InputError("the plan begins before the one that it follows")
    whole = header.proof.startswith(_digest(unwrap(_PLAN_MAGIC, FORMAT, wrapped, source), parts))
    endorsed = not parts and _is_endorsed(header, previous, site_path)
    if not (endorsed or (whole and proves(header.proof, header.number, site_path))):
        raise InputError(f"plan {header.number} is refused, as the site's authority did not sign it")
    return header


def endorsed_message(header: Header, previous: Configuration) -> bytes:
    """What a registrar signs to endorse a `Step`."""
    return b"vicinal step " + msgspec.msgpack.encode([header.site, previous.name, _step_of(header)])


def _step_of(header: Header) -> Step:
    return Step(header.number, header.first_window, header.made_s, header.reassigned, header.pool or Pool())


def _is_endorsed(header: Header, previous: Configuration, site_path: Path) -> bool:
    """Whether it is a `Step` and no more, which a write quorum of the registrars have signed."""
    from vicinal.site.auth.endorsements import endorser

    if previous.level < 2 or msgspec.structs.replace(header, endorsements=()) != _step_of(header).header(
        previous
    ):
        return False
    message = endorsed_message(header, previous)
    signers = filter(None, (endorser(site_path, message, each) for each in header.endorsements))
    return Quorum.of_registrars(previous.registrars).is_met_by(set(signers))


def write_packed(site_path: Path, packed: bytes) -> Path:
    """Stores a packed configuration that is decided, and has passed `checked_header`."""
    return _write(site_path, _unpack(packed))


def keep_configurations(chain: list[Configuration], data_dir: Path) -> None:
    """Copies all but the first to a node's data, which can then be read with a bundle of any age."""
    folder, bare = data_dir / paths.LEARNED, list[tuple[str, bytes]]()
    for each in chain[1:]:
        if not (path := paths.plan_file(folder, each.number)).exists():
            if len(files := each.checked_files()) > 1 or len(chain) < MANY_EDITS:
                _write(folder, files)
            else:
                bare.append((path.name, files[0]))
    if bare:
        make_folder(folder / paths.PLANS)
        write_together(folder / paths.PLANS, bare, SECRET)


def copy_learned(source: Path, data_dir: Path) -> list[Path]:
    """Copies a backup's configurations to `data_dir`. Returns the damaged and missing files."""
    damaged, needed, folder = [], set[Path](), data_dir / paths.LEARNED / paths.PLANS
    for path in sorted((source / paths.LEARNED / paths.PLANS).glob("[0-9]*")):
        if not (folder / path.name).exists():
            make_folder(folder)
            data = b""
            with suppress(OSError):
                data = path.read_bytes()
            write_atomic(folder / path.name, data, SECRET)
            try:
                unwrap(_PLAN_MAGIC if path.suffix == ".plan" else _PART_MAGIC, FORMAT, data, path)
            except Damaged:
                damaged.append(path)
            else:
                needed |= _needed_by(path, data) if path.suffix == ".plan" else set()
    return damaged + sorted(path for path in needed if not (folder / path.name).exists())


def _needed_by(path: Path, data: bytes) -> set[Path]:
    header = _header(data, path)
    earlier = [paths.plan_file(path.parents[1], header.number - 1)] if header.number > 2 else []
    return {*earlier, *(path.with_suffix(f".{part}") for part in _own_parts(header))}


def _header(data: bytes, source: Path) -> Header:
    header = _decode_header(unwrap(_PLAN_MAGIC, FORMAT, data, source))
    levels.check_known(header.level)
    return header


def _name(header: Header, data: bytes) -> Name:
    return header.number, hashlib.sha256(data).digest()[:NAME_BYTES]


def _is_format_1(header: Header) -> bool:
    return not (
        header.edit
        or header.settings
        or header.kinds
        or header.parts
        or header.level > levels.FIRST
        or header.pool
    )


def _format_of(header: Header) -> int:
    if header.level >= 3:
        return 7 if header.differences is msgspec.UNSET else FORMAT
    return 1 if _is_format_1(header) else 6 if header.pool or header.patched else 5


def _own_parts(header: Header) -> list[str]:
    return ["city"] if _is_format_1(header) else [part for part in PARTS if part in header.parts]


def _pack(files: list[bytes]) -> bytes:
    return msgspec.msgpack.encode([files[0], *(zlib.compress(part, 1) for part in files[1:])])


def _unpack(packed: bytes) -> list[bytes]:
    header, *parts = msgspec.msgpack.decode(packed, type=list[bytes])
    return [header, *map(zlib.decompress, parts)]


def _digest(header: bytes | memoryview, parts: list[bytes]) -> bytes:
    """Hashes the header's fields as they were written, since a later release may add more, and the parts."""
    fields = msgspec.msgpack.decode(header) | {"proof": b""}
    return hashlib.sha256(b"".join([msgspec.msgpack.encode(fields), *parts])).digest()


def _encode(
    header: Header, contents: City | Contents, sign: Sign | None, patch: Patch | None = None
) -> list[bytes]:
    given = msgspec.structs.astuple(Contents(contents) if isinstance(contents, City) else contents)
    if patch:
        header, given = msgspec.structs.replace(header, patched=True), (patch, *given[1:])
    parts = {
        part: _encode_part(value, header.level)
        for part, value in zip(PARTS, given, strict=True)
        if value is not None
    }
    if not _is_format_1(header) or list(parts) != ["city"]:
        digests = {part: hashlib.sha256(data).digest() for part, data in parts.items()}
        header = msgspec.structs.replace(header, parts=digests)
    if sign:
        digest = _digest(msgspec.msgpack.encode(header), list(parts.values()))
        header = msgspec.structs.replace(header, proof=make_proof(header.number, digest, sign))
    return [wrap(_PLAN_MAGIC, _format_of(header), msgspec.msgpack.encode(header)), *parts.values()]


def _encode_part(value: Any, level: int) -> bytes:
    if isinstance(value, City | Patch):
        return encode_sensors(value, level)
    if isinstance(value, tuple):
        value = [calibration.stored() for calibration in value]
    return wrap(_PART_MAGIC, _PART_FORMAT, msgspec.msgpack.encode(value, enc_hook=dict))


def _write(site_path: Path, files: list[bytes]) -> Path:
    """Writes the parts and then the header, since a configuration exists once its header does."""
    header = _header(files[0], site_path)
    path = paths.plan_file(site_path, header.number)
    make_folder(path.parent)
    for part, data in zip(_own_parts(header), files[1:], strict=True):
        write_atomic(path.with_suffix(f".{part}"), data)
    write_atomic(path, files[0], SECRET)  # It may hold a webhook's password.
    return path
