# An opening before its warning made Alertmanager refuse every post

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After a gap, every post got 400, and the warning kept firing.
- **Cause:** The opening was dated to a filled-in window, so the warning ended before it began.
- **Fix:** Filled-in windows no longer date an opening. Also, no post starts after its end, and a webhook gets an
  alert's steps in their order whatever their times.
- **Test:** `tests/alerts/test_delivery.py::test_no_post_to_alertmanager_ends_before_it_starts`
- **Script:** `alert-after-gap-jams-alertmanager.py`
