# `import` ignored some rows of units

- **Found by:** A model tester, at 1a80009a. dbbfdd82 caused part of it.
- **How it showed:** 0.05 ppm was 0.05 µg/m³ if the row was a cell short. `F`, AQI and dB(C) were passed over. A row below the headings was refused, as having no time.
- **Cause:** A row's length told it from a title, and only known units of two letters counted.
- **Fix:** A row with no figures is one of units, at any length, and is not read as data. `recording/unit_rows.py` decides that.
- **Cost:** None.
- **Test:** `tests/recording/test_quantities.py::test_a_zone_or_unit_by_the_headings_is_honoured_or_refused`.
- **Script:** `import-ignores-a-row-of-units.py`.
- **Then:** A second tester had titles such as `Position, 53.1°N` refused. A foreign unit must now be the whole cell, in a row of units.
- **And then:** See [import-ignores-a-unit-among-other-words](import-ignores-a-unit-among-other-words.md).
