"""The files that a hub's machine needs: its token and addresses, and its key."""

import ssl
from pathlib import Path

import msgspec

from vicinal.core.errors import InputError
from vicinal.core.timing import Timing
from vicinal.site import paths
from vicinal.site.auth.tls import twin_context
from vicinal.site.files import check_format
from vicinal.site.gateway_file import Link, links_to
from vicinal.site.settings import Hub, read_settings

FORMAT = 1


class _Format(msgspec.Struct):
    format: int


class HubFile(msgspec.Struct, frozen=True, omit_defaults=True):
    """As `hubs/NAME.json` stores it."""

    format: int
    site: str
    name: str
    token: str
    ca_pem: str
    timing: Timing
    nodes: tuple[Link, ...]
    hubs: tuple[Hub, ...]
    """All of the site's, its own included."""
    secret: str
    """The same for all hubs of the site."""
    revoked: tuple[str, ...] = ()
    """The serial numbers of nodes' and hubs' revoked certificates."""
    folder: str = ""
    """The site's folder or the bundle that it was read from. Never in the file itself."""

    @classmethod
    def load(cls, site_path: Path | str, name: str) -> "HubFile":
        """Reads a hub's file. The addresses in the folder's `site.toml` win, if there is one."""
        site_path = Path(site_path)
        path = paths.hub_file(site_path, name)
        try:
            data = path.read_bytes()
            check_format(msgspec.json.decode(data, type=_Format).format, FORMAT, path)
            file = msgspec.json.decode(data, type=cls)
        except (FileNotFoundError, NotADirectoryError):
            raise InputError(f"{site_path} has no hub {name!r}: {path} is missing") from None
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"{path} is damaged ({error}); copy it again with `vicinal bundle`") from None
        if file.name != name:
            raise InputError(f"{path} belongs to hub {file.name!r}, not {name!r}")
        if (site_path / paths.SETTINGS).exists():
            settings = read_settings(site_path)
            nodes = links_to([node.name for node in settings.nodes], settings)
            file = msgspec.structs.replace(file, nodes=nodes, hubs=tuple(settings.hubs))
        if name not in {hub.name for hub in file.hubs}:
            raise InputError(f"{site_path / paths.SETTINGS} does not list hub {name}")
        return msgspec.structs.replace(file, folder=str(site_path))

    def renewed(self) -> "HubFile":
        """As its folder has it now. Raises `InputError`."""
        file = self.load(self.folder, self.name)
        if file.site != self.site:
            raise InputError(f"{paths.hub_file(Path(self.folder), self.name)} is now another site's")
        return file

    def encode(self) -> bytes:
        return msgspec.json.encode(msgspec.structs.replace(self, folder="")) + b"\n"

    @property
    def own(self) -> Hub:
        return next(hub for hub in self.hubs if hub.name == self.name)

    @property
    def twins(self) -> tuple[Hub, ...]:
        return tuple(hub for hub in self.hubs if hub.name != self.name)

    def server_context(self) -> ssl.SSLContext:
        """For its link port. Any certificate of the site passes, so ask `Nodes.twin_of` whose it is."""
        return self._context(ssl.PROTOCOL_TLS_SERVER)

    def client_context(self) -> ssl.SSLContext:
        """For calling a twin, whose name is the `server_hostname`. Ask `Nodes.twin_of` here too."""
        return self._context(ssl.PROTOCOL_TLS_CLIENT)

    def _context(self, protocol: int) -> ssl.SSLContext:
        return twin_context(self.ca_pem, paths.hub_key(Path(self.folder), self.name), protocol)
