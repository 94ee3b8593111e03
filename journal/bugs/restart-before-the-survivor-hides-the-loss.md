# Restarts, or a recut, hid the loss of two replicas

- **Found by:** Two model testers, on 0.3.1.
- **How it showed:** Two replicas started on empty disks, published, and restarted before the third returned. Or all
  three were restored from backups that were older than a recut. Versions went back, and `status` was healthy.
- **Cause:** A replica marked itself as blank only once it had heard of an older window. And no cell that had ended
  counted as restored.
- **Fix:** The mark is written at once, and holds the time. An ended cell counts as restored unless it has its last
  window.
- **Cost:** `cells/CELL/blank` is no longer empty. An empty one still counts.
- **Test:** In `tests/replication/test_recovery.py`,
  `test_two_empty_disks_that_restart_before_the_third_is_heard_are_a_loss_only_if_it_has_a_past` and
  `test_backups_of_a_cell_that_has_ended_are_a_loss_unless_they_have_its_last_window`.
- **Scripts:** `restart-before-the-survivor-hides-the-loss.py`,
  `restarts-before-the-survivor-returns-hide-two-lost-replicas.py`, `restore-from-before-a-recut-hides-the-loss.py`
