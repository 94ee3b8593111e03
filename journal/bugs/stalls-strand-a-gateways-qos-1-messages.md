# Stalls stranded a gateway's QoS 1 messages at the broker

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** 16 of 220 readings came only with the next connection, and nothing said so.
- **Cause:** Mosquitto dropped them from a full socket, and the gateway did not notice.
- **Fix:** A gap in packet ids, or an overdue answer, makes a new connection.
- **Cost:** Each gap costs a new connection.
- **Test:** `tests/gateway/test_both_clients.py::test_a_message_that_the_broker_drops_on_a_live_connection_counts`.
- **Script:** `stalls-strand-a-gateways-qos-1-messages.py`
