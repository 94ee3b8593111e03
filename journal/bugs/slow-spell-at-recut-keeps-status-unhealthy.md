# A slow spell around a recut left a false problem in `status`

- **Found by:** A model tester, before 0.3.0.
- **How it showed:** Long after the links had healed, a replaced cell said that its disk was slow.
- **Cause:** Slowness is measured at heartbeats, and a resting cell has none. With nothing slow, the first part was
  named.
- **Fix:** The problem lapses by the clock, and names the part that was slow.
- **Test:** `tests/replication/test_stalls.py::test_a_replica_that_is_no_longer_greeted_does_not_stay_slow`.
- **Script:** `slow-spell-at-recut-keeps-status-unhealthy.py`
