# The scout wiped the gateway's session

- **Found by:** A model tester, at e6eaedb1.
- **Regression of:** 93ad37cb.
- **How it showed:** With Mosquitto's `use_username_as_clientid`, a stop of 10 s lost all that was queued. ec1130d2 lost nothing.
- **Cause:** The broker gave the scout the session's own name, and the scout asked for a clean session.
- **Fix:** The scout keeps its session, acknowledges nothing, and hears its echo on a topic of its own.
- **Still open:** On such a broker the scout takes messages in flight, which makes room for its mark. So an overflow goes unnamed there, as at ec1130d2.
- **Test:** `tests/gateway/test_queues.py::test_a_queue_is_kept_by_a_broker_that_names_its_clients_by_their_user`.
