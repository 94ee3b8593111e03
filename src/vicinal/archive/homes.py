"""A *home* is one stay of the archive in a first store. A move back to that store begins another."""

import zlib
from collections.abc import Iterable
from itertools import groupby

from vicinal.archive.progress import LEVEL
from vicinal.core.settings.archive_settings import Address
from vicinal.site.site import Site


def homes_of(site: Site) -> dict[int, Address]:
    """By the number that the progress knows it by, oldest first."""
    tables = site.archive_tables(unsigned=not site.first_to_sign_archive)
    return _homes(table.stores[0] for table in reversed(tables))


def _homes(firsts: Iterable[Address]) -> dict[int, Address]:
    homes, names = {}, list[str]()
    for name, (*_, store) in groupby(firsts, _name_of):
        homes[zlib.crc32(name.encode(), names.count(name))] = store
        names.append(name)
    return homes


def latest_home(site: Site, store: Address) -> int:
    """Zero if it has never been the first store."""
    homes = reversed(homes_of(site).items())
    return next((home for home, each in homes if _name_of(each) == _name_of(store)), 0)


def old_home(site: Site) -> int:
    """The last that began while nodes could write a progress with no home.

    If no table was signed by then, they went by the one in their own files, which is the first home.
    """
    signed = (each.signed_settings for each in site.configurations if each.level < LEVEL)
    tables = [each.archive for each in signed if each and each.archive]
    return next(reversed(_homes(table.stores[0] for table in tables)), next(iter(homes_of(site)), 0))


def _name_of(store: Address) -> str:
    url, endpoint, *_ = store
    return f"{url} {endpoint}"
