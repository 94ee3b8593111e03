# Lesser faults of the map

- **Found by:** A model tester, in Chromium, on 0.4.0.dev2.
- **How it showed:** On a phone the map began 1,800 px down, and a sheet covered the tapped spot. Labels mixed averages with no word. Tied
  repairs swapped nine times in two minutes. A threshold was "off the chart" within the axis, or missing. PM2.5 bounds went below zero, an
  error gave a Unix time, and undecided rules hid the estimated districts.
- **Cause:** Lists had no limit above the map, ties were exact, and the chart took its thresholds once, before the verdicts had come.
- **Fix:** Only the most pressing rule precedes a phone's map, and the page scrolls to the spot. Labels name their average. Gains within 5%
  go by id. The chart follows the verdicts.
- **Cost:** A repair can precede one that gains 5% more. The page starts a concentration's bound at zero, where the API may start it lower.
- **Test:** `tests/web/test_reassurance.py`, and `tests/outages/test_repairs.py::test_tied_gateways_keep_their_order_through_each_windows_noise`
- **Script:** None.
