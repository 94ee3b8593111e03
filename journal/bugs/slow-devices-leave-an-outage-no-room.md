# Among slow devices, a small outage had no room for a fire

- **Found by:** A model tester.
- **How it showed:** Among 2,000 slow devices, 12 died around a watched place. At 310 µg/m³ it was `under`, with an all-clear.
- **Cause:** 6% of all the window's estimates were allowed to miss, and devices between two readings counted.
- **Fix:** The overdue sensors get a second search, with their own share of misses. A watched place whose three nearest sensors are overdue has the whole room in its verdict, whatever else is silent.
- **Cost:** Watched places in a large outage are `undecided`. The share is counted for a cell, not for each hole: see [the decision](../fleets.md).
- **Test:** `test_a_small_outage_among_slow_devices_has_room_for_a_fire` and `test_a_place_in_a_small_hole_is_undecided_beside_a_large_outage`.
