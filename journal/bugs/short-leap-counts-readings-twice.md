# The readings of a short leap counted twice

- **Found by:** A model tester, on the first fix of the gateways' clocks.
- **How it showed:** After a leap of 20 s, which the nodes waited out, each reading was exact in two windows.
- **Cause:** The gateway filed all of a leap's readings again, whether or not the nodes had retracted them.
- **Fix:** A delivered report is filed again only if a receipt names its window as retracted, or the window was already
  past when the leap began.
- **Test:**
  `tests/gateway/test_proof.py::test_a_reading_that_the_nodes_still_publish_under_a_leaps_date_is_not_sent_again`.
- **Script:** `short-leap-counts-readings-twice.py`
