# Half-upgraded hubs counted undated messages twice

- **Found by:** A model tester, on the commit after 0.4.0.dev3.
- **How it showed:** With one hub paused for 1.5 s across a close, 12 of 12 messages were exact in two windows.
- **Cause:** An unreleased commit added a field to ticks, so each release dropped the other's.
- **Fix:** A tick with no checksums has the released form. A publisher's name says whether it reads the other form, and checksums are sent only if all do.
- **Test:** `tests/hub/test_undated.py::test_a_tick_with_no_checksums_has_the_form_that_level_4_reads`.
- **Script:** `half-upgraded-hubs-count-undated-messages-twice.py`
