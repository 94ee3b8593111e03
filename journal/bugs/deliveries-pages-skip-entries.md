# The pages of deliveries skipped entries, or never ended

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With a slow Alertmanager, `next` pointed backwards.
- **Cause:** An entry had the time at which its round began, and the log was read as if sorted.
- **Fix:** An entry is dated as it is written, and each day is sorted as it is read.
- **Test:** `tests/alerts/test_delivery.py::test_deliveries_are_read_in_order_of_time_even_if_the_clock_stepped_back`
- **Script:** `deliveries-pages-skip-entries.py`
