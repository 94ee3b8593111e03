# An extra reading leaves two complete windows partial

- **Found by:** A model tester, on 0.3.2.
- **How it showed:** A sensor ticked within its jitter of the windows' boundary, and sent one extra reading. Nothing was
  lost, yet windows stayed `partial`.
- **Cause:** The extra reading keeps the next window's early tick in its own window.
- **Fix:** None in 0.3.3. It errs on the safe side, and each looser rule for
  [strays](stray-reading-stands-in-for-a-delayed-one.md) has made more windows exact too soon.
- **Test:** `tests/gateway/test_completeness.py::test_an_extra_reading_leaves_a_sensor_that_ticks_on_the_boundary_exact`
- **Closed:** A window with a stray now passes its early tick on, since [that can be
  undone](../revising-exact-results.md#early-ticks). The test passes.
