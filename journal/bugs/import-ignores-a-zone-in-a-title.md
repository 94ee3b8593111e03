# `import` read local times as UTC, though a title named their zone

- **Found by:** A model tester.
- **How it showed:** Every reading was off by the offset, with exit 0.
- **Cause:** Only the time's heading, the row next to it and a column such as `timezone` were looked at.
- **Fix:** A hint of a zone anywhere in the file needs `--timezone`. See [the decision](../import-hints.md).
- **Cost:** A title such as "Central Park" needs the option too.
- **Test:** `tests/recording/test_clues.py::test_a_hint_of_a_zone_anywhere_needs_the_option_unless_the_times_have_offsets`.
- **Script:** None.
