# A mute went by a wrong clock

- **Found by:** Model testers.
- **How it showed:** A mute from a machine with a wrong clock lasted too long or not at all. One that was made while the site
  had a wrong time kept its wrong end.
- **Cause:** The operator's clock dated it, and `time accept` left it alone.
- **Fix:** The nodes' time dates and lists mutes. An accepted step moves those that were made in the misdated period.
- **Cost:** None.
- **Test:** `tests/admin/test_scheduling.py::test_a_mute_that_was_made_under_a_wrong_time_moves_with_the_accepted_step`, and
  the test after it.
- **Then:** A model tester showed that a step forward lengthened a mute's true `--until`. Only a step back now moves one.
