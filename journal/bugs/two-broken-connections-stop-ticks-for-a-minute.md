# Two broken connections stopped a hub's ticks for a minute

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** None of 60 undated messages counted after a link had flapped.
- **Cause:** Two connections that ended before the ticks' subscription was answered were taken, for good, for a broker that forbids ticks.
- **Fix:** One request is on its way at a time, an answer clears its count, and the wait for the next try begins at 1 s. Ticks no longer depend on that connection.
- **Test:** `tests/hub/test_broker.py::test_a_link_that_flaps_at_a_request_is_not_taken_for_a_broker_that_forbids_it`.
- **Script:** `two-broken-connections-stop-ticks-for-a-minute.py`
