# Nodes that booted fast published the future (partly open)

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** Two nodes booted ten minutes ahead, and the gateways came up 25 s later. The nodes published by
  that time, and turned every report away.
- **Cause:** With no gateway heard, the nodes' median was believed if it was within 20 minutes of when the site last
  ran.
- **Fix:** Not if one node's clock is a possible time, and over a minute earlier. The nodes then wait for a gateway.
- **What is left:** If all three are fast, they see just what they would after a shutdown of that length with every
  gateway dead, in which they must publish. Gateways keep their reports, and the future is retracted ten minutes after
  the clocks are set.
- **Test:** `tests/replication/test_clock.py::test_nodes_that_start_a_little_ahead_wait_for_a_gateway`, with an expected
  failure for all three.
- **Expected failure:** The cost is that one clock that is behind also makes the nodes wait:
  `tests/replication/test_clock_waits.py::test_after_a_shutdown_one_clock_that_is_behind_does_not_make_the_nodes_wait_for_a_gateway`.
  The ten minutes are
  `tests/replication/test_clock_waits.py::test_publishing_resumes_within_two_minutes_of_a_leaps_correction`.
- **Script:** `fast-boot-clocks-publish-the-future-unconfirmed.py`
- **Since:** The ten minutes are gone: publishing resumes with `vicinal time accept`, under [the new
  rule](../running-nodes-keep-their-time.md). The other two expected failures remain.
- **Why the rest cannot be fixed:** See [the argument](../checks/clocks-that-look-alike.md).
