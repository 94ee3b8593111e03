"""A *home* is one stay of the archive in a first store. A move back to that store begins another."""

import zlib
from itertools import groupby

from vicinal.core.archive_settings import Address
from vicinal.site.site import Site


def homes_of(site: Site) -> dict[int, Address]:
    """By the number that the progress knows it by, oldest first."""
    homes, names = {}, list[str]()
    firsts = (
        table.stores[0] for table in reversed(site.archive_tables(unsigned=not site.first_to_sign_archive))
    )
    for name, (*_, store) in groupby(firsts, _name_of):
        homes[zlib.crc32(name.encode(), names.count(name))] = store
        names.append(name)
    return homes


def latest_home(site: Site, store: Address) -> int:
    """Zero if it has never been the first store."""
    homes = reversed(homes_of(site).items())
    return next((home for home, each in homes if _name_of(each) == _name_of(store)), 0)


def _name_of(store: Address) -> str:
    url, endpoint, *_ = store
    return f"{url} {endpoint}"
