# A wrong step back erased real windows

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Every clock was 100 s behind for 25 s, after a shutdown of 70 s. 35 of 40 exact windows were lost,
  and `status` was healthy.
- **Cause:** Any gap in the timeline counted as a leap, so the step looked like its correction.
- **Fix:** Only a gap that running nodes saw their time jump over is undone at once. Any other step back must stand for
  ten minutes. If the clocks then jump back to where they were, each node puts back the blocks and reports that it set
  aside, with serials and versions raised by the same amount.
- **Attempts that failed:** The jump by which the clocks returned first counted as a leap, so the simulation's second
  wrong step retracted at once. And the first node to follow a correction noted its new time, which shortened the gap by
  which its peers would know it.
- **What is left:** See [clocks-return-while-nodes-are-down.md](clocks-return-while-nodes-are-down.md).
- **Test:**
  `tests/replication/test_clock_simulation.py::test_windows_that_were_wrongly_retracted_are_restored_when_the_clocks_return`.
- **Script:** `step-back-after-shutdown-erases-real-windows.py`
- **Closed:** Its fix and tests went with the rule. Nodes follow no such step: `test_a_passing_error_retracts_nothing`.
  See [the rule](../running-nodes-keep-their-time.md).
