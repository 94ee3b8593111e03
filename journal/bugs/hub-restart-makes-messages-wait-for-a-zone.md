# A hub's restart made counted messages wait for a setting

- **Found by:** A model tester.
- **How it showed:** After 12 s away, a hub said for good that 6 messages waited for `time_zone`.
- **Cause:** Messages at the head of its queue were taken for new, so their times were not UTC's present.
- **Fix:** They are read again by the time of the next tick. If the twin has filed such a reading, it is not withheld.
- **Test:** `tests/hub/test_holding.py`: `test_utc_with_no_zone_needs_no_setting…`.
