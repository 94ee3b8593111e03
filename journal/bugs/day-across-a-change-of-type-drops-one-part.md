# A day across a change between samples and means dropped one part

- **Found by:** A model tester.
- **How it showed:** Its 24 exact hours averaged 133, and the day was a partial 10.06.
- **Cause:** A period went by either its means or its windows, whichever had more readings.
- **Fix:** At level 3 each sort's part is worked out alone, and they are then added.
- **Cost:** None.
- **Test:** `tests/partners/test_hours.py::test_a_period_across_a_change_from_samples_to_means_has_both`.
- **Script:** `day-across-a-change-of-type-drops-one-part.py`.
