# A restart after a failed disk lost a window's rest

- **Found by:** A model tester.
- **How it showed:** The rest got 202 with no notice, and the result stayed partial.
- **Cause:** The log was deleted once the nodes had a report that was only in memory, so nothing showed that the window had
  readings.
- **Fix:** Before such a copy goes, the gateway notes durably which windows had readings, and refuses further ones by name.
- **Cost:** None.
- **Test:** `tests/gateway/test_full_disk.py::test_the_rest_of_a_window_whose_report_never_reached_the_disk_is_refused`.
- **Script:** `restart-after-failed-disk-loses-rest-of-window.py`.
