# A hazard in a missed window waits for the next long window

- **Found by:** The whole simulation, seed 401171 at 861092af, with windows of 60 s.
- **How it showed:** The nodes returned 10 s after a close, and filled in the missed window within 9 s. Its hazard had passed, and the correction came with the next window, 52 s after their return. The promise is 30 s.
- **Cause:** Records hang on the newest block, so that replicas agree on their order and ids. A filled-in block is behind it, and can carry none.
- **Fix:** At level 4, [the block that closes the gap carries it](../early-corrections.md). That seed has its outage at level 2, where it is still late.
- **Cost:** That block's builder reads the gap again, if it has a hazard.
- **Test:** `tests/alerts/test_early.py`.
