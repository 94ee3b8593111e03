# A LoRaWAN frame counted twice after a restart, or on a busy gateway

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** One frame was exact in two windows.
- **Cause:** Only the last 10,000 frames were remembered, and only in memory.
- **Fix:** Up to 150,000 are, on disk too. A frame that returns takes its first time and so counts as a copy. Dropping
  it instead would lose a frame that was remembered just before a crash took its readings.
- **Test:** `tests/gateway/test_intake.py::test_a_frame_is_known_again_after_a_power_cut`,
  `tests/gateway/test_payloads.py::test_a_frame_is_remembered_for_an_hour_however_many_others_come`.
- **Script:** `lorawan-repeat-counts-twice-after-restart.py`
