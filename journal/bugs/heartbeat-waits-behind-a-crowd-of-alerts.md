# A webhook's heartbeat waited behind a crowd of alerts

- **Found by:** A model tester, with 6,400 alerts on three real nodes. ec1130d2 has the same order.
- **How it showed:** With a heartbeat due every 20 s, two were 33 s apart.
- **Cause:** Messages that raise a hazard went first, and the rest by their time, so the heartbeat came last.
- **Fix:** It takes the first free connection. In one such run the longest gap was then 23 s.
- **Test:** `tests/alerts/test_crowds.py::test_a_slow_webhooks_heartbeat_does_not_wait_behind_a_crowd_of_alerts`.
