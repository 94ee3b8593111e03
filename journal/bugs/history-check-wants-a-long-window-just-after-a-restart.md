# The history check wanted a long window that closed just after a restart

- **Found by:** Seeds 400200 and 401121 of the whole simulation, with 60 s windows. Both records pass the mended check.
- **How it showed:** "It took 46.5 s" to resume after an outage of all nodes, and that window's alerts were late. Two nodes had started about 4 s before its close. It came 1.3 s after the third had started.
- **Cause:** The check was wrong. With a replica down, a restarted one takes part only in windows that close over 5 s after its start, as [the guarantees](../../docs/guarantees.md) say.
  On short windows the next one comes within the 30 s, so the check had not needed that rule.
- **Fix:** Such a window counts as missed, if it did wait for the last node. It is due 30 s after that one's return, and the next window 15 s after its close.
  The 5 s count from the fault's end, which is a little before any node has started.
- **Test:** `tests/chaos/test_times.py::test_only_a_window_that_closes_within_5_seconds_of_a_restart_waits_for_the_last_replica`. Four of its five forged histories must still fail.
