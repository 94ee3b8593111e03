# A district that was added just after a recut held up its cell's all-clears

- **Found by:** A model tester, on 0.3.2.
- **How it showed:** After an edit that added or renamed a district within 30 windows of a recut, no alert of that cell
  was cleared or withdrawn until the plan's 30th window.
- **Cause:** A worker listed its cell's districts once. One that was not listed seemed to have always existed, so the
  cell waited to inherit its windows. A worker that had restarted since also gave that district's alerts other ids.
- **Fix:** The list follows the edits.
- **Still open:** A recut in a site's first 30 s waits in the same way, for windows from before the site began. A new cell
  cannot tell those from windows that have yet to be handed over. A model tried waiting for no window before the first
  plan's oldest block. That passed this test, but the cell still waited if the first plan had published nothing, if its
  cells began in different windows, or after a second recut. It was not kept: it mended only a part, never ran on real
  nodes, and a mistake there would give a false all-clear.
- **Tests:** In `tests/alerts/test_worker.py`,
  `test_a_district_that_an_edit_adds_just_after_a_recut_holds_up_no_ending_and_has_one_id`, and
  `test_a_recut_in_a_sites_first_half_minute_holds_up_no_ending`, which is expected to fail
