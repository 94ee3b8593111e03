# An outage that the nodes forgot never ended at its receivers

- **Found by:** A model tester, at 6b1589bf.
- **How it showed:** After a restore, a rebuild or retention, Alertmanager fired the outage for a day after the repair, and the webhook got no end.
- **Cause:** The senders told only what the nodes listed.
- **Fix:** The list now says whether every cell was read. An outage that a receiver takes to be open, and that whole lists have lacked for 30 s, is ended as `withdrawn`. The senders know those from their receipts, from a file of what they have posted, and after a restore or rebuild from Alertmanager itself. A webhook cannot be asked, so it then gets `outages_restored` with the open ids, as it gets `restored` for alerts.
- **Not chosen:** Asking Alertmanager all the time. Two sites with one `sender` would keep resolving each other's outages.
- **Cost:** Outage webhooks get a new event, and an end with few fields. Each node has one more small file for each Alertmanager.
- **Test:** `tests/outages/test_delivery.py`: `test_a_forgotten_outage_is_ended_once_it_is_surely_gone`, and the three after it.
- **Script:** `outage-never-ends-at-receivers.py`. It demands an `outage_ended` for an id that no restored node has, so it was rerun with `outages_restored` counted as an end.
- **Then:** A second tester restored backups from an outage's first seconds. The list lacked it, and its start then came under a key that the webhook had seen. An outage from before the loss now gets new keys, and keeps them by the receipts. One that ended in the hour before is thus told again. `test_an_outage_from_before_a_restore_is_told_under_new_keys_however_long_it_lasts` shows it, as does `open-outage-is-ended-at-the-webhook.py`.
