# `import` dropped the offset of `Time (UTC+01:00 standard time)`

- **Found by:** A model tester, at dda43131, as a lead.
- **How it showed:** It asked for `--timezone`, and with `Europe/Berlin` summer times were an hour out. From reading the code, `(UTC+01:00 Berlin)` was fixed all year, and a zone in a row of units was ignored.
- **Cause:** "Standard" counted as the name of a zone, and an unlisted place as none.
- **Fix:** An offset holds unless a word after it may name a place. "Standard time" and "no DST" next to it name none. The time's cell in a row of units counts as part of its heading.
- **Cost:** An unusual remark after an offset needs `--timezone`.
- **Test:** `tests/recording/test_quantities.py::test_a_zone_or_unit_by_the_headings_is_honoured_or_refused`.
