# Nodes without the C extension gave points other bounds

- **Found by:** A model tester.
- **How it showed:** With two devices on each pole, and one of each silent, 99 of 200 points differed between two nodes.
- **Cause:** SciPy's tree and the compiled one put equally near sensors in different orders, and the first has a part of its own.
- **Fix:** Both trees search points that are nudged by their numbers, by billionths of a spacing.
- **Test:** `test_devices_on_one_pole_have_one_order_with_and_without_the_extension`.
