# A boot that lay wholly within a shared leap never sent its readings

- **Found by:** The model that wrote the fix in `reboot-in-a-leap-strands-readings.md`, as a limit of it, on 0.3.1.
- **How it showed:** The gateway booted after all clocks had leapt, and again after they were set right. The nodes
  retracted that boot's windows, and the true ones stayed estimated.
- **Cause:** No clock of the gateway's saw a jump, so it did not know by how much to move the readings.
- **Fix:** Receipts give the uptime of the node's machine, and the gateway notes under each proved clock when that machine
  seems to have booted. The difference between two such notes is the leap, exactly, however many leaps there were. It is
  used only for retracted windows, and only if the present time is one that the same machine kept before the leap.
- **Considered:** The step that the nodes record with a retraction. It is short by the length of a restart, and after two
  leaps it fits only the second.
- **Cost:** About 30 bytes in a receipt, and a file `uptimes`.
- **Still open:** If every node's machine reboots too, no clock anywhere has run from the leap to the right time. A leap
  that was a minute larger, with every machine off for a minute less before it and a minute more after it,
  then leaves the very same records. The reports are kept, with a notice.
- **Test:** `tests/gateway/test_proof.py::test_the_readings_of_a_boot_that_lay_wholly_within_a_shared_leap_get_their_true_time`,
  whose cases `reboots too` are expected failures, and
  `test_a_step_back_to_a_time_that_the_nodes_never_kept_moves_no_earlier_boots_reading`.
- **Closed:** As a stated limit. The reports are kept and named, and `vicinal release --shift` places them. See [A gateway guesses no time](../gateway-guesses-no-time.md), which also lists the tests that replace those above.
