# Through a 0.3.3 gateway, a mean was an exact sample

- **Found by:** A model tester.
- **How it showed:** A sensor became `mean_end` of 600 s. Its mean made the next window, and its district, exact.
- **Cause:** That gateway keeps its last list, whose digest is the same.
- **Fix:** At level 3, a sensor that is listed with a mean of several windows is silent in a report that gives it as a
  sample, and `status` names it. A mean of one window or less looks the same in either report, so it still needs the
  gateway's upgrade, which `status` asks for.
- **Cost:** Those readings do not count.
- **Test:** `tests/node/test_remap.py::test_a_long_mean_that_is_taken_for_a_sample_or_overlaps_others_is_left_out_and_named`.
- **Script:** `old-gateway-publishes-means-as-samples.py`.
