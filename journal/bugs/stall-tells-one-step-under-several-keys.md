# One opening was told under several keys

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After a stall of 13 s, 7 of 20 steps came two or three times.
- **Cause:** Each window of the stall opened the alert, and each merge moved the step and its key.
- **Fix:** A window waits briefly for those before it, and a builder repeats its own undecided opening. In 0.3.0 two
  builders could still each tell a step, since its key named its window. Now that ids never recur, it does not.
- **Test:**
  `tests/alerts/test_forks.py::test_windows_built_in_a_stall_give_an_opening_one_time_whichever_is_decided_first`, and
  `tests/alerts/test_delivery.py::test_a_step_that_two_builders_each_take_is_told_once`
- **Script:** `stall-tells-one-step-under-several-keys.py`
