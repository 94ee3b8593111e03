"""The files that `inputs.toml` names, and the rule that no two gateways hold the same secret."""

import glob
import secrets
import tomllib
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from vicinal.core.errors import InputError
from vicinal.site import paths
from vicinal.site.files import SECRET, make_folder, safe_name, write_new
from vicinal.site.settings import is_loopback

GATEWAY = "{gateway}"
"""In a broker's host, user name or topic, and in any path, it stands for the gateway's id."""
FILE_KEYS = {"ca_file", "cert_file", "key_file", "password_file", "token_file"}
OWN_TOKEN = f"{paths.INPUT_FILES}/{GATEWAY}.token"
_MADE_UP = ("http", "token_file"), ("udp", "key_file")
"""The secrets that are the site's to choose."""
_SECRETS = {
    "http": {"token": "token_file", "token_file": "token_file"},
    "mqtt": {"password": "password_file", "password_file": "password_file", "cert_file": "cert_file"},
    "udp": {"key_file": "key_file"},
}
"""For each input's secrets, the setting that can name one for each gateway."""
Sections = dict[str, dict[str, Any]]


def read_table(site_path: Path) -> dict[str, Any]:
    """The file need not exist."""
    path = site_path / paths.INPUTS
    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig")) if path.exists() else {}
    except ValueError as error:
        raise InputError(f"{path}: {error}") from None
    if (http := sections_of(table).get("http")) is not None and "token" not in http:
        http.setdefault("token_file", OWN_TOKEN)
    return table


def sections_of(table: dict[str, Any]) -> Sections:
    return {name: section for name, section in table.items() if isinstance(section, dict)}


def own_path(pattern: str, gateway: str) -> str:
    return pattern.replace(GATEWAY, safe_name(gateway))


def make_secrets(site_path: Path, gateway: str) -> None:
    """In the operator's folder, makes up the gateway's own token and key if they are named and missing."""
    sections = sections_of(read_table(site_path))
    for name, key in _MADE_UP:
        pattern = str(sections.get(name, {}).get(key, ""))
        path = site_path / own_path(pattern, gateway)
        if _is_own_in_site(pattern) and (site_path / paths.AUTHORITY_KEY).exists() and not path.exists():
            make_folder(path.parent)
            write_new(path, f"{secrets.token_hex(24)}\n".encode(), SECRET)


class InputFiles:
    """Which of them go into each gateway's bundle: all of the folder `inputs/` but other gateways' own."""

    def __init__(self, site_path: Path) -> None:
        self._site_path, sections = site_path, sections_of(read_table(site_path)).values()
        named = [str(section[key]) for section in sections for key in section.keys() & FILE_KEYS]
        self._own = [_own_part(pattern) for pattern in named if _is_own_in_site(pattern)]
        wildcards = (glob.escape(pattern).replace(GATEWAY, "*") for pattern in self._own)
        anyones = {file for each in wildcards for path in site_path.glob(each) for file in _files(path)}
        # A secret that the settings no longer name, or do not yet, is still one gateway's.
        folder, ids = (
            site_path / paths.INPUT_FILES,
            {each.stem for each in site_path.glob(f"{paths.GATEWAYS}/*")},
        )
        anyones |= {
            file
            for file in _files(folder)
            if any(part.partition(".")[0] in ids for part in file.relative_to(folder).parts)
        }
        anyones -= {site_path / path for path in named}
        self._common = [*_files(site_path / paths.INPUTS), *_files(folder) - anyones]

    def of(self, gateway: str) -> list[Path]:
        make_secrets(self._site_path, gateway)
        own = (_files(self._site_path / own_path(pattern, gateway)) for pattern in self._own)
        return sorted(set(self._common).union(*own))


def refuse_shared_secrets(site_path: Path) -> None:
    """For a site with several gateways. A secret that works only on a gateway's own machine does no harm."""
    for name, section in sections_of(read_table(site_path)).items():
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
                    f"{site_path / paths.INPUTS} gives every gateway the same {key} under [{name}], so one "
                    f'stolen gateway could pose as any; use {remedy} = "inputs/{GATEWAY}.'
                    f'{remedy.removesuffix("_file")}" in its place, or add shared_secret = true'
                )


def _is_own_in_site(pattern: str) -> bool:
    return GATEWAY in pattern and Path(pattern).parts[0] == paths.INPUT_FILES


def _own_part(pattern: str) -> str:
    """The file or folder that has the gateway's id in its name."""
    start, _, rest = pattern.partition(GATEWAY)
    return start + GATEWAY + rest.partition("/")[0]


def _files(path: Path) -> set[Path]:
    return {each for each in (path, *path.rglob("*")) if each.is_file()} if path.exists() else set()
