# A repeated `cleared` message had another `latest` under one version

- **Found by:** A model tester, after [the fix for open alerts](latest-changes-under-one-version.md).
- **How it showed:** A second node sent an all-clear again, with the same key and version, and another mean in `latest` and `detail`. So did a warning
  that was sent again after its opening.
- **Cause:** Every message was worded with the newest verdict, but only an open alert's newest step has a version that rises with that.
- **Fix:** Any other step is worded with what was known at its own time, as `/v1/alerts` already did for past alerts. An all-clear is still sent only while it is true.
- **Cost:** Those messages have `latest: null`.
- **Test:** `tests/alerts/test_returns.py::test_a_message_that_is_sent_again_has_the_same_record_under_the_same_version`.
