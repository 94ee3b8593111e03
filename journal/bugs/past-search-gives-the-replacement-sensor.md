# A search in the past found a sensor that did not yet exist

- **Found by:** A model tester, at 1a80009a.
- **How it showed:** A pole's label gave its new device, and not the one of that time.
- **Cause:** Any match in today's labels ended the search.
- **Fix:** Only those count that the shown list has.
- **Cost:** None.
- **Test:** The last in `tests/outages/test_labels.py`.
- **Script:** `past-search-gives-the-replacement-sensor.py`.
