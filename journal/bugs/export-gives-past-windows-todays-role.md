# An export gave past windows today's role

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** After two sensors swapped roles, an earlier window's `member` rows averaged 18.1, and its district 12.0.
- **Cause:** Roles, periods and types were joined from today's list, with the labels.
- **Fix:** They come from the list of each row's time, as coordinates do. A longer period has those of its start.
- **Cost:** A few sensors whose traits have changed are exported from whole blocks, which is slower.
- **Test:** `tests/report/test_agreement.py::test_an_export_has_the_traits_of_each_rows_time`
- **Script:** `export-gives-past-windows-todays-role.py`
