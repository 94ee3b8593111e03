# A late spell in a renamed district is never corrected

- **Found by:** A model tester, during the work on 0.3.2.
- **How it showed:** After an edit or a recut that renamed it, late data brought no correction.
- **Cause:** A correction is carried by a later live block, and linked from its district's track. Reviews cover only the
  cell's present districts, and readers take a retired district's track from its last block.
- **Fix:** The results themselves are revised as usual.
- **Attempt that failed:** In a prototype, the new cell had a second set of reviewers on the old layout, and carried
  their findings. Its block then held the right correction, which is all that the test asks. But a reader listed none,
  against one without the renaming: `StatusReader`, which the senders use too, reads a retired district only from the cells
  that had it. Nodes would also have to agree on one adopting cell through every later recut, and hand it the old blocks.
  That changes what a block's tracks mean to every reader, so it was not kept.
- **After an edit:** The review also judges by the sensor list of the late data's time, so the district is corrected under its old name (08bc92b2).
- **After a recut:** There is still no correction. Each node that holds the old windows judges them again, and its status names the
  district and the period for a day.
- **Test:** `tests/alerts/test_departed.py`, and
  `tests/alerts/test_corrections.py::test_a_hazard_in_late_data_is_told_though_an_edit_has_since_renamed_its_district`
