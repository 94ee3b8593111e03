# After an upgrade, parts of a window were still dropped in silence

- **Found by:** A model tester.
- **How it showed:** Both halves of a window came as late data for a time before `upgrade --finish`. Only one counted. So it
  was for new windows while the finishing edit waited behind a scheduled change.
- **Cause:** Parts were added up only if the block's own configuration had level 3.
- **Fix:** They go by the site's level, since every node can then read them. `--finish` says when it waits behind a change.
  Whatever else is built into blocks still goes by their own level.
- **Cost:** None.
- **Test:** `tests/publisher/test_parts.py::test_late_parts_of_a_window_from_before_the_upgrade_are_added_up`.
- **Script:** `finish-behind-a-scheduled-change-still-loses-readings.py`.
