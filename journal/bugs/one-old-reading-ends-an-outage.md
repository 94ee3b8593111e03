# One old reading ended an outage for 75 minutes

- **Found by:** A model tester.
- **How it showed:** A sensor that had been dead all along delivered a reading of an hour before. The promise is 15 minutes.
- **Cause:** 24038b5e gave every sensor that was heard once 75 minutes, for the sake of new sites of hourly sensors.
- **Fix:** That holds only while the gateway knows no sensor's pace, and counts from the reading's stamp.
- **Cost:** None.
- **Test:** `tests/gateway/test_arrivals.py`.
- **Script:** `one-old-reading-ends-an-outage.py`.
