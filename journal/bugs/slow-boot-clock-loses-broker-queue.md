# A gateway that booted behind dropped the broker's queue

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It booted with the time of the power cut. All ten windows of the outage were dropped as stamped in
  the future, or stayed withheld if a node had answered first.
- **Cause:** Stamps were judged by a clock that was not yet proved. A stamp that only a right clock can have made was
  placed only if it had come within a minute.
- **Fix:** An unproved clock sets aside what it would drop, and that is placed or dropped after the proof. A stamp that
  the wrong clock had not yet shown is placed whatever its delay.
- **Test:** `tests/gateway/test_proof.py::test_a_wrong_boot_clock_drops_nothing_of_the_brokers_queue`.
- **Script:** `slow-boot-clock-loses-broker-queue.py`
