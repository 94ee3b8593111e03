# A new site took old data for the present

- **Found by:** A model tester, who loaded readings from 2016 into a site with hourly windows.
- **How it showed:** `/v1/districts` served 2016 as the newest, and 35 past alerts were listed.
- **Cause:** A replica publishes a window as live only within 15 s of its close. A new site with long windows therefore had no
  block until its first close, and whatever the backfill built was the newest. The evaluator takes the newest for the present.
- **Fix:** Windows from before the site began wait until a cell has a block of the present. The last closed window is published
  for that purpose, so the load does not wait for the next close. Hazards in the history are then corrections, like any late data.
- **Test:** `tests/replication/test_first_window.py`. Before the fix, its first block was 500 windows old.
