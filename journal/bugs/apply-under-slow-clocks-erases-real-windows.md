# An apply under a wrong step back passed a real recut

- **Found by:** A model tester, on the first form of [that fix](recut-in-a-leap-holds-up-changes.md), which was not
  released.
- **How it showed:** When the clocks returned, the recut's real windows were restored into cells that no longer had
  them.
- **Cause:** Under slow clocks, a real recut looks like one that a leap dated.
- **Fix:** Unless the nodes saw the leap, `apply` refuses, and asks the operator to check the time and give `--recut`.
- **Test:** `tests/admin/test_apply.py::test_a_plan_is_passed_unasked_only_if_the_nodes_saw_the_leap_that_dated_it`
- **Script:** `apply-under-slow-clocks-erases-real-windows.py`
- **Closed:** That check went, as only the operator sets the site's time back. Nodes that start in the past date no
  change: `tests/admin/test_clocks.py`. See [the rule](../running-nodes-keep-their-time.md).
