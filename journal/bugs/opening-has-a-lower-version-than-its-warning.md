# After a retraction, an opening had a lower version than its warning

- **Found by:** A model tester.
- **How it showed:** All that a site had published was retracted under a warning. The webhook's `opened` then had an eighth of the warning's version, so a receiver that keeps the highest kept the warning.
- **Cause:** Versions count from the newest checkpoint, and were lifted by the retracted length. That is too little unless a checkpoint is left just before the retraction.
  Only the API marked such alerts `unconfirmed`, and only if none was left at all.
- **Fix:** They are lifted by as much as any retracted block gave. That mark is gone.
- **Cost:** Each retraction adds about 6 billion to later versions, on windows of 10 s.
- **Test:** `tests/alerts/test_retracted.py::test_an_alerts_version_only_rises_whatever_a_retraction_has_left`. It replaces one that excused a lower version by the mark.
- **Script:** `opening-has-a-lower-version-than-its-warning.py`.
