# One blocked sensor in an outage ruled out the fire around it

- **Found by:** A model tester.
- **How it showed:** The one live device among 86 silent ones had a blocked inlet. In a fire there, the district's bounds held for 2 of 30 windows.
- **Cause:** The nearest live sensor had nearly all the weight in the test of a source.
- **Fix:** Where the second nearest is a source's width further off, a source also passes if it does so without the nearest.
- **Cost:** A lone survivor no longer narrows bounds. That costs 36% of the PM2.5 sensors' score in `varied-scattered`, and 25% of the districts'.
- **Test:** `test_bounds_hold_for_silent_devices_that_go_on_as_they_did[blocked-survivor]`.
