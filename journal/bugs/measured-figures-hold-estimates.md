# Measured figures included a gateway's estimates of lost readings

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** A sensor lost three of an hour's twelve readings while its neighbours saw a peak. Its measured hour was 36.07 µg/m³,
  and its readings averaged 31.72.
- **Cause:** A part-filled window's mean includes what the gateway filled in, and nodes had no other.
- **Fix:** From level 3, reports and blocks have the mean of the readings alone, as `Parts`. Tallies and tables of hours now go by that, and
  `load` makes such reports too. Counting only whole windows would have needed no new format, but with a tenth of ten readings lost only 35%
  of windows are whole, so no hour would be measured.
- **Cost:** Making a span's tallies unpacks its blocks' parts, which was not timed. Windows from before level 3, or from earlier gateways,
  never had that mean, and stay as they were.
- **Test:** `tests/report/test_agreement.py::test_no_estimate_of_a_gateway_is_measured`
- **Script:** `measured-figures-hold-estimates.py`
