# A resting cell refused an exact window while a majority was catching up

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** With one node down and another restarted, a read of a window from before a recut got 503 after each
  pause.
- **Cause:** A resting cell answered for its peers, which it does not hear, so the read took the path that needs a
  majority.
- **Fix:** It answers only for itself, and a read that needs its floor wakes it.
- **Cost:** One more confirmation in the first read of a resting cell.
- **Test:** `tests/api/test_degraded.py::test_a_resting_cell_is_woken_to_find_its_floor`, and
  `test_a_resting_cell_does_not_speak_for_its_peers` in `tests/node/test_reads.py`.
- **Script:** `resting-cell-refuses-exact-window.py`
