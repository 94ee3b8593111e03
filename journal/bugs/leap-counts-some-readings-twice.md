# A reading that the nodes published under a leap's date could count twice

- **Found by:** A model, on 0.3.0, in random stories of a leap that all clocks share.
- **How it showed:** A reading was exact under the leap's date and again in its true window. It took a leap that lasted
  longer than its size and an outage within it, or a leap back into windows in which the sensor had been silent.
- **Cause:** The gateway judged whole reports. A later, undelivered report of a window also holds what an earlier one had
  delivered. And the nodes do publish a report of a past window, where it is fuller than what they have.
- **Fix:** A sensor's readings are not moved if a delivered report that still stands has them.
- **What is left:** They stay misdated, as an exact result never changes.
- **Test:** `tests/gateway/test_exactly_once.py::test_over_a_leap_that_the_nodes_share_no_reading_counts_twice`.
- **Closed:** The gateway's guesses about shared leaps are deleted. It moves only what the operator has retracted. See [A gateway guesses no time](../gateway-guesses-no-time.md), which also lists the tests that replace those above.
