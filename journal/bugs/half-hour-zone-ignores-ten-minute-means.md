# Ten-minute means were left out of every period in a half-hour zone

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** In Adelaide no hour was exact and the capture was 0%, with all the means in.
- **Cause:** A mean that does not divide 15 minutes counted only in periods of whole UTC hours.
- **Fix:** A tally's sums already give the length of its means, so long as parts with different lengths stay apart. They now do, and a
  period takes the means that it does not cut. A further stored column was considered, and would have needed a new file format.
- **Cost:** In history it applies to periods with a block of level 3, since earlier versions must keep their values. Measured figures have
  no version, and are right at any level.
- **Test:** `tests/report/test_agreement.py::test_a_half_hour_zone_has_the_means_that_its_hours_hold`
- **Script:** `half-hour-zone-ignores-ten-minute-means.py`
