# After a broker had stalled, its backlog of undated messages was dated by arrival

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** The broker was paused for 9 s. Exact results were of QoS 0 readings that were 4 s older than their window.
- **Cause:** The gateway took an answered probe to show that all later messages were published after it had left. A broker
  that wakes may answer the probes before it reads its publishers' sockets.
- **Fix:** Each probe counts as having been as slow as the slowest before it, until one is answered that left half a second
  after that one came back.
- **Attempts that failed:** The first took any answer of over 2 s for a stall, and added that to the round trip. A model
  tester showed that a steadily slow link then lost every undated message.
- **Cost:** Live undated messages of that half second are dropped too.
- **Test:** `tests/gateway/test_freshness.py::test_what_a_stalled_broker_reads_after_the_probes_is_not_taken_for_new` and
  `test_a_steadily_slow_link_is_no_stall_even_after_one`.
- **Scripts:** `stalled-broker-makes-undated-messages-new.py`, `slow-link-to-broker-drops-every-undated-message.py`
