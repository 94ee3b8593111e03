# After a restart, long missed windows were filled in from the first gateway that was back

- **Found by:** A model tester, on real nodes with windows of 30 s, while trying [a spell in missed windows](spell-in-missed-windows-gets-no-alert.md).
- **How it showed:** Both missed windows were first published with half of a district heard, a second before the other gateway called.
  They were `undecided`, so the hold began anew and no alert opened, in 3 runs of 3. 0.4.0.dev2 did the same in both runs in which its nodes were up over a second before the close.
- **Cause:** A missed window waited for the gateways that were alive, or had come back. A replica learns who is alive at a close. With
  windows over 15 s, none may be live when it starts, so it awaited only those that were already back.
- **Fix:** Until it has seen a close, it awaits all of the cell's gateways.
- **Cost:** If one of them is dead, those windows are filled in 6 s after the start, or up to 12 s while backlogs keep coming.
- **Test:** `tests/replication/test_stalls.py::test_a_replica_that_has_seen_no_close_since_its_start_awaits_the_backlog_of_every_gateway`
