# The readings of a leap of all clocks were lost

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After a leap of a day for 24 s, none of those ten windows became exact.
- **Cause:** The nodes retracted the leap's windows and the gateway dropped its reports. It had kept no readings of
  complete windows.
- **Fix:** A clock that jumps away from a proved one is on trial for six hours, and its readings are kept. If it jumps
  back and a node agrees, they are filed again under their true time.
- **What is left:** For reboots, see [reboot-in-a-leap-strands-readings.md](reboot-in-a-leap-strands-readings.md).
- **Test:** `tests/gateway/test_proof.py::test_the_readings_of_a_leap_that_the_nodes_shared_get_their_true_time`.
- **Script:** `leap-loses-acknowledged-readings.py`
