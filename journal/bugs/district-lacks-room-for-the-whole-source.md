# A district's bound had room for only part of the stated source

- **Found by:** The developers, who are models, as an expected failure.
- **How it showed:** With the stated source in a hole of 16 to 40 gateways, a district's truth lay up to 2.3 times as far above its mean as its bound reached. At 0.95 it was 1.1 times,
  so a district could be called under while it was over. The run as a whole kept its coverage.
- **Cause:** A district had room for 0.7 of the source, and less with more districts dark or at a low confidence, since it is a small part of a run. That room was in quadrature with its usual error, which left next to none for the error.
- **Fix:** A district's upper end reaches the whole source, plus its usual error. These trials put the source anywhere in a hole of 4 to 40 gateways, in towns of PM2.5, temperature or noise.

  | Room | Towns | With a district over its bound at 0.5 | 0.8 | 0.95 |
  |---|---|---|---|---|
  | As before | 120 | 12 | 7 | 3 |
  | The whole source, in quadrature | 600 | 13 | 7 | 2 |
  | Plus the model's own error | 600 | 10 | 4 | 2 |
  | **Plus the usual error, with its slack** | 600 | 5 | 1 | 0 |

- **Cost:** Districts' 95% bounds in an outage are 1.2 to 1.6 times as wide, all of it above the mean. So an all-clear may wait longer, and no alert does. Sensors' bounds and likely ranges are the same.
- **Test:** `test_a_districts_own_bound_holds_the_whole_stated_source` in `tests/estimator/test_room.py`. Five district widths in `test_widths_with_the_room_do_not_run_away` were raised to match.
