# After a stall, a gateway withheld every undated message

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** None counted for as long as the connection lasted.
- **Cause:** Mosquitto dropped the answers to 16 probes, and the gateway sent no more until they came.
- **Fix:** An answer ends the wait for all earlier ones, and the connection ends once a later request shows that an overdue answer was dropped.
- **Test:** `tests/gateway/test_both_clients.py::test_a_gateway_whose_probes_are_dropped_counts_undated_messages_again`.
- **Script:** `stalls-make-a-gateway-withhold-undated-messages-for-ever.py`
