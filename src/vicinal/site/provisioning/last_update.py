"""Remembers when a large site's gateway files were last brought up to date, so that few need be read again.

It is only a cache: without it, every file is read.
"""

import hashlib
import os
from collections.abc import Collection
from contextlib import suppress

import msgspec

from vicinal.core.errors import VicinalError
from vicinal.site import paths
from vicinal.site.edited_list import EditedList
from vicinal.site.files import unwrap, wrap, write_atomic
from vicinal.site.plan import Configuration
from vicinal.site.site import Site

NAME, FORMAT, _MAGIC = "gateways.updated", 1, b"VICIUPDT"
GATEWAYS_MIN = 2000


def basis(site: Site, now_s: float) -> bytes:
    """A digest of all that the files depend on, but for those of the gateways in the list's patch."""
    listed, shared = site.listing, site.shared
    whole = listed.sensor_file.stored.base or listed.sensor_file.stored
    first = next(each for each in site.configurations if each.sensor_file is whole)
    replicas = [(cell.id, sorted(cell.replicas)) for cell in listed.cells]
    facts = site.id, first.name, replicas, site.linked_plan(now_s).number, shared.kinds, shared.lateness_days
    return hashlib.sha256(msgspec.msgpack.encode(facts)).digest()


def note_update(site: Site, went_by: bytes) -> None:
    """Call it once every file is up to date, with the `basis` from before that work began."""
    if len(site.listing.sensors.gateway_ids) >= GATEWAYS_MIN:
        write_atomic(site.path / NAME, wrap(_MAGIC, FORMAT, went_by + _mark(site.listing)))


def maybe_outdated(site: Site, going_by: bytes) -> list[str]:
    """The listed gateways, less those whose files have been up to date and untouched since `note_update`."""
    sensors, path = site.listing.sensors, site.path / NAME
    with suppress(OSError, VicinalError):
        if (note := bytes(unwrap(_MAGIC, FORMAT, path.read_bytes(), path))).startswith(going_by):
            edited = _edited_since(site, note.removeprefix(going_by))
            noted_ns = path.stat().st_mtime_ns
            with os.scandir(site.path / paths.GATEWAYS) as files:
                untouched = {each.name for each in files if each.stat().st_ctime_ns < noted_ns}
            return [
                name
                for name in sensors.gateway_ids
                if name in edited or paths.gateway_file_name(name) not in untouched
            ]
    return sensors.gateway_ids


def _mark(listed: Configuration) -> bytes:
    """Names a list that has no file of its own."""
    return listed.name[1] if isinstance(listed.sensor_file, EditedList) else b""


def _edited_since(site: Site, mark: bytes) -> Collection[str]:
    """The gateways that may differ from the list with that `_mark`, or else from the last whole one."""
    noted = next((each for each in reversed(site.configurations) if each.name[1] == mark), None)
    changed = site.listing.sensor_file.changed_since(noted.sensor_file) if noted else None
    return site.listing.sensors.replaced if changed is None else changed
