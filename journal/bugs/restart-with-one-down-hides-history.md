# With one node down and another restarted, older results cannot be read

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** They get 503, and late data waits, until the third node is back or replaced.
- **Cause:** A restarted node may be on an older copy of its disk, and nothing on that disk can tell it so.
- **Fix:** None; it is open. Say A has a window at version 1, C is down and B has restarted. In one history that is all.
  In another, B and C committed version 2, a reader saw it, and B came back on a copy from before. A and B hold the same
  bytes in both, so they must answer alike. Version 1 would go back in the second, and a new version 2 would give one
  version two values. Exact rows were served, until they could be
  [revised](../revising-exact-results.md) too.
- **Attempts that failed:** The best that the pair can do is for B to catch up from A alone. That is rule 91 of the
  models. Without it Spin finds a version that goes back in `reads.pml`, two values for one serial in `register.pml`,
  and a lost report in `reports.pml`. A mark outside the disk, such as in memory that outlasts the process, would tell
  a restart from a restore, but not after a power cut or when a whole machine is rolled back.
- **Test:** `tests/api/test_degraded.py::test_an_old_result_is_refused_after_a_restart_with_one_node_down`, which asserts
  the refusal. [A second model checked the argument](../checks/one-down-one-restarted.md).
- **Script:** `restart-with-one-down-hides-history.py`
