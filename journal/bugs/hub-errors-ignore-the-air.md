# A hub's bound for a part-filled sensor had one width in any air

- **Found by:** A model tester.
- **How it showed:** In smoke of 250 µg/m³, bounds of devices that lost one of two messages held for 56%. And devices that were slower than the period left a district at 70 µg/m³ `undecided` for ever.
- **Cause:** With one reading a hub has no spread, and gave its kind's fixed prior, with any two errors correlated by half.
- **Fix:** With up to three readings, the nodes set the error by the sensor's own past steps, as a share of the level for a concentration. Twins still send the same bytes.
- **Cost:** The screen's memory has 27 more bytes a sensor, with the waits between arrivals.
- **Test:** `test_bounds_hold_for_devices_on_hubs_that_lose_messages` and `test_devices_that_are_slower_than_the_period_decide_a_rule`.
