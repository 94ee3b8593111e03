# An uneven link to the broker drops live messages that have no time

- **Found by:** A model, by reading 0.3.2. It was measured on the tests' model of a broker only.
- **How it showed:** With each packet delayed by up to 0.3 s, none was dropped. With up to 1 s, 1% of frequent messages
  were, and 13% of sparse ones. With up to 1.5 s, 14% and 45%. The gateway counts them as `undated`.
- **Cause:** A message's age is bounded by the last probe that found the broker's queue empty. That adds a round trip to
  the wait for the next such probe, and can pass the 3.5 s that are allowed.
- **Fix:** None. Allowing more would misdate the messages that really waited.
- **Attempts that failed:** Without the [allowance for a stalled broker](stalled-broker-makes-undated-messages-new.md),
  which is unsafe, 11% of the sparse ones were still dropped at 1 s. More frequent probes were not tried.
- **Test:** `tests/gateway/test_freshness.py::test_live_messages_are_known_as_such_on_a_link_whose_delay_is_uneven`, an
  expected failure.
- **Closed:** A message counts if all its possible times lie in one window, and any other is withheld and named. With delays of up to 1.25 s, 7 of 29 sparse messages are withheld, and none is dropped. See [A gateway guesses no time](../gateway-guesses-no-time.md), which also lists the tests that replace those above.
