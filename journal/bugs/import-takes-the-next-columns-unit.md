# `import` gave a column the next one's unit

- **Found by:** A model tester, at 1a80009a. dbbfdd82 caused part of it.
- **How it showed:** In `battery,lat,lon,unit,no2,unit,o3`, 20 µg/m³ of NO₂ became 38.
- **Cause:** Any quantity before the first `unit`, however far, showed that units follow their values. Of adjacent columns of units, only two were compared.
- **Fix:** Only a quantity in the first group of columns shows that. One further back leaves both readings open, and all candidates must agree.
- **Cost:** Such a file with mixed units is refused until a heading is renamed.
- **Test:** `tests/recording/test_quantities.py::test_a_zone_or_unit_by_the_headings_is_honoured_or_refused`.
- **Script:** `import-takes-the-next-columns-unit.py`.
