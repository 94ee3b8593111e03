import ast
import graphlib
import pkgutil
from pathlib import Path

import pytest

import vicinal

LAYERS = [
    "native",
    "core",
    "rpc",
    "recording",
    "synth",
    "site",
    "gateway",
    "hub",
    "estimator",
    "results",
    "places",
    "screening",
    "alerts",
    "outages",
    "publisher",
    "replication",
    "storage",
    "archive",
    "logbook",
    "schema",
    "api",
    "web",
    "client",
    "report",
    "quality",
    "opendata",
    "validated",
    "node",
    "admin",
    "desk",
    "replay",
    "live",
    "testing",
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


def test_no_modules_import_each_other_in_a_circle():
    def name_of(path):
        return ".".join(path.relative_to(ROOT.parent).with_suffix("").parts).removesuffix(".__init__")

    modules = {name_of(path): path for path in ROOT.rglob("*.py")}
    graph = {name: set() for name in modules}
    for name, path in modules.items():
        for node in ast.walk(ast.parse(path.read_text(encoding="utf-8"))):
            if isinstance(node, ast.ImportFrom):
                imported = (f"{node.module}.{alias.name}" for alias in node.names)
                graph[name] |= {each if each in modules else node.module for each in imported}
    graphlib.TopologicalSorter(graph).prepare()


def test_the_protocol_imports_nothing_that_does_io():
    used = {name.split(".")[0] for _, name in imports_of("replication")}
    assert used.isdisjoint({"os", "pathlib", "socket", "sqlite3", "ssl", "subprocess", "time"})


def test_the_client_imports_no_server_code():
    used = {name.split(".")[1] for _, name in imports_of("client") if name.startswith("vicinal.")}
    assert used <= {"client", "core", "results", "schema", "site"}


@pytest.mark.parametrize(
    "name",
    [
        "client.Client",
        "core.timing.Timing",
        "gateway.datagram.encode",
        "gateway.spool.read_spool",
        "live.harness.LiveCity",
        "replay.run.Replay",
        "replay.scoreboard.Scoreboard",
        "replay.scorer.Scorer",
        "replay.trial.BlockScorer",
        "replay.trial.score_replay",
        "synth.scenarios.build",
    ],
)
def test_a_name_that_a_released_manual_shows_stays_where_it_was(name):
    assert callable(pkgutil.resolve_name(f"vicinal.{name}"))


def test_no_test_file_imports_another():
    found = [
        (file, name)
        for file, name in imports_of(Path(__file__).parent)
        if name.startswith("tests.") and ".test_" in name
    ]
    assert found == []
