# After a leap of the clocks, a webhook got its last hour's messages again

- **Found by:** The history check, on 0.3.0, with seed 835.
- **How it showed:** The clocks leapt 40 days and were put right. Every recent message then came again, under its old key.
- **Cause:** By the leaped clock all the receipts were over a day old, and were dropped.
- **Fix:** When the clock has moved by over an hour since the newest receipt, their times move with it.
- **Test:** `tests/alerts/test_delivery.py::test_a_leap_of_the_clock_and_its_correction_repeat_nothing`
