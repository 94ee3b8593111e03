# A silent kind was judged `under` while its gateways reported another

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** The verdict was `under`, and then `clear`, with 10 of 12 windows unknown.
- **Cause:** Any window with no reading behind a live gateway was taken for the pause between slow readings.
- **Fix:** That idea is gone. Slow sensors stand in with their last readings until those are overdue, and any other
  window is missing.
- **Test:** `tests/alerts/test_fleets.py::test_the_windows_that_lack_a_kind_are_missing_though_its_gateways_report`
- **Script:** `missing-kind-is-judged-under.py`
