# A step of 1.6 s made a gateway drop late readings for a minute

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A reading that was 40 s old was dropped as stamped too long ago.
- **Cause:** A clock that was still trusted after a jump was taken for the end of a leap, and all older stamps were
  refused.
- **Fix:** That rule is gone. Late stamps of a leap are withheld and placed like those of any wrong clock.
- **Test:** `tests/gateway/test_proof.py::test_late_readings_count_after_a_small_step`.
- **Script:** `small-clock-step-drops-late-readings.py`
