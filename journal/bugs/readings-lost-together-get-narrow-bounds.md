# Readings that a gateway's sensors lost together got bounds that were too narrow

- **Found by:** A model tester, on 4dece0a.
- **How it showed:** With 5% of the minutes lost by all of a gateway's thermometers at once, 95% bounds held 84% to 89% of the time.
- **Cause:** The gateway calibrated its errors on gaps that siblings could fill, and used that factor on gaps that none could.
- **Fix:** It also hides the real shared gap in earlier windows, and keeps a second calibration from that, for Leq too. A sensor in such a gap gets the greater factor.
- **Cost:** An occasional further hold-out on a gateway that has such gaps. Other bounds are as before.
- **Test:** The story `interference` in `tests/estimator/test_stories.py`.
- **Script:** `readings-lost-together-get-narrow-bounds.py`
