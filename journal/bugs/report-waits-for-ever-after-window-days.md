# A report of an expired span waited for ever

- **Found by:** A model tester.
- **How it showed:** A disk came back with it, a peer copied it, and `status` showed a backlog that never went.
- **Cause:** Only the block could settle it, and that was deleted.
- **Fix:** A replica drops a span's reports and votes once every replica has answered that it has expired with the same
  serials.
- **Cost:** None.
- **Test:** `tests/archive/test_keeping.py::test_reports_and_votes_of_an_expired_span_are_dropped`.
- **Script:** `report-waits-for-ever-after-window-days.py`.
