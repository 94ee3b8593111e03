# `import` wrote a recording that `replay` refused

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** Two devices whose ids differ only in case became two spellings of one gateway.
- **Cause:** `import` skipped that check of a sensor list.
- **Fix:** It makes the check, and names `--gateway`.
- **Test:**
  `tests/recording/test_importer.py::test_it_refuses_ids_that_replay_would_take_for_two_spellings_of_a_gateway`.
- **Script:** `import-writes-a-recording-that-replay-refuses.py`
