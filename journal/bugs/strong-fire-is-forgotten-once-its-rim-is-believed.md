# Room for a strong fire vanished once its rim was believed again

- **Found by:** The scoreboard's first run, on ec1130d2 too.
- **How it showed:** In the story `blaze` with seed 14020087, live sensors read 1,800 µg/m³ of PM10, and 95% bounds held 90%.
- **Cause:** The rim's sensors turned suspect, which dropped their past. Once they were believed again, their lowest remembered reading was the smoke's, so they seemed not to have risen.
- **Fix:** A sensor that has lost its past from before the outage goes by the other sensors' level, as it does while it is suspect.
- **Test:** That seed, in `tests/estimator/test_stories.py`.
