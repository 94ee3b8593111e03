"""Where things are in a site's folder."""

from pathlib import Path

from vicinal.site.files import safe_name

SETTINGS = "site.toml"
ARCHIVE_KEYS = "archive.keys"
"""Apart from `site.toml`, which goes into readers' bundles too."""
MAP = "map.toml"
DESK = "desk.toml"
DESK_KEYS = "desk.keys"
"""Those of the desk's store, in the form of `archive.keys`."""
DESK_SIGNING_KEY = "signing.key"
"""Only in a desk's bundle."""
DESKS = "desks"
"""In the operator's folder: the public keys whose requests the clerk takes."""
ALERTS = "alerts.toml"
PUBLISH = "publish.toml"
BANDS = "bands.csv"
"""The index table of the open data's page."""
INPUTS = "inputs.toml"
INPUT_FILES = "inputs"
"""Certificates and keys that `inputs.toml` names."""
PLANS = "plans"
AUTHORITY = "ca.pem"
AUTHORITY_KEY = "ca.key"
GRANTS = "credentials.json"
REVOKED = "revoked.txt"
"""In a reader's bundle: the serial numbers of nodes' revoked certificates."""
NODES = "nodes"
GATEWAYS = "gateways"
HUBS = "hubs"
READERS = "readers"
UNCONFIRMED = "unconfirmed.json"
"""In the operator's folder: a change that too few nodes are known to have."""
APPLIED = "applied"
"""There too: the rules and settings that its files had at its last `apply`."""
SEEN = "seen"
"""There too: the configurations whose lists it has applied or exported."""
DATA = "data"
TRUTH = "truth"
"""Only in the demo's site."""
DEFAULT_READER = "default"
RECEIPTS = "webhook-{}.json"
"""In a data folder: what the webhook with that id has accepted."""
STOPPAGES = "stoppages.json"
"""In a data folder: the `dark` alerts of stopped cells, which no block holds."""
DEPARTED = "alerts/departed.json"
"""In a data folder: the corrections of districts that a recut has left out, which no block holds."""
SHARES = "shares"
"""In a node's data folder: the archive's folders that it has seen mounted, a line for each."""
EARLIER_RECEIPTS = "receipts"
"""In a backup, and in a folder restored from it: those files as they were then."""
HUB_LISTS = "hub-lists"
"""In a hub's bundle and its data: an index, and the sensor lists that it names."""
HUB_INDEX = "index"
LIST_COPIES = "lists"
"""In a node's data: copies of its bundle's large sensor lists. Any may be deleted."""
LEARNED = "site"
"""In a node's data folder: the plans and credentials that have reached it since its bundle was made."""


def node_key(site: Path, node: str) -> Path:
    """The private key and the certificate, in one file so that they change together."""
    return site / NODES / f"{node}.pem"


def node_token(site: Path, node: str) -> Path:
    return site / NODES / f"{node}.token"


def plan_file(site_path: Path, number: int) -> Path:
    return site_path / PLANS / f"{number:06d}.plan"


def gateway_file(site: Path, gateway: str) -> Path:
    return site / GATEWAYS / gateway_file_name(gateway)


def gateway_file_name(gateway: str) -> str:
    return f"{safe_name(gateway)}.json"


def hub_file(site: Path, hub: str) -> Path:
    return site / HUBS / f"{safe_name(hub)}.json"


def hub_key(site: Path, hub: str) -> Path:
    """As `node_key`."""
    return site / HUBS / f"{safe_name(hub)}.pem"


def reader_file(site: Path, reader: str) -> Path:
    return site / READERS / f"{safe_name(reader)}.token"


def truth_file(site: Path, window: int) -> Path:
    """Each sensor's true average as a little-endian float32, in the city's order."""
    return site / TRUTH / f"{window}.f32"


def node_data(site: Path, node: str) -> Path:
    return site / DATA / NODES / node


def gateway_data(site: Path, gateway: str) -> Path:
    return site / DATA / GATEWAYS / safe_name(gateway)


def hub_data(site: Path, hub: str) -> Path:
    return site / DATA / HUBS / safe_name(hub)
