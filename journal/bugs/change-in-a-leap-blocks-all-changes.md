# An edit made while the clocks were a year ahead held up all changes for a year

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After the correction, a mute and a new sensor had no effect.
- **Cause:** No configuration may begin before the one that it follows.
- **Fix:** Format 3 of a configuration records when it was made. The next change may begin before an edit that was made
  in the future, and brings that forward with it, keeping its delay. First windows, as nodes use them, still never
  decrease. A [recut](recut-in-a-leap-holds-up-changes.md) is not brought forward.
- **Test:** `tests/admin/test_scheduling.py::test_an_edit_made_in_a_leap_holds_up_none_after_the_correction`.
- **Script:** `change-in-a-leap-blocks-all-changes.py`
