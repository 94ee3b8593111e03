"""The systemd units are read, and not run."""

import configparser
from pathlib import Path

UNITS = Path(__file__).parents[2] / "deploy" / "systemd"


def test_a_node_may_write_to_a_shared_folder_but_not_to_its_own_program():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(UNITS / "vicinal-central@.service")
    service = unit["Service"]
    assert service["ProtectSystem"] == "full" and "ProtectHome" not in service
    assert service["ExecStart"].startswith(service["ReadOnlyPaths"])
