# A scheduled `window_days` deleted windows at once

- **Found by:** A model tester.
- **How it showed:** `apply --in-seconds 86400` printed tomorrow's time, and 360 old windows were gone within 6 s.
- **Cause:** `Site.archive` gave the newest table, due or not. `retention_days` had its own, correct, code.
- **Fix:** `site/keeping.py` decides all four periods, as the most cautious of the settings in force and to come. A
  scheduled move or removal of the archive stops eviction, and a scheduled `time_zone` stops expiry. The stores change at
  the printed time.
- **Cost:** Nodes keep up to a day more while a move is scheduled.
- **Test:** `tests/site/test_keeping.py`.
- **Script:** `scheduled-window-days-deletes-at-once.py`.
