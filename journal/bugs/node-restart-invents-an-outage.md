# A node's downtime invented an outage

- **Found by:** A model tester.
- **How it showed:** In one of eight runs, a gateway that was never silent had an outage while its only node was down.
- **Cause:** By reading: missed windows that were filled in before the first live one passed for live, and lacked the
  gateway's backlog.
- **Fix:** The node tells its worker which windows are missed. The live case is too rare to confirm this by.
- **Cost:** None.
- **Test:** `tests/node/test_publishers.py::test_a_missed_window_begins_no_silence_even_if_it_is_the_newest`.
