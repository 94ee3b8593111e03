# Smoke that had passed a remote district delayed its alert

- **Found by:** A model tester, on a national network with no fault.
- **How it showed:** An exact average of 84 µg/m³ was `over`, and then `undecided` for three windows as the smoke left. The alert opened two windows after its deadline.
- **Cause:** A remote gateway's leap is believed, and its room is kept aside until a gateway is doubted. `with_remote` took "`Heard.odd` exceeds `Heard.remote`" for that doubt.
  But `odd` also holds the row's oddest sensor, and lone and overruling ones. Three sensors on the plume's skirt had strikes left, which moved the row by under 0.1 and called back 35.
- **Fix:** The publisher, which knows the doubts, lets `odd` exceed `remote` only in a row that has a `REWIRED` sensor, or that rests on estimates while one exists. No field is added, and the last release reads such a block rightly.
- **What was not kept:** Capping the room by the size of the present doubt needs no change to blocks. By reasoning, it still delays beside a very odd sensor, and opens a false alert if a fault shrinks.
- **Figures:** In 40 seeded towns with two puffs over one to three remote gateways, 12 of 334 windows that were over by 15% were not `over`. Now none is.
  `benchmarks.alerts.levels`, on seeds 1000 and 1001 and the heat of 1002, gave the same before and after: 24 missed and 15 false minutes in 13 runs. The interval score of
  the verdicts' 95% bounds was 11.761 both times, and none of 147,092 bounds moved. So that benchmark has no such case, and shows only that nothing else changed.
- **Cost:** A block that has `odd` now has `remote` too. The judge keeps two more columns.
- **Test:** `tests/alerts/test_updates.py::test_smoke_that_has_passed_a_remote_gateway_stays_over_although_a_sensor_there_is_odd`.
- **Script:** `passing-smoke-delays-the-alert.py`.
