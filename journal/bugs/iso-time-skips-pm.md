# A time with PM before its offset was read as AM

- **Found by:** A model tester, on 0.3.2.
- **How it showed:** `import` read `2025-06-16 09:00:00.000000 PM +00:00` as 09:00, without a word. So did the gateway's
  mapped JSON and the API. Those two also took `07.5` for 07:00:00.5 and `20270114110000Z` for 10:00, and the API took
  `2025-06-16+02:00` for 02:00.
- **Cause:** `datetime.fromisoformat` skips any text between six decimals and an offset, and one character without them.
- **Fix:** All three call `parse_iso`, which first matches the whole text against the forms that Python reads rightly.
- **A first form failed:** It refused a zone's name before its offset, as in `CET +0100`, which had been read rightly.
  A model tester found that, and `test_a_zones_name_may_come_before_its_offset` shows it.
- **Cost:** A device that writes AM or PM there has its messages refused and named, in the morning too.
- **Test:** `tests/recording/test_periods.py::test_unclear_times_are_refused`,
  `tests/gateway/test_payloads.py::test_a_bad_time_spoils_only_its_own_entry_and_is_named` and
  `tests/api/test_results.py::test_a_mistake_is_named`.
