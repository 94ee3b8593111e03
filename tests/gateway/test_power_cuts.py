"""What a command reports as done is synced, and a power cut blames no disk."""

import os
from pathlib import Path

import pytest

from tests.api.rig import Rig, W, small_city
from vicinal.cli.commands import export, sensors
from vicinal.core.errors import InputError
from vicinal.gateway import control
from vicinal.gateway.memo import Memo
from vicinal.site.files import sync_with_name
from vicinal.site.input_secrets import make_secrets
from vicinal.site.provisioning.create import create_site


@pytest.fixture
def synced(monkeypatch):
    """The inodes that have been synced."""
    inodes = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.add(os.fstat(descriptor).st_ino))
    return inodes


def is_synced(synced, *paths: Path):
    return {path.stat().st_ino for path in paths} <= synced


def test_holding_resuming_and_trusting_the_clock_are_synced(tmp_path, synced):
    for step in control.hold, control.resume, control.trust_clock, control.take_trust_clock:
        synced.clear()
        step(tmp_path)
        assert is_synced(synced, tmp_path, *tmp_path.iterdir())


def test_a_token_that_is_made_up_is_synced_and_an_empty_one_is_refused(tmp_path, synced):
    site = create_site(tmp_path / "site", small_city(), listening=False).path
    (site / "inputs.toml").write_text("[http]\nport = 8480\n")
    synced.clear()
    make_secrets(site, "g1")
    token = site / "inputs/g1.token"
    assert is_synced(synced, token, token.parent)
    token.write_bytes(b"")
    with pytest.raises(InputError, match="is empty"):
        make_secrets(site, "g1")


def test_a_file_in_a_folder_that_cannot_be_listed_is_synced_too(tmp_path, synced, monkeypatch):
    (out := tmp_path / "list.csv").touch()
    opened, whole_syncs = os.open, []

    def open_all_but_the_folder(path, *more, **named):
        if path == tmp_path:
            raise PermissionError(path)
        return opened(path, *more, **named)

    with monkeypatch.context() as patch:
        patch.setattr(os, "open", open_all_but_the_folder)
        patch.setattr(os, "sync", lambda: whole_syncs.append(True))
        sync_with_name(out)
    assert is_synced(synced, out) and whole_syncs


class Told(list):
    def tell(self, _, text):
        self.append("check the disk" in text)


@pytest.mark.parametrize(("left", "blamed"), [(b"", False), (bytes(20), False), (b"x" * 20, True)])
def test_a_memos_blank_copy_blames_no_disk(tmp_path, left, blamed):
    memo = Memo(tmp_path / "memo", int, told := Told())
    memo.write(7)
    (tmp_path / "memo.copy").write_bytes(left)
    assert (memo.read(), memo.lost, set(told)) == (7, False, {blamed})
    (tmp_path / "memo").write_bytes(left)
    assert (memo.read(), memo.lost, set(told)) == (None, True, {blamed})


def test_an_exported_list_and_exported_results_are_synced(tmp_path, synced):
    with Rig(tmp_path / "site") as rig:
        rig.publish(W)
        for module in sensors, export:
            synced.clear()
            module.command(rig.site.path, out=(out := tmp_path / f"{module.__name__}.csv"))
            assert is_synced(synced, out, tmp_path)
