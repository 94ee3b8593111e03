# After an upgrade, a departed district's past alerts went with its windows

- **Found by:** A model, on real nodes, while following up [a span that did not expire](recut-span-outlives-window-days.md). No release had it.
- **How it showed:** Under 0.4.0.dev1 a district left at a recut, and the span was archived. After the upgrade the span expired, and `/v1/alerts` then listed none of that district's alerts, and did not say so.
- **Cause:** Such a span is encoded again as it expires, unless its `records` have its last window. That release lists nearly every window there, for its outages, but without its state.
  The test imitated it by leaving the window out.
- **Fix:** The last window must have its state. The test now writes what that release wrote.
- **Cost:** Each ended cell's last span from before the upgrade is encoded once more.
- **Test:** `tests/archive/test_records.py::test_so_are_those_of_a_district_that_has_left_with_its_cell[an earlier one]`. On real nodes the alerts were the same afterwards, also after restarts and on an
  emptied node. A node's first read of them is refused, or names the district as `unavailable`, if its reader of the archive takes over 2.5 s to start.
