# A hub's restart ended the outage of a small district

- **Found by:** A model tester.
- **How it showed:** A village's four devices were dead. A hub restarted, and receivers were told that the outage was over.
- **Cause:** A hub that has just started reports every group, and nodes took the empty report for a return.
- **Fix:** A group that is in an outage stays so until one of its devices is in touch.
- **Test:** `test_empty_reports_do_not_end_the_outage_of_a_small_district`.
