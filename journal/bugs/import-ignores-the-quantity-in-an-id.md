# `import` took a humidity for PM2.5

- **Found by:** A model tester.
- **How it showed:** In Home Assistant's history, only the entity's id says what a row measures.
- **Cause:** Ids were not read for that.
- **Fix:** Under a heading such as `state` or `value`, an id that names a quantity counts as a column of quantities does.
- **Cost:** An id in another language still says nothing.
- **Test:** `tests/recording/test_quantities.py::test_an_id_that_names_another_quantity_is_refused_until_rows_are_chosen`.
- **Script:** None.
