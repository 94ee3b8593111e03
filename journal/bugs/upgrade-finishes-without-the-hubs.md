# `upgrade --finish` did not ask the hubs

- **Found by:** A model, by reading, when level 5 was opened.
- **How it showed:** The level could rise while a hub ran the release before.
- **Cause:** Only nodes were asked.
- **Fix:** It refuses while a hub is silent or does not speak the new level.
- **Test:**
  `tests/formats/test_release_hubs.py::test_every_reading_counts_once_through_an_upgrade_whose_end_waits_for_the_last_hub`.
