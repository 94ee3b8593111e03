# A population with three decimals was a thousand times too high

- **Found by:** A model tester.
- **How it showed:** `420.000` people were 420,000.
- **Cause:** Any mark before three digits was taken for thousands.
- **Fix:** Such a number is refused if its mark is the decimal mark of the row's position, as a point always is in
  GeoJSON. `DecimalMarks` would take it for decimals, but a count may as well be thousands.
- **Cost:** A list that uses one mark for both must be corrected.
- **Test:** `tests/places/test_lists.py::test_a_population_with_three_decimals_is_not_taken_for_thousands`.
- **Script:** None.
