# `import` refused sound files

- **Found by:** A model tester.
- **How it showed:** A `State Name` of `CO` was taken for a gas, and `(deg. C)` or `(OPC-N3)` for an unknown unit. No release
  had it.
- **Cause:** The fixes for misread files took any heading that ends in `name` for one of quantities, and knew too few
  remarks.
- **Fix:** Headings of places name no quantity, and those brackets are known.
- **Cost:** None.
- **Test:** `tests/recording/test_quantities.py::test_a_unit_is_found_under_any_usual_heading`.
- **Script:** `import-refuses-sound-files.py`.
