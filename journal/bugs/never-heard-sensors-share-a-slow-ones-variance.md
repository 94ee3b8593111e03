# Sensors that were never heard had no room for their offsets among slow ones

- **Found by:** A model tester, on a synthetic national network, on 0.4.0.dev2.
- **How it showed:** With 60 s windows and devices that send every 60 to 300 s, 95% bounds on temperature held 76%, and districts' 63%.
- **Cause:** A cluster's silent sensors were solved as one group, with the variance of their mean change. Most were only between two readings, so that was small.
- **Fix:** [Groups are split by the age of their past](../national-bounds.md#one-variance-for-unlike-pasts). A sensor that was never heard also reaches the quantiles of the heard ones' offsets, suspects included.
- **Why no test saw it:** Every generator's sensors had one pace, and hold-outs hide sensors for one length of time.
- **Test:** `tests/estimator/test_country.py`, and the campaign's generator `national`.
- **Script:** `country/national.py`
