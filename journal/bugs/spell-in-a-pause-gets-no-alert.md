# A spell in a pause of all nodes still got no alert

- **Found by:** A model tester, on real processes, just after [the first fix](spell-in-missed-windows-gets-no-alert.md).
- **How it showed:** The nodes went on 8 or 9.5 s after the close that completed the hold. Receivers got a warning and a correction, in 4 runs of 4.
- **Cause:** A window that was 8 to 9 s old did not wait at all, to save time for its estimates. And requests that timed out had halved the
  gateway's batches to one report, so only one went ahead. Reading the code also showed that an answer after a lost race was no recovery.
- **Fix:** The wait lasts half a second at least. Any stored live report is a recovery, and the gap's reports go to the node that took it, in doubling batches for a second.
- **Attempts that failed:** Without the doubling, 2 of 3 runs still had no alert. Both had a node that stayed paused.
- **Measured:** With it, the alert opened in 3 of 3 such runs, and the window came within 9.8 s of its close.
- **Cost:** A window that is nearly 9 s old may lose its estimates to that half second. They are filled in afterwards.
- **Test:** `tests/gateway/test_service.py::test_after_a_gap_its_newest_reports_go_first_even_around_a_close`, `tests/replication/test_stalls.py::test_the_wait_for_missed_reports_gives_way_to_estimates_after_half_a_second`
