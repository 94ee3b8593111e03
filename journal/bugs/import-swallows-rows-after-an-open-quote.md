# A stray quote made later rows vanish

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** `import` exited 0 with 10 of 1,000 readings, as a note in the last column opened a quote. Ditto
  marks lost every other row, in sensor lists too.
- **Cause:** Arrow ends an open quote at the end of the file, and two stray quotes are valid CSV to any parser. Nobody
  looked at the column that held them.
- **Fix:** Both readers refuse a cell, in any column, whose lines have just the separators of a row. Other notes may
  still have several lines.
- **Tried and failed:** Refusing every line break would refuse spreadsheets' notes, and refusing cells with many
  separators would refuse descriptions from a GIS.
  The first fix counted on rows of full width, and a second model tester got shorter ones past it
  (`stray-quote-swallows-short-rows.py`).
- **Cost:** Unwanted columns are now read too.
- **Test:** `test_a_quote_that_takes_in_later_rows_is_refused`, `test_an_unusable_file_says_why`
- **Script:** `import-swallows-rows-after-an-open-quote.py`
