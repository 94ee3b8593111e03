# Undated messages that had waited were published as the present

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After a pause, a stall of 9 s, or a restart with one message in flight at a time, sensors that read
  20 were exact at 160 or more.
- **Cause:** The end of the broker's queue was guessed from the rate of messages, and only after a reconnect.
- **Fix:** Probes, which the broker answers in order with its messages, bound each message's age. HTTP had the same
  mistake after a pause, and now notices one. A marker published to the gateway's own topic would also hold for a broker
  that meters out its queue, but needs a right that network servers refuse by hanging up.
- **Test:** `tests/gateway/test_freshness.py::test_no_message_is_older_than_its_bound_and_live_ones_are_known_as_such`,
  `tests/gateway/test_inputs.py::test_what_waited_at_the_broker_counts_only_if_it_is_dated`,
  `tests/gateway/test_inputs.py::test_http_dates_no_message_by_the_end_of_a_pause`.
- **Script:** `paused-gateway-misdates-undated-messages.py`, `queued-undated-messages-published-as-new.py`
