# A gateway that began or ended a shared leap after the nodes lost readings

- **Found by:** A model tester, on 0.3.1 and unreleased 0.3.2.
- **How it showed:** Set right 25 s after the nodes, it never sent the leap's readings. Leaping 20 s after them, it never
  sent those of the 20 s in which it alone was right. Neither showed as withheld.
- **Cause:** The nodes' return looked like a drift of unknown size, across which no error was reckoned. And readings that
  had been moved into the leap's time lost their times of arrival, and lay before that clock began.
- **Fix:** A leap from which the clock has come back has the size of its jump, whatever came between. Moved readings keep
  their times of arrival, and move back if no right clock can have stamped them. Prompt readings of a clock that turns out
  to have been right are sent as they are. The right clock takes up no report of the leap that holds a moved reading,
  which had made the window of the return exact and wrong.
- **What is left:** Stamps that two clocks may have made wait for `vicinal release`, as the manual says.
- **Test:** `tests/gateway/test_proof.py::test_a_gateway_that_leaps_or_returns_after_the_nodes_loses_nothing` and
  `test_the_window_of_the_return_takes_up_no_reading_that_was_moved_into_the_leap`.
- **Scripts:** `gateway-corrected-last-strands-the-whole-leap.py`, `gateway-that-leaps-last-loses-its-right-readings.py`,
  `gateway-that-leaps-much-later-is-exact-under-wrong-time.py`, `late-leaper-is-exact-under-wrong-time-at-the-return.py`
