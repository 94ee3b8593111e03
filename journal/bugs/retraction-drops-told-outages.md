# A retraction dropped outages that had been told

- **Found by:** A model, as a cost of [the same fix for alerts](retraction-strands-and-revives-alerts.md).
- **How it showed:** One outage had ended and one was open when their windows were retracted. The first left the list. The second began again under
  a new id, and its receiver never got the end of the old one.
- **Cause:** Outages live only in live blocks. A retraction removes those, and the windows that are published again have no record.
- **Fix:** A node saves the silences with the alerts, and its builders add them to the next live page. Pieces that overlap were already one silence,
  so a repeat does no harm. A later page's end now also ends the piece in the page that was cut short. Until that block, the cell's districts are `unavailable`.
  After a step back, a silence is dated to the present, and keeps the window that names its outage.
- **Cost:** That name needs format 2 of the record, which only such a record has. Below level 3 the outage gets a new id. One that began and ended in the
  future is dropped, and `at=` in retracted windows gives what was known before them.
- **Test:** `tests/outages/test_retracted.py`, which compares with a site that retracted nothing.
- **Script:** `retraction-drops-told-outages.py`.
