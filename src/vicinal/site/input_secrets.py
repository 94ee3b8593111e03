"""The files that `inputs.toml` names, and the rule that no two gateways hold the same secret."""

import glob
import re
import secrets
import tomllib
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from vicinal.core.errors import InputError
from vicinal.core.toml import read_toml
from vicinal.site import paths
from vicinal.site.files import SECRET, make_folder, safe_name, sync_with_name, write_new
from vicinal.site.settings import is_loopback

GATEWAY = "{gateway}"
"""In a broker's host, user name or topic, and in any path, it stands for the gateway's id.

To `inputs.toml`, all hubs together are one gateway, whose id is `paths.HUBS`.
"""
FILE_KEYS = {"ca_file", "cert_file", "key_file", "password_file", "token_file"}
_MADE_UP = {"http": "token_file", "udp": "key_file"}
"""The secrets that are the site's to choose."""
_SECRETS = {
    "http": {"token": "token_file", "token_file": "token_file"},
    "mqtt": {"password": "password_file", "password_file": "password_file", "cert_file": "cert_file"},
    "udp": {"key_file": "key_file"},
}
"""For each input's secrets, the setting that can name one for each gateway."""
SOURCE_NAME = re.compile(r"[a-z0-9][a-z0-9_-]{0,31}")
_SOURCE_HEADING = re.compile(rf"""\s*\[\s*sources\s*\.\s*["']?({SOURCE_NAME.pattern})""")
SOURCES_MAX = 16
"""For one gateway. Each has its own buffers, and one with a broker its own thread."""


class Section(NamedTuple):
    """The table of one input."""

    protocol: str
    source: str
    """Its name under `sources`, or empty."""
    settings: dict[str, Any]

    @property
    def files(self) -> list[str]:
        return [str(self.settings[key]) for key in self.settings.keys() & FILE_KEYS]

    @property
    def gateways(self) -> list[str]:
        """Empty if it is for all."""
        return list(self.settings.get("gateways", ()) if self.source else ())

    def serves(self, gateway: str) -> bool:
        return gateway in (self.gateways or [gateway])

    @property
    def heading(self) -> str:
        return f"[sources.{self.source}]" if self.source else f"[{self.protocol}]"


def read_table(site_path: Path) -> dict[str, Any]:
    """The file need not exist."""
    path = site_path / paths.INPUTS
    try:
        table = read_toml(path) if path.exists() else {}
    except ValueError as error:
        raise InputError(f"{path}: {error}") from None
    _check_sources(path, table)
    for protocol, source, settings in sections_of(table):
        if protocol == "http" and "token" not in settings:
            settings.setdefault("token_file", _own_file(source, "token"))
    return table


def _check_sources(path: Path, table: dict[str, Any]) -> None:
    sources = table.get("sources", {})
    tables = [
        table.get("mqtt", {}),
        table.get("http", {}),
        *(sources.values() if isinstance(sources, dict) else [None]),
    ]
    if not all(isinstance(each, dict) for each in tables):
        raise InputError(
            f"{path}: give each further source a table with its own name, as in [sources.purpleair]"
        )
    for name, settings in sources.items():
        gateways = settings.get("gateways", [""])
        if not SOURCE_NAME.fullmatch(name):
            raise InputError(f"{path}: a source's name is up to 32 of a-z, 0-9, - and _, so not {name!r}")
        if settings.setdefault("protocol", "mqtt") not in ("mqtt", "http"):
            raise InputError(f'{path}: under [sources.{name}], protocol must be "mqtt" or "http"')
        if not (gateways and isinstance(gateways, list) and all(isinstance(each, str) for each in gateways)):
            raise InputError(
                f'{path}: under [sources.{name}], gateways must be a list of ids, as in ["quay"]'
            )


def sections_of(table: dict[str, Any]) -> list[Section]:
    plain = (Section(name, "", table[name]) for name in _SECRETS if isinstance(table.get(name), dict))
    return [*plain, *(Section(own["protocol"], name, own) for name, own in table.get("sources", {}).items())]


def _own_file(source: str, ending: str) -> str:
    return ".".join(filter(None, (f"{paths.INPUT_FILES}/{GATEWAY}", source, ending)))


def own_path(pattern: str, gateway: str) -> str:
    return pattern.replace(GATEWAY, safe_name(gateway))


def make_secrets(site_path: Path, gateway: str) -> None:
    """In the operator's folder, makes up the gateway's own tokens and key if they are named and missing."""
    for section in sections_of(read_table(site_path)) if (site_path / paths.AUTHORITY_KEY).exists() else ():
        if unknown := [name for name in section.gateways if not _is_known(site_path, name)]:
            raise InputError(
                f"{site_path / paths.INPUTS}: {section.heading} is for the gateway {unknown[0]!r}, which the "
                "site lacks; correct that, or first add its sensors with `vicinal apply`"
            )
        pattern = str(section.settings.get(_MADE_UP.get(section.protocol, ""), ""))
        path = site_path / own_path(pattern, gateway)
        if not (_is_own_in_site(pattern) and section.serves(gateway)):
            continue
        if not path.exists():
            make_folder(path.parent)
            write_new(path, f"{secrets.token_hex(24)}\n".encode(), SECRET)
            sync_with_name(path)
        elif not path.stat().st_size:
            raise InputError(
                f"{path} is empty; put back the secret that the devices have, or delete it to get a new one"
            )


def _is_known(site_path: Path, gateway: str) -> bool:
    return paths.gateway_file(site_path, gateway).exists() or (
        gateway == paths.HUBS and (site_path / paths.HUBS).exists()
    )


class InputFiles:
    """Which of them go into each gateway's bundle: all of the folder `inputs/` but other gateways' own."""

    def __init__(self, site_path: Path) -> None:
        self._site_path, sections = site_path, sections_of(read_table(site_path))
        named = [path for each in sections for path in each.files]
        self._own = [_own_part(pattern) for pattern in named if _is_own_in_site(pattern)]
        wildcards = (glob.escape(pattern).replace(GATEWAY, "*") for pattern in self._own)
        anyones = {file for each in wildcards for path in site_path.glob(each) for file in _files(path)}
        # A secret that the settings no longer name, or do not yet, is still one gateway's.
        folder, ids = (
            site_path / paths.INPUT_FILES,
            {each.stem for name in (f"{paths.GATEWAYS}/*", paths.HUBS) for each in site_path.glob(name)},
        )
        anyones |= {
            file
            for file in _files(folder)
            if any(part.partition(".")[0] in ids for part in file.relative_to(folder).parts)
        }
        anyones -= {site_path / path for path in named}
        self._common, self._sections = _files(folder) - anyones, sections

    def of(self, gateway: str) -> list[Path]:
        make_secrets(self._site_path, gateway)
        own = (_files(self._site_path / own_path(pattern, gateway)) for pattern in self._own)
        needed, others = (
            {
                self._site_path / path
                for each in self._sections
                if each.serves(gateway) == ours
                for path in each.files
            }
            for ours in (True, False)
        )
        return sorted((self._common - (others - needed)).union(*own))

    def settings_of(self, gateway: str) -> bytes | None:
        """`inputs.toml` without other gateways' sources, whose secrets it is not to have."""
        if not (path := self._site_path / paths.INPUTS).exists():
            return None
        others = frozenset(each.source for each in self._sections if not each.serves(gateway))
        return _without_sources(path.read_bytes(), others) if others else path.read_bytes()


@lru_cache
def _without_sources(data: bytes, names: frozenset[str]) -> bytes:
    """Removes these sources' tables by their headings, so that the rest stays as the operator wrote it."""
    tables = re.split(r"(?m)^(?=[ \t]*\[)", text := data.decode("utf-8-sig"))
    kept = "".join(
        each for each in tables if not (found := _SOURCE_HEADING.match(each)) or found[1] not in names
    )
    wanted = tomllib.loads(text)
    wanted["sources"] = {name: own for name, own in wanted["sources"].items() if name not in names}
    with suppress(ValueError):
        if {"sources": {}} | tomllib.loads(kept) == wanted:
            return kept.encode()
    raise InputError(f"in {paths.INPUTS}, write each source under its own heading, as [sources.{min(names)}]")


def refuse_shared_secrets(site_path: Path) -> None:
    """For a site with several gateways. A secret that works only on a gateway's own machine does no harm."""
    for each in sections_of(read_table(site_path)):
        if len(each.gateways) == 1:
            continue
        name, source, section = each
        host, given = str(section.get("host", "127.0.0.1" if name == "http" else "")), dict(section)
        if name == "mqtt":
            try:
                url = urlsplit(str(section.get("url", "")))
            except ValueError as error:
                raise InputError(f"{site_path / paths.INPUTS}: the broker's url: {error}") from None
            host, given = url.hostname or "", given | ({"password": url.password} if url.password else {})
        for key, remedy in _SECRETS.get(name, {}).items():
            if key not in given or is_loopback(host) or section.get("shared_secret") is True:
                continue
            if key != remedy or not (GATEWAY in str(given[key]) or Path(str(given[key])).is_absolute()):
                raise InputError(
                    f"{site_path / paths.INPUTS} gives every gateway the same {key} under {each.heading}, "
                    f"so one stolen gateway could pose as any; use {remedy} = "
                    f'"{_own_file(source, remedy.removesuffix("_file"))}" in its place, '
                    "or add shared_secret = true"
                )


def _is_own_in_site(pattern: str) -> bool:
    return GATEWAY in pattern and Path(pattern).parts[0] == paths.INPUT_FILES


def _own_part(pattern: str) -> str:
    """The file or folder that has the gateway's id in its name."""
    start, _, rest = pattern.partition(GATEWAY)
    return start + GATEWAY + rest.partition("/")[0]


def _files(path: Path) -> set[Path]:
    return {each for each in (path, *path.rglob("*")) if each.is_file()} if path.exists() else set()
