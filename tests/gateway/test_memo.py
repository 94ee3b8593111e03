"""What a gateway knows of its earlier clocks outlasts a power cut that empties the files just written."""

from tests.gateway.pole import START, Pole
from tests.gateway.proving import live, settle
from vicinal.core.timing import Timing


def test_a_power_cut_that_empties_both_unsynced_files_of_clocks_lets_no_wrong_stamp_pass(
    tmp_path, monkeypatch
):
    pole = Pole(tmp_path, monkeypatch, Timing(10, 1))
    pole.prove()
    pole.cut_power(error_s=-3600)
    live(pole, 40, 0)
    pole.error_s = 0
    settle(pole)
    syncs = pole.syncs
    for _ in range(2):
        pole.core.clock_check.sync_clocks()
        assert pole.syncs == syncs + 2  # The file and its folder, and only after a change.
    for name in ("clocks", "clocks.copy"):
        (tmp_path / name).write_bytes(b"")
    pole.cut_power()
    settle(pole)
    pole.post([("s004", START - 3570 + second + 0.3, 20) for second in range(10)])
    live(pole, 12, 0)
    assert not pole.result("s004", START - 3570) and pole.result("s001", pole.true_s - 15)
