# Bounds missed silent devices that read a share of what the others do

- **Found by:** A model tester.
- **How it showed:** A third of the devices had always read 0.7 of the rest. They fell silent, and smoke came. Bounds held for 34%.
- **Cause:** A sensor's own part was an offset on the root scale, and only live sensors showed how offsets stray.
- **Fix:** For a concentration, a bound and its district's reach what the sensor would read if its offset from the live sensors around were a gain.
- **Cost:** None until the level moves. The mean is still that of an offset.
- **Test:** `test_bounds_hold_for_silent_devices_that_go_on_as_they_did`, with `low-gain` and `high-gain`.
