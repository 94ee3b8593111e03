# A full disk left means of an unheard edit in the wrong window

- **Found by:** A model tester.
- **How it showed:** After 25 s of a full disk on a cut-off gateway, every mean was exact one period late.
- **Cause:** The readings of complete windows are the first to make room, so the reports could not be mended.
- **Fix:** A window that holds a mean keeps its readings with its report.
- **Cost:** Such windows take as much of the spool as incomplete ones do.
- **Test:** `tests/gateway/test_edits.py::test_means_are_mended_though_a_full_disk_has_taken_the_recent_readings`.
- **Script:** `full-disk-over-an-unheard-edit-misdates-means.py`.
