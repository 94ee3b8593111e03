"""The read process's news of commits."""

from tests.api.rig import Rig, until


def test_a_commit_in_a_cell_that_has_moved_away_holds_up_no_other(tmp_path, caplog):
    with Rig(tmp_path / "site", nodes=4) as rig:
        (former,) = set(rig.names) - set(rig.site.cell(rig.cell).replicas)
        hints = rig.protocols[former].hints
        for window in (1, 2):
            rig.run(hints.put((rig.cell, window, 1)))
        until(hints.empty)
    assert "_pass_on_commits failed" not in caplog.text
