"""A hub's data folder belongs to one site. An empty file's name says which."""

from contextlib import suppress
from pathlib import Path

from vicinal.site.files import make_folder, sync, write_atomic

_MARK = "site-"
_ANY_SITE = "[0-9a-f]" * 16
_SITES_OWN = "log.sqlite*", "reported", "losses*", "clock*", "uncounted*"
"""The files that would mislead another site. The sensor lists name their site themselves."""


def claim(data_dir: Path, site: str) -> Path | None:
    """Moves another site's files to a folder of their own, and returns that. It can be repeated."""
    aside, own = None, data_dir / f"{_MARK}{site}"
    for mark in sorted(set(data_dir.glob(f"{_MARK}{_ANY_SITE}")) - {own}):
        make_folder(aside := data_dir / f"other-{mark.name}")
        for path in [each for pattern in _SITES_OWN for each in data_dir.glob(pattern)]:
            path.replace(aside / path.name)
        sync(aside)
        sync(data_dir)
        mark.unlink()
    if not own.exists():
        with suppress(OSError):  # The disk may be full. The log's checksums cover the site too.
            write_atomic(own, b"")
    return aside
