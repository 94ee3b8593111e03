# Suspects stayed so for good, beside sound sensors that read the same

- **Found by:** A test of CO2 that came back to a floor of 400, gateway by gateway, in a town at 450. It had been moved to 420 when it failed, and is now back.
- **How it showed:** The last gateways in the hazard turned suspect as a small patch. They stayed so at 400, while those that had come down before them were sound.
- **Cause:** A suspect is freed only within 0.7 of the distance that makes one. Between the two, patches were formed of suspects alone, so a wide patch looked small.
- **Fix:** Such a suspect is believed if its patch is real air once the sound sensors that read alike are counted in.
- **What failed:** Asking for four sound neighbours that read alike. A row of gateways has too few where they meet.
- **Cost:** Patches are found a second time in a window that has such suspects.
- **Test:** `tests/screening/test_frozen.py::test_other_kinds_that_rest_after_a_hazard_leave_no_suspect`, at 450.
