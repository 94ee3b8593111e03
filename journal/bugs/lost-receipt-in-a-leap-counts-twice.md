# A leap's report whose receipt was lost counted twice

- **Found by:** A model, on 0.3.1, as a limit of its fix for leaps.
- **How it showed:** All clocks leapt by too little to be retracted, or backwards. The nodes stored a report, and the
  clocks were set before its receipt came. Its readings were exact under the leap's date and again in their true window.
  An order to resend, just before the clocks were set, did the same.
- **Cause:** The gateway took a report without a receipt for one that the nodes lack, and filed it again.
- **Fix:** While its clock may have leapt, the gateway notes in the spool that a report is leaving. If the clock comes
  back, such a report counts as delivered, so it is filed again only if the nodes retract its window.
- **Attempts that failed:** The first also counted reports that a node had turned away. A model tester showed that a leap
  without a majority then lost its backlog, with `leap-without-a-majority-loses-the-backlog.py`. Receipts now say
  if a node wrote nothing.
- **Considered:** Sending it again under the leap's date. It could arrive just after a retraction, and stand.
- **Cost:** If the nodes never stored it and retract nothing, its true window stays estimated. That needs an outage at the
  leap's end in which connections stay open, or in which the gateway restarts.
- **Test:** `tests/gateway/test_proof.py::test_a_leaps_report_that_the_nodes_may_have_stored_counts_once`,
  `test_a_leaps_report_that_every_node_turned_away_gets_its_true_time`, and
  `tests/gateway/test_service.py::test_a_report_whose_receipt_is_late_as_a_leap_ends_is_not_filed_again`.
- **Closed:** No report is presumed stored any more. One with no receipt is sent again, or withheld if its clock is contradicted. See [A gateway guesses no time](../gateway-guesses-no-time.md), which also lists the tests that replace those above.
