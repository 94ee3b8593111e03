# Windows that were 11 to 15 s old as a stall ended were first unknown

- **Found by:** A model tester.
- **How it showed:** Three nodes with 12 gateways and windows of 2 s were paused for 20, 30.5, 25 and 41.3 s. After three of the pauses, two windows
  first had 4 to 44 of their 48 live sensors as unknown, for `overloaded`.
- **Cause:** A gateway sends a report as live for 12 s, and then with its backlog, oldest first. The nodes kept a window live for 15 s and
  the time to reconnect. So they gave up on reports that were still queued behind older ones.
- **Fix:** After such a break, a window becomes a missed one if its 15 s are over, or if it would go without a gateway that has reported a later window.
  It then [waits for the backlog](backlog-of-a-long-stall-is-estimated-first.md). Under overload nothing changes, since breaks then keep coming.
  The same four pauses, and two of 14.5 and 16 s, now give only exact first versions. The tester's own script was not kept.
- **An attempt that failed:** Leaving it among the live windows until its deadline. Later ones waited for it, were cut short, and so had the backlog
  rationed. Missed windows then lacked a report in 13 of 16 simulated stalls.
- **Cost:** Such a window can come up to 12 s after the break, where it took 3.5.
- **Test:** `tests/replication/test_stalls.py::test_a_window_that_gateways_send_as_backlog_waits_for_it_though_its_15_seconds_are_not_over`.
