# Readings that came before a gateway heard of a wider range were lost

- **Found by:** A model tester.
- **How it showed:** Four acknowledged readings of 500 stayed unknown after the range had been widened to 1000.
- **Cause:** A refused value was thrown away.
- **Fix:** Whatever the terms refuse is held, as unknown sensors' messages are, until the nodes have confirmed the terms
  of its time. New terms try it again. That covers `lateness_days` and means' edges too. A narrower range is applied to
  undelivered reports.
- **Cost:** Up to 8 MiB more of memory and of disk, while the nodes are unheard. An overflow is named if an edit then
  comes.
- **Test:** `tests/gateway/test_edits.py::test_a_gateway_that_hears_of_an_edit_late_reports_what_one_that_knew_it_does`.
- **Script:** `unheard-range-edit-loses-queued-readings.py`.
