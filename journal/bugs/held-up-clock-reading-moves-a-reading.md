# A gateway that was held up while reading its clocks moved a reading into the window before

- **Found by:** An existing test.
- **How it showed:** A test of placing failed once on busy cores, with nine readings in a window of ten.
- **Cause:** A clock's origin was taken from two readings up to 50 ms apart. It was 1.5 ms off, and so was a reading
  that lay on a window's edge.
- **Fix:** The two are read again unless they are within 0.1 ms.
- **Test:** `tests/gateway/test_clock.py::test_a_process_that_is_held_up_between_its_two_clocks_reads_them_again`.
