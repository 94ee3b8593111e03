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
- **After a recut:** An edit leaves such a district in its cell, with no sensors. From level 3 a recut does too, for as long as late data can reach it. It goes to the
  cell that has most of its old cell's other districts, or else of its gateways. So the plan records the adopting cell, and no reader changes.
  That cell waits for the old one's last blocks, as for any district. Without that wait it ended an alert a second time.
  On three real nodes the correction then came, also with an alert open, and with every district renamed.
- **Cost:** `/v1/cells` lists the district for that long. If the old cell has stopped, the new one's endings wait for up to 30 windows.
- **What failed:** Adopting the districts of a cell that goes with all its gateways too. A model tester killed that cell's nodes, and an unrelated district's all-clear waited for them.
  So those are left out.
- **For those:** Each replica of the old cell runs the usual reviewer on its own disk, keeps what it finds in `alerts/departed.json`, and gives that to its usual senders. The ids follow from the spell, so replicas agree on them.
  Before, its status only named the district, and could name a spell that a block had already corrected.
- **Below level 3:** An earlier release's builder inherits nothing of a district with no sensors, and its nodes send no such correction. So `apply` refuses a recut that would drop one, unless it replaces nodes or mends a leap.
- **Open:** No block holds such a correction, so `/v1/alerts` and the CAP feed lack it. `status` names it for a day.
- **Scripts:** `late-hazard-of-a-departed-district.py`, `late-hazard-when-all-districts-go.py`, `gone-cell-holds-anothers-all-clear.py`,
  `departed-cells-outage-delays-anothers-all-clear.py`.
- **Test:** `tests/alerts/test_departed.py`, and
  `tests/alerts/test_corrections.py::test_a_hazard_in_late_data_is_told_though_an_edit_has_since_renamed_its_district`
