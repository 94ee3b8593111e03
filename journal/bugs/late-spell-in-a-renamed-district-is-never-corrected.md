# A late spell in a renamed district is never corrected

- **Found by:** A model tester, during the work on 0.3.2.
- **How it showed:** After an edit or a recut that renamed it, late data brought no correction.
- **Cause:** A correction is carried by a later live block, and linked from its district's track. Reviews cover only the
  cell's present districts, and readers take a retired district's track from its last block.
- **Fix:** **Open**, and not tried. A living cell would have to adopt the retired district, review it by its old layout,
  and be found by readers and senders. The results themselves are revised as usual.
- **Test:** `tests/alerts/test_corrections.py::test_a_late_spell_is_corrected_after_its_district_has_been_renamed`, which is
  expected to fail
