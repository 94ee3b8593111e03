# A stall of about 1.2 periods leaves a complete window partial

- **Found by:** A model tester, during the work on 0.3.3.
- **How it showed:** Messages with no time were held up, and the window stayed `partial`, with the right mean. Of 36 pairs
  of stall and gap, 11 or 12 did so, and 5 or 8 on 0.3.2.
- **Cause:** Dated by its arrival, one of the two ticks is as far from its time as a stray.
- **Fix:** None in 0.3.3. It errs on the safe side. Letting every stamp reach further
  [made windows exact too soon](stray-reading-stands-in-for-a-delayed-one.md).
- **Test:** `tests/gateway/test_completeness.py::test_a_stall_of_a_period_and_a_quarter_leaves_a_window_exact`
- **Closed:** Exact results can now be [revised](../revising-exact-results.md), so no reading is called a stray. The
  test passes.
