"""Admits and revokes desks. To the nodes, a desk is a reader like any other."""

from pathlib import Path

from vicinal.core.errors import InputError
from vicinal.logbook.book import ENTRIES, Logbook, Objects
from vicinal.logbook.keys import DeskKey, known_signers, signers_file, signers_in
from vicinal.logbook.mark import NOTE
from vicinal.logbook.settings import read_desk_settings
from vicinal.opendata import settings
from vicinal.site import paths
from vicinal.site.auth import credentials
from vicinal.site.auth.grants import Role, read_signed
from vicinal.site.files import SECRET, make_folder, new_folder, write_atomic, write_new
from vicinal.site.provisioning.bundle import copy_files, holders, write_reader
from vicinal.site.site import Site


def reader_name(desk: str) -> str:
    return f"desk-{desk}"


def bundle_desk(site: Site, name: str, out: Path) -> str | None:
    """Each bundle has a new key, which exists nowhere else. It also readmits a revoked desk.

    Returns the store's address if an empty log begins there.
    """
    credentials.require_authority(site)
    book = Logbook.open(site.path, read_desk_settings(site.path))
    is_new = _claim(book, site.path)
    key, reader = DeskKey(), reader_name(name)
    with new_folder(out) as draft:
        if reader not in holders(site, Role.READER):
            _admit_reader(site, reader)
        write_reader(site, reader, draft)
        names = paths.DESK, paths.DESK_KEYS, paths.PUBLISH, paths.BANDS, str(NOTE), *_references(site.path)
        shared = [site.path / name for name in names]
        copy_files(site, draft, list(filter(Path.exists, shared)), SECRET)
        write_new(draft / paths.DESK_SIGNING_KEY, key.stored(), SECRET)
        make_folder((file := signers_file(site.path, name)).parent)
        write_atomic(file, "".join(f"{each}\n" for each in [*signers_in(file), key.signer]).encode())
    return book.store.url if is_new else None


def _claim(book: Logbook, site_path: Path) -> bool:
    """Marks an empty store, unless the site's log should be there. Returns whether it has."""
    noted, url = book.mark.noted(), book.store.url
    is_new = not (book.mark.is_there() or (not noted and book.is_unmarked_log()))
    if is_new and Objects(book.store).names(ENTRIES):
        if not book.is_unmarked_log():
            raise InputError(f"{url} has the log of another site; give each its own store")
        book.mark.write()  # It is a backup from before stores had marks.
        is_new = False
    elif is_new:
        if known_signers(site_path) and noted in (None, url):
            raise InputError(
                f"{url} lacks the log of this site's desk; mount it, or put it back. "
                f"To begin an empty log instead, move {site_path / paths.DESKS} away"
            )
        book.mark.write()
    book.check()
    book.mark.note()
    return is_new


def _references(site_path: Path) -> list[str]:
    """The table of reference stations, unless it has a full path, which the desk's machine must have too."""
    name = settings.load(site_path).references
    if not name or Path(name).is_absolute():
        return []
    if ".." in Path(name).parts or not (site_path / name).is_file():
        raise InputError(f"{paths.PUBLISH} names references that are not in the site's folder: {name}")
    return [name]


def _admit_reader(site: Site, reader: str) -> None:
    ended = read_signed(site.path).merged.ended
    if any((grant.role, grant.name) == (Role.READER, reader) for grant in ended):
        credentials.rotate(site, Role.READER, reader, 0)
    else:
        credentials.add_reader(site, reader)


def revoke_keys(site_path: Path, name: str) -> None:
    """The clerk stops trusting them first. The store then tells the desk, and older copies of this folder."""
    trusted = signers_file(site_path, name)
    revoked = trusted.with_suffix(".revoked")
    if not (signers := sorted(set(signers_in(trusted, revoked)))):
        raise InputError(f"{site_path} has no desk {name!r}; use the folder that made its bundle")
    write_atomic(revoked, "".join(f"{each}\n" for each in signers).encode())
    trusted.unlink(missing_ok=True)
    book = Logbook.open(site_path, read_desk_settings(site_path))
    for signer in signers:
        book.revoke(signer)
