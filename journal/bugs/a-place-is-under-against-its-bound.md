# A place was `under` while its own bound was over the threshold

- **Found by:** A model, reading the journal.
- **How it showed:** In networks of 19 to about 85 sensors, a place's 95% bound had room for a hot spot, and its verdict had none.
- **Cause:** Verdicts were lenient at every confidence for which there were enough sensors.
- **Fix:** A verdict has all the room for hot spots that the 95% bound has. Only the all-clear's 0.99 stays lenient.
- **Cost:** In such networks a place is `undecided` in clean air, as it was in 0.4.0.dev2. Its alerts end as before.
- **Test:** `test_no_place_is_under_against_its_own_bound`.
