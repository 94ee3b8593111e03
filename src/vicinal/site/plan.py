"""Which sensors exist, and which nodes hold them, from some window on."""

import hashlib
import logging
import zlib
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

import msgspec
import numpy as np

from vicinal.core.arrays import Ints
from vicinal.core.city import City
from vicinal.core.errors import Damaged, InputError
from vicinal.core.timing import Timing
from vicinal.site import paths
from vicinal.site.auth.signatures import Sign, make_proof, proves
from vicinal.site.files import make_folder, seal, unseal, write_atomic
from vicinal.site.settings import Node

log = logging.getLogger(__name__)
FORMAT = 1
_PLAN_MAGIC = b"VICIPLAN"
_CITY_MAGIC = b"VICICITY"
_COLUMNS = {"gateway": "<i4", "district": "<i4", "kind": "u1", "lat": "<f8", "lon": "<f8"}


class Cell(msgspec.Struct, frozen=True):
    """A compact group of whole districts. Its sensors and replicas never change: a new plan has new cells."""

    id: str
    """Unique across plans, and safe as a file name."""
    districts: tuple[str, ...]
    replicas: tuple[str, ...]
    """Node names, in the order of their turns. Three, or one on a site with a single node."""
    gateways: tuple[str, ...]
    """Those that have sensors in its districts."""
    halo: tuple[str, ...]
    """Other gateways, near enough to be evidence."""
    sensors: int = 0


class Header(msgspec.Struct, frozen=True):
    """All of a plan but its sensors, which are large and kept in a file of their own."""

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
    """See `vicinal.site.auth.signatures`. Empty in a plan from before they were signed."""


@dataclass(frozen=True, eq=False)
class Plan:
    """Applies from `first_window` until the next plan's. The first plan applies from window 0."""

    number: int
    first_window: int
    cells: list[Cell]
    site: str
    timing: Timing
    nodes: tuple[Node, ...]
    sensors_max: int | None
    proof: bytes
    path: Path = field(repr=False)

    @classmethod
    def read(cls, path: Path) -> "Plan":
        return cls(**msgspec.structs.asdict(_header(path.read_bytes(), path)), path=path)

    def packed(self) -> bytes:
        """Both of its files, checked, to send to another machine."""
        return _pack(*self.checked_files())

    def checked_files(self) -> tuple[bytes, bytes]:
        """The header and the sensors. Raises `Damaged`."""
        header, city = self.path.read_bytes(), self.path.with_suffix(".city").read_bytes()
        _header(header, self.path)
        unseal(_CITY_MAGIC, FORMAT, city, self.path.with_suffix(".city"))
        return header, city

    @cached_property
    def city(self) -> City:
        """Read on first use."""
        return self.read_city()

    def forget_city(self) -> None:
        vars(self).pop("city", None)

    def district_of(self, sensor: str) -> str | None:
        """From an index of 12 bytes a sensor, so that old plans can be searched without their lists."""
        hashes, districts, names = self._districts
        at = hashes.searchsorted(wanted := hash(sensor))
        return names[districts.item(at)] if at < len(hashes) and hashes.item(at) == wanted else None

    @cached_property
    def _districts(self) -> tuple[Ints, Ints, list[str]]:
        city = self.read_city()
        hashes = np.fromiter(map(hash, city.sensor_ids), np.int64, len(city))
        order = np.argsort(hashes)
        return hashes[order], city.district[order], city.district_ids

    def read_city(self) -> City:
        path = self.path.with_suffix(".city")
        stored = msgspec.msgpack.decode(unseal(_CITY_MAGIC, FORMAT, path.read_bytes(), path))
        return City(**stored | {name: np.frombuffer(stored[name], kind) for name, kind in _COLUMNS.items()})


def read_plans(site_path: Path) -> list[Plan]:
    """Oldest first."""
    return [Plan.read(path) for path in sorted((site_path / paths.PLANS).glob("[0-9]*.plan"))]


def read_learned_plans(data_dir: Path, after: int) -> list[Plan]:
    """A node's own copies. One that is missing or damaged ends the list, and is fetched again."""
    plans: list[Plan] = []
    while (path := _path(data_dir / paths.LEARNED, after + len(plans) + 1)).exists():
        try:
            plans.append(Plan.read(path))
        except Damaged as damage:
            log.warning("ignoring a plan until a peer has sent it again: %s", damage)
            break
    return plans


def write_plan(site_path: Path, header: Header, city: City, sign: Sign | None = None) -> None:
    _write(site_path, *_encode(header, city, sign))


def pack_plan(header: Header, city: City, sign: Sign | None) -> bytes:
    return _pack(*_encode(header, city, sign))


def checked_header(packed: bytes, previous: Plan, site_path: Path) -> Header:
    """Raises `InputError` unless the plan can follow `previous`. A signed one demands a signature."""
    source = Path("a plan that was sent")
    try:
        sealed, compressed = _unpack(packed)
        header, sensors = _header(sealed, source), zlib.decompress(compressed)
    except (msgspec.DecodeError, zlib.error, Damaged) as error:
        raise InputError(f"{source} cannot be read: {error}") from None
    if (header.site, header.number) != (previous.site, previous.number + 1):
        raise InputError("the plan does not follow this site's")
    whole = header.proof.startswith(_digest(unseal(_PLAN_MAGIC, FORMAT, sealed, source), sensors))
    if previous.proof and not (whole and proves(header.proof, header.number, site_path)):
        raise InputError(f"plan {header.number} is refused, as the site's authority did not sign it")
    return header


def write_packed_plan(site_path: Path, packed: bytes) -> Plan:
    """Only for a plan that the nodes have decided on. Check one from elsewhere with `checked_header`."""
    header, city = _unpack(packed)
    return Plan.read(_write(site_path, header, zlib.decompress(city)))


def keep_plans(plans: list[Plan], data_dir: Path) -> None:
    """Copies the later plans beside a node's data, which can then be read with a bundle of any age."""
    for plan in plans[1:]:
        if not _path(data_dir / paths.LEARNED, plan.number).exists():
            write_packed_plan(data_dir / paths.LEARNED, plan.packed())


def _path(site_path: Path, number: int) -> Path:
    return site_path / paths.PLANS / f"{number:06d}.plan"


def _header(data: bytes, source: Path) -> Header:
    return msgspec.msgpack.decode(unseal(_PLAN_MAGIC, FORMAT, data, source), type=Header)


def _pack(header: bytes, city: bytes) -> bytes:
    return msgspec.msgpack.encode((header, zlib.compress(city, 1)))


def _unpack(packed: bytes) -> tuple[bytes, bytes]:
    return msgspec.msgpack.decode(packed, type=tuple[bytes, bytes])


def _digest(header: bytes | memoryview, sensors: bytes) -> bytes:
    """It covers the fields that the header was written with, which a later release may add to."""
    fields = msgspec.msgpack.decode(header) | {"proof": b""}
    return hashlib.sha256(msgspec.msgpack.encode(fields) + sensors).digest()


def _encode(header: Header, city: City, sign: Sign | None) -> tuple[bytes, bytes]:
    ids = {"sensor_ids": city.sensor_ids, "gateway_ids": city.gateway_ids, "district_ids": city.district_ids}
    columns = {name: getattr(city, name).astype(kind).tobytes() for name, kind in _COLUMNS.items()}
    sensors = seal(_CITY_MAGIC, FORMAT, msgspec.msgpack.encode(ids | columns))
    if sign:
        proof = make_proof(header.number, _digest(msgspec.msgpack.encode(header), sensors), sign)
        header = msgspec.structs.replace(header, proof=proof)
    return seal(_PLAN_MAGIC, FORMAT, msgspec.msgpack.encode(header)), sensors


def _write(site_path: Path, header: bytes, city: bytes) -> Path:
    """The sensors first, since a plan exists once its header does."""
    path = _path(site_path, _header(header, site_path).number)
    make_folder(path.parent)
    write_atomic(path.with_suffix(".city"), city)
    write_atomic(path, header)
    return path
