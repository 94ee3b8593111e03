# `import` ignored a unit among other words

- **Found by:** Two model testers, at dda43131 and 1bf76c30. 4dece0a heeded no such row.
- **How it showed:** 41 under `°F avg` was 41 °C, and 0.05 under `ppm vol` was 0.05 µg/m³. `AQI` was passed over in a row that began with a date's format. The title `Units,ppb` converted only the column below it. A JSON pair with `AQI (US)` or `Â°F` was published as it was.
- **Cause:** A unit had to be the whole cell, and a title was read by place.
- **Fix:** `headings.unit_in_label` reads a cell, a title and a pair's text alike, with the remarks that a heading may have. Among other words, a unit that would change the value refuses it. A title's unit goes to the kinds that it fits or names.
- **Tried first:** Doubting any title with a unit that fits. That refused `Site, Kelvin Way` and `H2S in ppm`.
- **Cost:** A title such as `All gases in ppb` is refused until the heading has the unit, and so is the pair `[12, "AQI good"]`.
- **Test:** `tests/recording/test_quantities.py`: `test_a_row_of_units_may_have_further_words`, and the one after it.
- **Script:** `import-ignores-units-after-a-date-format.py`.
- **Then:** A third tester had titles with three cells or a figure ignored. Any row above the headings is now a title, unless its units line up with the columns (`test_a_title_of_any_shape_is_honoured_or_refused`).
- **Then:** A fourth had a row of units, two above the headings, read as a title, which gave one column another's unit. A row that lines up is no title at any height.
