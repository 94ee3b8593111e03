# After one stall, a hub never ticked again

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** After a stall of 8 s, and a later stop of its twin that `/safe-to-stop` allowed, none of 10,000 undated messages counted.
- **Cause:** A hub published no tick while 8 were unconfirmed, and Mosquitto had dropped all 8 confirmations. Its twin's ticks made it look fit.
- **Fix:** A tick that has no confirmation in 5 s goes again on a new connection. A hub is no cover while its own ticks do not come back. See [the link to the broker](../broker-link.md).
- **Test:** `tests/hub/test_broker.py::test_a_hub_gets_over_any_answer_that_its_broker_drops`.
- **Script:** `hub-never-ticks-again-after-a-stall.py`
