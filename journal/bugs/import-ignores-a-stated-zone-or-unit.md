# `import` ignored a zone or a unit that the file stated

- **Found by:** A model tester.
- **How it showed:** Times under `Date Time, GMT-05:00`, or beside a column `utc_offset`, were read as UTC. A row of units
  was ignored above the headings, or under `--where`. `temp.F` stayed in °F, and `sensor_f` was converted.
- **Cause:** Nothing read the time's heading or the rows next to the headings.
- **Fix:** An offset in the heading applies, and an option that disagrees is refused. A sign of local times needs
  `--timezone`, since such a column may only describe the station. A unit next to the heading applies.
- **Cost:** Such files' times are parsed twice.
- **Test:** `tests/recording/test_quantities.py::test_a_zone_or_unit_by_the_headings_is_honoured_or_refused`.
- **Script:** `import-ignores-a-stated-zone-or-unit.py`.
- **Then:** A second tester found three faults in the fix, which are mended. `temp_probe_f` was no longer converted, a title row passed for units, and R's `GMT.05.00` for UTC.
