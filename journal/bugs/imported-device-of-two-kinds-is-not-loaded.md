# An imported device of two kinds was not loaded

- **Found by:** A model tester.
- **How it showed:** `load` left it out, said so only after filling the windows, and could not add it later.
- **Cause:** `import` named such sensors `ID-KIND`, and a site goes by id and kind.
- **Fix:** `import` keeps the id. `load` commits nothing if the site does not know one of the recording's sensors,
  unless it is given `--leave-out`.
- **Cost:** Replays of new imports have other ids for such devices.
- **Test:** `tests/replay/test_ways_in.py::test_sensors_that_the_site_never_had_are_found_before_anything_is_loaded`.
- **Script:** `imported-device-of-two-kinds-is-not-loaded.py`.
