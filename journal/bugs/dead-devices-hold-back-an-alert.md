# Devices that had never moved held back an alert

- **Found by:** A model tester, before the fault was released.
- **How it showed:** Four in ten devices had read 0 from the start. Smoke of 150 µg/m³ on the others only warned. 0.4.0.dev3 opened all four alerts.
- **Cause:** Both of two interleaved levels were doubted, even if one had stopped changing. A stall did not cover it, since that takes sensors that once moved.
- **Fix:** If only one level has stopped changing, only that level is doubted.
- **Cost:** One maker's broken devices can open an alert, as in 0.4.0.dev3, if their readings change while most sound ones repeat a value.
- **Test:** `test_devices_that_have_never_moved_hold_back_no_alert`.
