# One hazard in missed windows was told two or three times

- **Found by:** A model tester. It came with [the fix for telling it late](alert-in-missed-window-is-late.md).
- **How it showed:** On 2 s windows, after all nodes were killed for 26 s, three spells gave six or seven overlapping corrections.
- **Cause:** Each block told as much of a spell as had been filled in, and the next told it again, longer.
- **Fix:** A spell that borders on a missing window, or on the present, waits up to 10 s for the rest. Waiting for a checkpoint would make it late again.
- **Cost:** Up to 10 s, on windows shorter than that. A spell that takes longer to fill in still comes in growing pieces, each of which has news.
- **Test:** `tests/alerts/test_gaps.py::test_on_short_windows_a_spell_waits_some_seconds_for_the_rest_of_it_to_be_filled_in`.
- **Script:** `one-missed-spell-is-corrected-several-times.py`.
