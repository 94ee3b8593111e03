# An alert left the list with no ending

- **Found by:** The simulation of alerts' schedules.
- **How it showed:** In schedule 1102, after nodes failed.
- **Cause:** An alert that was raised after an ending was dropped when the checkpoint with that ending turned out void.
- **Fix:** Merging raises it again. After missed windows, a district's earlier open alerts are also marked `unconfirmed`.
  Schedules [3191](recut-forgets-a-gap.md) and [50032](ended-alert-is-listed-as-open-too.md) had other causes.
- **Cost:** None.
- **Test:** `tests/alerts/test_schedules.py::test_it_is_one_story_when_a_checkpoint_finds_an_alert_that_was_left_out`.
