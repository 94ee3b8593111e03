# A retraction sent corrections though no reading had changed

- **Found by:** A model tester. 4dece0a has it too.
- **How it showed:** After ended alerts were retracted, the same readings came again, and the webhook got six corrections.
- **Cause:** A window that is published again counts as filled in, so its verdict was taken as never told. The windows in which an alert was pending or clearing were then news.
- **Fix:** A node saves the retracted blocks' verdicts with their alerts, and reviews compare with those. The test also showed that an alert which the new readings
  take back got no correction, as its carried ending is a fork. That is fixed too.
- **Cost:** A builder that never held those blocks still sends such corrections. Their new verdict is right.
- **Test:** `tests/alerts/test_retracted.py::test_windows_that_are_published_again_are_corrected_only_if_they_differ`.
- **Script:** `retraction-sends-corrections-of-unchanged-readings.py`.
