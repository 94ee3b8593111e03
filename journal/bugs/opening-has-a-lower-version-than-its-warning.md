# After a retraction, an opening had a lower version than its warning

- **Found by:** A model tester.
- **How it showed:** All that a site had published was retracted under a warning. The webhook's `opened` then had an eighth of the warning's version, so a receiver that keeps the highest kept the warning.
- **Cause:** Versions count from the newest checkpoint, and were lifted by the retracted length. That is too little unless a checkpoint is left just before the retraction.
  Only the API marked such alerts `unconfirmed`, and only if none was left at all.
- **Fix:** They are lifted by as much as any retracted block gave. That mark is gone from level 3.
  Below it, nodes must give the versions that an earlier release would, so the mark stays, and messages have it too. Another tester found that it had been removed there as well.
- **Cost:** Each retraction adds about 6 billion to later versions, on windows of 10 s.
- **Test:** `tests/alerts/test_retracted.py::test_an_alerts_version_only_rises_whatever_a_retraction_has_left`. The next one is of level 2.
- **Scripts:** `opening-has-a-lower-version-than-its-warning.py`, `alert-version-falls-after-a-retraction.py`.
