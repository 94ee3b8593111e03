# The rest of a window that came over 6 hours late never made it exact

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** Six readings on time and four 8 hours later stayed partial. Four and then six became a version of
  the six alone.
- **Cause:** Acknowledged spool files were deleted after 6 hours, with the readings that late ones are added to.
- **Fix:** They move to a shelf of 256 MiB, which a start does not read, and come back when a reading of theirs does.
  Past that size, or on a full disk, the oldest go: the nodes keep only a report's means, so they cannot join two parts.
- **Test:** `tests/gateway/test_spool.py::test_a_file_that_was_acknowledged_long_ago_comes_back_for_late_readings`.
- **Script:** `late-rest-of-window-never-counts.py`
- **Closed:** A deleted file now [leaves a trace](../revising-exact-results.md#a-deleted-spool-file), so the rest is
  refused by name and kept: `test_the_rest_of_a_window_whose_first_part_has_left_the_shelf_is_refused`.
