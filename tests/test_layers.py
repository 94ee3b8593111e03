import ast
from pathlib import Path

import vicinal

LAYERS = [
    "core",
    "rpc",
    "recording",
    "synth",
    "site",
    "gateway",
    "estimator",
    "results",
    "screening",
    "alerts",
    "publisher",
    "replication",
    "storage",
    "schema",
    "api",
    "web",
    "client",
    "node",
    "admin",
    "replay",
    "live",
    "chaos",
    "cli",
]
ROOT = Path(vicinal.__file__).parent


def imports_of(package):
    """Each (file, dotted name) that the package imports."""
    for path in (ROOT / package).rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_text(encoding="utf-8"))):
            if isinstance(node, ast.ImportFrom):
                yield from ((path.name, f"{node.module}.{alias.name}") for alias in node.names)
            elif isinstance(node, ast.Import):
                yield from ((path.name, alias.name) for alias in node.names)


def test_imports_go_one_way():
    assert {path.parent.name for path in ROOT.glob("*/__init__.py")} == set(LAYERS)
    upward = [
        (package, file, name)
        for place, package in enumerate(LAYERS)
        for file, name in imports_of(package)
        if name.startswith("vicinal.") and name.split(".")[1] in LAYERS[place + 1 :]
    ]
    assert upward == []


def test_the_protocol_imports_nothing_that_does_io():
    used = {name.split(".")[0] for _, name in imports_of("replication")}
    assert used.isdisjoint({"os", "pathlib", "socket", "sqlite3", "ssl", "subprocess", "time"})


def test_the_client_imports_no_server_code():
    used = {name.split(".")[1] for _, name in imports_of("client") if name.startswith("vicinal.")}
    assert used <= {"client", "core", "results", "schema", "site"}
