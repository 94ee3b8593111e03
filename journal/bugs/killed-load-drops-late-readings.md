# A load that was killed and run again dropped late readings in silence

- **Found by:** A model tester.
- **How it showed:** An hour that was older than `window_days` kept 750 of the recording's 840 readings, and the second run
  exited 0.
- **Cause:** A span was kept from expiring only while it lacked windows, and not while revisions were owed. The command
  named only first versions that were refused.
- **Fix:** A loaded block's id says whether the recording has late readings for it, and no span with such a block expires.
  Late readings that are refused all the same are named.
- **Cost:** A load that is never run again leaves those spans' windows in the archive.
- **Test:** `tests/archive/test_loads.py::test_a_span_keeps_its_windows_until_a_killed_load_has_brought_its_late_readings`,
  and its neighbours.
- **Script:** `killed-load-drops-late-readings.py`.
