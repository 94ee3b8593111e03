"""Tells the operator when the files in a node's site folder no longer say what the node goes by."""

from msgspec.structs import replace

from vicinal.core.errors import InputError
from vicinal.site import paths
from vicinal.site.auth.ca import is_too_old
from vicinal.site.settings import read_settings
from vicinal.site.shared import wanted_settings
from vicinal.site.site import Site


class FileWatch:
    def __init__(self, site: Site, node: str) -> None:
        self._site, self._node = site, node
        self.problems: list[str] = []
        self.warnings: list[str] = []

    def look(self) -> None:
        """Reads the files, so call it on another thread."""
        self.problems = file_problems(self._site, self._node)
        self.warnings = file_warnings(self._site, self._node)


def file_problems(site: Site, node: str) -> list[str]:
    try:
        read_settings(site.path)
    except (InputError, OSError) as error:
        return [f"{error}; this node goes by the settings that it started with, but could not start again"]
    if _is_alone_by_its_bundle(site, node):
        return [
            f"the bundle of {node} is from before the site grew, so on an old disk it could publish alone; "
            f"make another with `vicinal bundle SITE --node {node} --out DIR`, and restart it on that"
        ]
    return []


def file_warnings(site: Site, node: str) -> list[str]:
    found = []
    try:
        if site.settings.reader_tls and is_too_old(paths.node_key(site.path, node)):
            found.append(
                "Firefox and rustls reject this node's certificate, which is dated 1969; run "
                f"`vicinal credentials rotate SITE --node {node}`, and renew its bundle"
            )
        if _edited_since(site) and _files_differ(site):
            found.append(
                f"the rules or shared settings in {site.path} are not those in force; "
                "change them in the operator's folder, and run `vicinal apply`"
            )
    except (InputError, OSError, ValueError):
        pass  # A file that cannot be read is a problem, which is told elsewhere.
    return found


def _is_alone_by_its_bundle(site: Site, node: str) -> bool:
    if site.is_alone(node) or node in site.gone:
        return False
    bundled = [plan for plan in site.plans if paths.plan_file(site.path, plan.number).exists()]
    return bool(bundled) and bundled[-1].signed_cells[0].replicas == (node,)


def _files_differ(site: Site) -> bool:
    in_force = site.shared
    wanted = wanted_settings(site.path, read_settings(site.path), in_force)
    if site.first_to_sign_archive and (wanted.archive or None) != (in_force.archive or None):
        return True
    return replace(wanted, archive=in_force.archive) != in_force


def _edited_since(site: Site) -> bool:
    """Whether the files changed after the last `apply`. A bundle's files are expected to be older."""
    files = [path for name in (paths.SETTINGS, paths.ALERTS) if (path := site.path / name).exists()]
    edited_s = max(path.stat().st_mtime for path in files)
    return not site.newest.signed_settings or edited_s > site.newest.path.stat().st_mtime
