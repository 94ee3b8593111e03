# Bounds missed silent devices that are noisier than the rest

- **Found by:** A model tester.
- **How it showed:** A third of the devices varied by 15%, and the others by 2%. When the noisy ones fell silent, bounds held for 86%.
- **Cause:** The kernel and the hold-outs came to describe the quiet live devices, and nothing kept a bound above its own sensor's scatter.
- **Fix:** `intervals/makers.py` keeps each sensor's scatter about its neighbours, in the snapshot too, as the least reach of its bound.
- **Cost:** With the room for a gain, 0.4% of the sensors' interval score and 0.2% of the districts'.
- **Test:** `test_bounds_hold_for_silent_devices_that_go_on_as_they_did`, and `test_a_restarted_node_still_knows_which_silent_devices_are_noisy`.
