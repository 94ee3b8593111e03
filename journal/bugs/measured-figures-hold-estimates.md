# Measured figures include a gateway's estimates of lost readings

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** A sensor lost three of an hour's twelve readings while its neighbours saw a peak. Its measured hour was 36.07 µg/m³,
  and its readings averaged 31.72.
- **Cause:** A part-filled window's report has one mean, which includes what the gateway filled in. No node ever gets the mean of the
  readings alone.
- **Fix:** **Open, and not yet attempted.** It needs that second mean in gateways' reports, blocks, the archive's files and tallies, where
  it would replace `UNHEARD_TOTAL`. Counting only whole windows needs no new format, but with a tenth of ten readings lost only 35% of
  windows are whole, so no hour would be measured.
- **Cost:** None yet.
- **Test:** `tests/report/test_agreement.py::test_no_estimate_of_a_gateway_is_measured`, which is expected to fail
- **Script:** `measured-figures-hold-estimates.py`
