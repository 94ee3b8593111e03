# A boot far ahead made hubs delete their backlog and their log

- **Found by:** A model tester.
- **How it showed:** After all machines had booted 60 days ahead, none of 72 confirmed results came.
- **Cause:** Trimming, and giving up a window, went by the present clock.
- **Fix:** The log ages only by the time for which the hub has run. A window that is given up is exported, stays in the log, and is owed again if the clock goes back.
- **Test:** `tests/hub/test_holding.py`: `test_a_boot_far_ahead_deletes_nothing…`.
- **Cost:** After a stop, the log is longer by that time. Each hundred days of running make up one day.
