# A restart just after a window began withheld its undated readings

- **Found by:** Two model testers, at 19c59665.
- **Regression of:** 93ad37cb, which widened the span from 1 s to about 1.5 s, and with long periods from 10 s to 10.5 s.
- **How it showed:** A gateway on a default Mosquitto took 10 undated readings a second, and was restarted 0.95 s into each of eight windows of 10 s. Six reports were withheld, and `status` was unhealthy. At ec1130d2 none was.
- **Cause:** A clean stop records the last proof that the queue was read. On a busy topic only marks give one, and they are sent once it is overdue. So it lay in the window before.
- **Fix:** A gateway whose last proof is from an earlier window seeks another before it stops, for up to 1 s. The same run then withheld nothing.
- **Still open:** A message that is on its way at the stop comes again as a duplicate, and is withheld. With restarts in bursts of 50 a second, that was five in eight, and six at ec1130d2. Without marks, a busy topic may give no proof within that second.
- **Test:** `tests/gateway/test_inputs.py::test_what_was_queued_counts_though_the_gateway_stopped_just_after_the_window_began`.
