# A correction could take 70 s while other late data trickled in

- **Found by:** A model, comparing the manual of 0.3.0 with that of 0.2.0, which promised 30 s.
- **How it showed:** With one late sensor in every window, a spell's correction came up to two windows later than without.
- **Cause:** The settled beginning of a run was split off only every 30 s.
- **Fix:** It is split off in every window.
- **Test:**
  `tests/alerts/test_corrections.py::test_a_correction_comes_half_a_minute_after_its_spells_data_whatever_still_trickles_in`
