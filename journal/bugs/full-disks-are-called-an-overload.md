# Two full disks were called an overload

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** `status` told all three nodes to get more cores, until a minute after there was room.
- **Cause:** Any window that was late with no break in the heartbeats counted.
- **Fix:** One for which a vote was refused does not.
- **Test:**
  `tests/node/test_loading.py::test_a_window_that_is_late_because_its_votes_were_refused_is_not_blamed_on_the_cores`
