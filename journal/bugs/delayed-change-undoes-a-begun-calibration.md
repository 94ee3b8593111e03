# A waiting change undoes a calibration that begins meanwhile

- **Found by:** A model tester, on 0.3.0. Release 0.2.0 does not have it.
- **How it showed:** A dated calibration began while a later `apply --in-seconds` was waiting. Exact values lost it when
  that change took effect.
- **Cause:** `_with_earlier` kept the corrections that had begun when the command ran, and not when the change applied.
- **Fix:** `apply` works the change out as of the window before its first one.
- **Test:** `test_a_correction_that_begins_while_a_change_waits_goes_on`
- **Script:** `delayed-change-undoes-a-begun-calibration.py`
