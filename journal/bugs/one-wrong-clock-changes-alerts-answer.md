# One node's wrong clock changed its list of alerts

- **Found by:** Two model testers, on 0.3.0.
- **How it showed:** A node that was 5 minutes fast called every district stale. One that was 5 minutes slow gave
  `clear: true` with no verdict for 75 s.
- **Cause:** The alerts' routes and the map read the machine's clock.
- **Fix:** They go by the agreed time.
- **Test:** `tests/alerts/test_api.py::test_what_is_stale_or_recent_goes_by_the_agreed_time_and_not_the_nodes_clock`
- **Scripts:** `one-wrong-clock-changes-alerts-answer.py`, `slow-clock-gives-stale-all-clear.py`
