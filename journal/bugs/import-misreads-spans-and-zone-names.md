# `import` misread spans, zone names and packed dates in silence

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** `2025-06-16 04-05`, `1000-1100` and one span a day were read as offsets. `%Z` was dropped, a pattern with
  no year gave 1900, and `2506160100` and `1606202501` passed as Unix time.
- **Cause:** The checks knew spans only with colons, and packed dates only with a long year first. `strptime` fills in
  what a pattern lacks.
- **Fix:** After a space, two ends of one form are an offset only if it stays while the time of day moves. Packed dates
  are known in each order. A pattern needs a year, `%I` needs `%p`, and `%Z` is UTC or GMT or is refused.
- **Attempt that failed:** Comparing the two ends by length also refused daily times such as `00:00 -0400`.
- **Limit:** A dozen or fewer numbers such as `1806160100` are as likely to be Unix time, and are read so.
  `2025-06-16T10:00-11:00` is ISO 8601, and is read so unless its end moves with its start.
- **Test:** `tests/recording/test_importer.py::test_a_time_that_only_looks_like_iso_or_unix_time_is_refused`, and the two
  that follow it.
- **Script:** `import-misreads-spans-and-zone-names.py`
- **Closed** for two-digit years too: see [reading-files.md](../reading-files.md).
