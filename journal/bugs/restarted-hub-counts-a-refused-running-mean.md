# A restarted hub counted a running mean that its twin had refused

- **Found by:** A model tester.
- **How it showed:** A window that was exact at 80 became partial at 20 when the second hub returned.
- **Cause:** Whether a mean had ended was judged when the hub read it, and not when the broker got it. So was a stamp in the future.
- **Fix:** A reading that was too early at the last tick before it waits for the ticks after it, and is judged by those (`hub/early.py`). The tick before it alone would refuse final means after a stall. A message that waited for a setting or an edit is judged by its tick too. With an unproved clock, a post of a mean that may be running gets 503. If no hub was ticking, nothing shows when it came, and it counts.
- **Cost:** Through a broker that passes no ticks, each mean waits 2 s.
- **Test:** `tests/hub/test_values.py`: `test_a_running_mean_is_refused_by_the_hub_that_reads_it_late_too`, and the three after it.
- **Script:** `restarted-hub-counts-a-refused-running-mean.py`.
