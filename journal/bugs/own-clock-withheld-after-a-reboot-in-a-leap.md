# A sensor with its own clock stayed withheld after a reboot in a long leap

- **Found by:** A model, in virtual stories, on unreleased 0.3.1.
- **How it showed:** A leap outlasted its size, and the gateway rebooted within it. The sensor's rightly stamped readings
  joined the last boot's reports, were retracted with them, and were never sent again.
- **Cause:** A report that two clocks had filled kept no times of arrival, which tell whose clock made a stamp.
- **Fix:** It keeps them for each sensor that only the later clock has heard.
- **Test:** `tests/gateway/test_exactly_once.py::test_all_that_a_retracted_leap_dated_gets_its_true_time`.
