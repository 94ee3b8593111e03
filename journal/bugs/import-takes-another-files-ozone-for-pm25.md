# `import` took another file's ozone for PM2.5

- **Found by:** A model tester.
- **How it showed:** A station's files, one for each pollutant, were imported together as one kind.
- **Cause:** Quantities were compared within each file, under five headings.
- **Fix:** They are compared across all files, under any heading made of the usual words. A quantity that is known to be
  another is refused even if it is the only one.
- **Cost:** None.
- **Test:** `tests/recording/test_quantities.py::test_another_quantity_is_refused_in_whichever_file`.
- **Script:** None.
