# With the browser's clock set back, the map said all clear with every node dead

- **Found by:** A model tester, in Chromium, on 0.2.0.
- **How it showed:** Set forward, it said `Not live` for good.
- **Cause:** Ages were measured by the wall clock.
- **Fix:** They are by the page's monotonic timer. When the two part, as after sleep, a node is asked for the time.
- **Test:** `tests/web/test_truthfulness.py::test_setting_the_browsers_clock_changes_nothing`.
