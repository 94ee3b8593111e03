# A spell that began in missed windows, and ended just after, got no alert

- **Found by:** Chaos seed 15001, as failure N of [the history check](../history-check.md).
- **How it showed:** The window that completed the hold was published before the missed windows' reports came. Receivers got a warning, and then a correction.
- **Cause:** Gateways keep their backlog around a close, and nodes put it off while they publish. The builder can draft a missed window, but only from reports on its disk.
- **Fix:** In three parts. When a live report gets through after a failure, the gateway at once offers the newest 30 windows of its backlog. For 7.5 s after a break, a node takes up to 10,000 late reports even while it publishes. And in that time a live window waits, until 4 s after its close or for 1 s more, while an earlier window has no block and fewer reports than it has. Crowded nodes do none of this.
- **Why the node waits too:** The gateway's part alone is a race with its own live report. The wait also covers old gateways, and will hold when live reports and backlog go by different paths.
- **Not taken:** Putting the missed reports in the live report's batch. A slow link would then delay the live one, and the builder could still start before the last were on disk. Waiting only while a district is near a threshold would need the worker to answer the scheduler.
- **Attempts that failed:** Waiting only for windows over 12 s old. The window just before, still live and half delivered, broke the hold in 3 of 16 restarts. The whole simulation did not show the bug in 45 blackouts that ended at a close, even with 16 rules, so its `back-at-a-close` fault only guards the other promises.
- **Measured:** Real processes, six gateways, a hold of four windows, and all nodes killed or paused from the first window until between 6 s before and 2 s after the fourth's close. ec1130d2 opened no alert in 3 of 6 runs. This opened it in 12 of 12.
- **Cost:** The first window after a break can be up to 4 s after its close, if some gateway has no reports for the gap. A backlog that takes longer, or a hold of over 30 windows whose older reports have yet to come, still gives a correction.
- **Test:** `tests/replication/test_stalls.py::test_the_first_window_after_a_gap_waits_briefly_for_the_reports_that_a_hold_needs`, `tests/gateway/test_service.py::test_after_a_gap_its_newest_reports_go_first_even_around_a_close`
