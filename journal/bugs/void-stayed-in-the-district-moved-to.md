# A voided sensor stayed in the district that it had moved to

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** A sensor moved at four minutes past the hour and was voided. Its new district stayed at 34.3, exact, for 23.
- **Cause:** Only the district of the hour's first list was made again.
- **Fix:** Every district that had the sensor as a member is made again. Unless it is void, such a sensor counts as unknown for its share of the hour, since its mean does not tell what it read in each part.
- **Cost:** A small district's hour with both a move and another member's amendment may be unknown.
- **Test:** `tests/validated/test_amending.py`
