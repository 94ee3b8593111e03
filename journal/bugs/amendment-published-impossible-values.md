# An amendment published impossible values as exact

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** A `replace` with -9999 made its district -760 µg/m³, which the page called Good.
- **Cause:** Amendments were not held to their kind's range.
- **Fix:** An amended mean outside the range is unknown, also to the correction, and bounds are cut off at the range. That covers entries that are already in a log.
- **Test:** `tests/validated/test_amending.py`
