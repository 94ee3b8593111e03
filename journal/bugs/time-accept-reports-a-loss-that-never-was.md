# After `time accept`, `status` reported a loss that never was

- **Found by:** A model tester. 0.4.0.dev1 has it too.
- **How it showed:** All clocks jumped ahead by more than the nodes had run. Once that was accepted, `status` said that a majority had started on empty or older disks.
- **Cause:** A replica dates its boot by the lowest offset of the site's time that it has seen, but first looked after the step. Its own acknowledgements then seemed older than its boot.
- **Fix:** It looks whenever the node checks for a loss, which is from its start on.
- **Cost:** If all nodes boot on old disks with clocks that are behind too, a gateway's later acknowledgement no longer shows the loss after the step.
- **Test:** `tests/replication/test_recovery.py::test_a_step_forward_does_not_put_a_boot_after_its_own_acknowledgements`.
- **Script:** `time-accept-reports-a-loss-that-never-was.py`.
