# The mean across a change to `sample` was published as a sample

- **Found by:** A model tester.
- **How it showed:** A window whose only sample was 10 was an exact 80.
- **Cause:** The mean was dated by the list at its stamp, and filed under the list at its end.
- **Fix:** As for [a changed period](changed-period-counts-means-twice.md).
- **Cost:** After `mean_end`, samples at the end of the cut period cannot be told from its mean, and are only kept by
  name.
- **Test:** `tests/gateway/test_edits.py::test_a_mean_across_a_change_to_samples_is_no_sample`.
- **Script:** `mean-across-an-edit-becomes-a-sample.py`.
