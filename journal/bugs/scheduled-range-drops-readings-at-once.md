# A range scheduled for tomorrow rejected today's readings

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After `apply --in-seconds 86400` with a narrower range, today's windows stopped being exact.
- **Cause:** A gateway had one table of ranges, and took the newest.
- **Fix:** Nodes send a gateway the terms of every configuration, each with its first window, and a reading is checked
  against those of its own window.
- **Test:** `test_a_range_applies_from_its_window`
- **Script:** `scheduled-range-drops-readings-at-once.py`
