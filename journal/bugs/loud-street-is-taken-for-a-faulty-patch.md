# A loud street was taken for a faulty patch

- **Found by:** `vicinal chaos --gateways 800 --seed 14001`, at dca63f0.
- **How it showed:** Noise 0.74 dB over its threshold got a warning, and no correction to `over`.
- **Cause:** Screening took 14 microphones on parts of four gateways for a faulty patch.
- **Fix:** A loud street is believed unless it follows the gateways' wiring (0c14323e).
- **Test:** `tests/screening/test_patches.py::test_a_loud_street_is_believed_unless_it_follows_the_gateways_wiring`.
- **Afterwards:** A rerun at 71d74051, on five shared cores, failed another check once in 52 faults. An alert for a missed window was due
  at the webhook in 54.3 s, and came after 55.2 s. That was [another bug](alert-in-missed-window-is-late.md).
