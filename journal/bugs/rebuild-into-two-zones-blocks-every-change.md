# After a rebuild into two zones, the site refused every change

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** Even a mute exited 2, while `status` was healthy.
- **Cause:** `rebuild` never checked the zones, and `apply` did so for every change.
- **Fix:** `apply` checks them only when they change. `rebuild` refuses two unless a cell has stopped. `status` warns of a
  cell with two replicas in one zone.
- **Cost:** None.
- **Test:**
  `tests/admin/test_rebuild.py::test_it_leaves_two_zones_only_for_a_cell_that_has_stopped_and_the_site_then_takes_changes`
- **Script:** `rebuild-into-two-zones-blocks-every-change.py`
