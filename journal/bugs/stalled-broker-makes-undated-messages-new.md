# After a broker had stalled, its backlog of undated messages was dated by arrival

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** The broker was paused for 9 s. Exact results were of QoS 0 readings that were 4 s older than their window.
- **Cause:** The gateway took an answered probe to show that all later messages were published after it had left. A broker
  that wakes may answer the probes before it reads its publishers' sockets.
- **Fix:** After an answer that took over 2 s, the stall's length is added to each message's age, until a probe is answered
  that left half a second later.
- **Cost:** Live undated messages of that half second are dropped too.
- **Test:** `tests/gateway/test_freshness.py::test_what_a_stalled_broker_reads_after_the_probes_is_not_taken_for_new`.
- **Script:** `stalled-broker-makes-undated-messages-new.py`
