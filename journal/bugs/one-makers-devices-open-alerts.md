# One maker's broken devices opened alerts in every district

- **Found by:** A model tester.
- **How it showed:** Three in ten devices, scattered, sent 999.9, and all four districts opened alerts. When 45% fell to a tenth, an alert cleared in smoke.
- **Cause:** So many faults vouch for each other, and link up into patches that count as wide.
- **Fix:** `screening/split.py` finds two tight levels that are interleaved, and doubts both. A verdict's bound then reaches each.
- **Cost:** While over a third of an area's devices are far off, real smoke there may get only a warning, until they are muted.
- **Test:** `test_one_makers_broken_devices_open_no_alert` and `test_one_makers_devices_that_fall_clear_no_alert`.
