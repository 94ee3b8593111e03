# An edit that was decided late applied from the past

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** One node's disk stalled. The edit was made 45 to 90 s after it was dated, so an added gateway's
  reports of the windows between were acknowledged and never published.
- **Cause:** `apply` dated it once, and no registrar looked at the date.
- **Fix:** A registrar drops a change whose first window has closed, if it is over 20 s old, just before it first
  accepts it. `apply` dates it anew for each registrar. It also no longer calls a change undone because the nodes that
  made it have died.
- **What is left:** A stall that begins within the accept itself still makes an edit late, since it may already be
  chosen.
- **Test:** `tests/admin/test_apply.py::test_an_edit_whose_registrar_stalls_past_its_date_is_dated_anew`.
- **Expected failure:**
  `tests/admin/test_apply.py::test_an_edit_whose_registrar_stalls_as_it_accepts_it_does_not_apply_from_the_past`.
- **Script:** `slow-edit-applies-from-the-past.py`, `interrupted-edit-surfaces-late-with-its-old-date.py`
- **Closed:** `apply` prints the first window that is sure to have the edit, and readings that have no row are refused. See
  [the start read](../start-read.md), which lists the tests.
