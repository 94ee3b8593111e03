# A sensor that was dead from the start, and unlike the rest, always missed

- **Found by:** A model tester, on 4dece0a, as a lead.
- **How it showed:** One of 48 sensors read 45% under the others and was never heard. None of its 50 bounds held.
- **Cause:** The spread of the heard sensors vouched for it. But its error is the same in every window, so one miss spoils a run that has few other estimates.
- **Fix:** While three such sensors could spoil the run, `intervals.strangers` has their bounds reach as far as a sound sensor may read, at every confidence.
  A fresh story (6100006) then held 94% at 0.99, so that room now comes on top of the estimate's usual error.
- **Cost:** Width, at those sensors and their districts, until they are heard.
- **Test:** The story `stranger` in `tests/estimator/test_stories.py`.
