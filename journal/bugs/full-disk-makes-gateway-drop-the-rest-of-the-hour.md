# After a full disk, a gateway dropped the rest of the hour

- **Found by:** A model tester.
- **How it showed:** After 15 s of a full disk, live readings were acknowledged and refused for up to 360 windows.
- **Cause:** The present spool file was deleted for room, and its trace could not be written. An empty trace stood for every
  sensor in all its windows.
- **Fix:** A trace covers no window after the newest that its file held.
- **Cost:** None.
- **Test:** `tests/gateway/test_full_disk.py::test_a_trace_that_could_not_be_written_refuses_no_later_window`.
- **Script:** `full-disk-makes-gateway-drop-the-rest-of-the-hour.py`.
