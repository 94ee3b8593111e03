# A scheduled change held up every mute

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After `apply --in-seconds 86400`, `mute add` exited 0 and did nothing for a day.
- **Cause:** A mute is an edit, and no edit begins before the one that it follows.
- **Fix:** The edit still waits, so nothing is brought forward or dropped. But a block also obeys the mutes of later
  configurations, each from when it was asked for. Removing one while a change waits records its end.
- **Tried and failed:** On paper: letting the mute supersede the scheduled change, and then scheduling that again, takes
  two decisions, so a crash between them drops the change. It cannot pass a recut either.
- **Test:** `tests/admin/test_scheduling.py::test_a_mute_begins_and_ends_while_an_earlier_change_waits_for_its_date`.
- **Script:** `scheduled-change-blocks-mutes.py`
