# A hazard in a missed window waits for the next long window

- **Found by:** The whole simulation, seed 401171 at 861092af, with windows of 60 s.
- **How it showed:** The nodes returned 10 s after a close, and filled in the missed window within 9 s. Its hazard had passed, and the correction came with the next window, 52 s after their return. The promise is 30 s.
- **Cause:** Records hang on the newest block, so that replicas agree on their order and ids. A filled-in block is behind it, and can carry none.
- **Fix:** **Open, and not attempted.** A correction between closes needs a new kind of block, or ids that are not agreed, which could tell it twice. A hazard that still lasts is not delayed.
- **Cost:** None.
- **Test:** `tests/alerts/test_corrections.py::test_a_hazard_in_a_missed_minute_is_told_within_30_s`, an expected failure.
