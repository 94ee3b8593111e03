# One opening was told under several keys

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After a stall of 13 s, 7 of 20 steps came two or three times.
- **Cause:** Each window of the stall opened the alert, and each merge moved the step and its key.
- **Fix:** A window waits briefly for those before it, and a builder repeats its own undecided opening. A rare race
  remains: see `opening-moves-in-a-race.md`.
- **Test:**
  `tests/alerts/test_forks.py::test_windows_built_in_a_stall_give_an_opening_one_time_whichever_is_decided_first`
- **Script:** `stall-tells-one-step-under-several-keys.py`
