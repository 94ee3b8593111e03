# Small slow fleets missed district coverage

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With 64 devices that sent every 30 s, districts held 86% through smoke.
- **Cause:** No two sensors were heard together, so the kernel's energies could not be measured.
- **Fix:** Such a network has a model of its own, `small_network.turns`, which came before the script was run again.
- **Test:** `tests/estimator/test_awkward_data.py::test_a_small_network_whose_sensors_take_turns_follows_smoke_closely`.
- **Script:** `small-slow-fleet-misses-districts.py`
