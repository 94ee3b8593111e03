# A sound that swelled at all sensors together biased a district's Leq high

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** With a fifth of the readings lost, 95% bounds held 77% of the time. 0.2.0 held 98%.
- **Cause:** The fix for a low bias filled each gap with the energies around it, which on a slope are mostly those of
  louder seconds.
- **Fix:** The course that a gateway's sensors share is taken out first, and a gap's energy stays within 1.5 deviations
  of its expected level.
- **Tried first:** Taking out the course alone left gateways of two sensors at 78%. A limit of 0.75 deviations brought
  back most of the low bias.
- **Test:**
  `tests/publisher/test_missed_readings.py::test_a_sound_that_all_sensors_share_does_not_bias_their_districts_leq`.
- **Script:** `shared-loud-spells-bias-district-leq.py`
