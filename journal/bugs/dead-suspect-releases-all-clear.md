# A suspect that died stopped holding its alert open

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** The alert cleared while the suspects were neither sound nor muted.
- **Cause:** Only a suspect with a reading in the window was believed.
- **Fix:** A block lists what a silent suspect last read, and an all-clear allows for that.
- **Test:** `tests/alerts/test_fleets.py::test_a_suspect_that_dies_still_holds_its_alert_open`
- **Script:** `dead-suspect-releases-all-clear.py`
