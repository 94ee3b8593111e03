# `import` took `Time (US/Eastern)` for UTC

- **Found by:** A model tester, at 1a80009a.
- **How it showed:** So with `(+02:00)`, `(ET)` and `(KST)`, and it exited 0.
- **Cause:** Zones were known by a list.
- **Fix:** Any bracket may name a zone, unless it only describes the times' form or interval. A bare offset is honoured.
- **Cost:** A heading with an unusual remark needs `--timezone UTC`.
- **Test:** `tests/recording/test_quantities.py::test_a_zone_or_unit_by_the_headings_is_honoured_or_refused`.
- **Script:** `import-takes-a-named-zone-for-utc.py`.
