# An alert left the list with no ending

- **Found by:** The simulation of alerts' schedules.
- **How it showed:** In schedule 1102, after nodes failed.
- **Cause:** An alert that was raised after an ending was dropped when the checkpoint with that ending turned out void.
- **Fix:** Merging raises it again. After missed windows, a district's earlier open alerts are also marked `unconfirmed`.
  **Open:** schedule 3191 still loses an alert without a disk. Before this fix, schedule 50032 listed an ended alert as open
  on 30 and 60 s windows, which is untraced.
- **Cost:** None.
- **Test:** `tests/alerts/test_schedules.py::test_it_is_one_story_when_a_checkpoint_finds_an_alert_that_was_left_out`.
