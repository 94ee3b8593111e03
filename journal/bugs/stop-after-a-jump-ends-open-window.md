# A stop just after a jump of the clock cut the open window in two

- **Found by:** The gateway's property test, written by a model, on unreleased 0.3.0.
- **How it showed:** Its readings from before and after the restart were never joined, in one of 2,600 random stories.
- **Cause:** The stop spooled the window by the new time, without noticing the jump, so it seemed to have ended.
- **Fix:** The clock is looked at first.
- **Test:** `tests/gateway/test_exactly_once.py`.
