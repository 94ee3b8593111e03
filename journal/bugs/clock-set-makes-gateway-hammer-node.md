# A gateway probed in a tight loop after its clock was set

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** One idle gateway made 4,791 requests in 7 s.
- **Cause:** The uplink counted an agreeing answer as a success, while the core ignored it until the next step had
  noticed the jump.
- **Fix:** A verdict follows the jump itself, and an answer about an ended clock counts as a failure, with its pause.
- **Test:** `tests/gateway/test_proof.py::test_a_verdict_that_finds_the_clock_set_makes_the_next_one_count`.
- **Script:** `clock-set-makes-gateway-hammer-node.py`
