# A search for an address did not give the air

- **Found by:** A model tester, in Chromium, on 0.4.0.dev2.
- **How it showed:** It opened the noise sensor there. "12 Main St." found nothing, and 110 to 119 pushed a second 11 off a list that ended unannounced.
- **Cause:** Words were split at spaces, the first twelve matches were taken, and a match had no kind.
- **Fix:** Punctuation is forgiven, whole words rank first, and a sensor of another kind leads to its spot.
- **Cost:** Up to 20,000 matches are compared. "Street" still does not find a label that has "St".
- **Test:** `tests/web/test_search.py`
- **Script:** None.
