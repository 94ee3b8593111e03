# One large post kept every alert from Alertmanager

- **Found by:** A model tester, with nginx in front of Alertmanager.
- **How it showed:** With 1,600 open alerts, each post had 1.15 MB and got 413. Alertmanager had no alert, and no watchdog.
- **Cause:** Everything that was due went in one request, which was retried whole.
- **Fix:** `notify/batches.py` sends at most 64 kB in a request, on up to 16 connections, and halves a batch that fails. A proxy may refuse with any status or drop the connection,
  so an empty post tells that from a receiver that is down. The watchdog and news go first, and then what was accepted longest ago. Outages and stopped cells use the same code.
  One alert or message that gets 413 by itself goes again without its advice, or with its outage's lists cut short.
- **Also:** The senders read only the newest 5,000 ended records, so a webhook that was down through more lost the oldest. They now read back to an hour before it last owed nothing.
- **What was not kept:** Probing with the batch's first alert. After a pause that could post what is out of date.
- **Cost:** Two requests for each failure, where there was one. Under a small limit, a few are refused again each minute.
- **Open:** A `restored` message needs all of its district's open ids, about 40 bytes each, and cannot be shortened.
- **Tests:** `tests/alerts/test_crowds.py`.
- **Script:** `one-large-post-keeps-every-alert-from-alertmanager.py`.
