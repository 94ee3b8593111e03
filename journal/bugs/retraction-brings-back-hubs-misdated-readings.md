# A retraction brought back hubs' misdated readings

- **Found by:** A model tester.
- **How it showed:** Retracted windows were exact again within 30 s. After a step back, live windows were exact at the mean of old and new readings.
- **Cause:** Hubs took a retraction for an order to send everything in its windows again.
- **Fix:** As on a gateway, only what the present clock filed is sent again. The log notes the serial from which that holds, hides the earlier blocks at once, and then moves them to `uncounted.csv`. A step back hides the reopened windows even before the retraction. A hub takes no such block from a twin that has yet to obey. A clock's name on each block would be more exact, but merging mixes the blocks of both hubs.
- **Cost:** A hub that has rebooted since, or copied from a twin that has, also withholds rightly dated readings of those windows. Its twin may still send them.
- **Test:** `tests/hub/test_values.py`: the three tests on retractions and a step back.
- **Script:** `retraction-brings-back-hubs-misdated-readings.py`.
