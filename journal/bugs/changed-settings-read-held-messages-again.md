# Held messages counted again under new settings

- **Found by:** A model tester, at 1a80009a.
- **How it showed:** After an edit of `time` in `inputs.toml`, an exact 40 became an exact 45. The messages also had a kind that was not listed.
- **Cause:** After a restart, all of a held message was filed again, in the belief that dated readings would be known as repeats.
- **Fix:** The message records each sensor and kind that counted whole, dated or not, and only the rest is taken.
- **Cost:** A few bytes for each held reading.
- **Test:** `tests/gateway/test_terms.py::test_what_counted_of_a_held_message_does_not_count_again_by_new_settings`.
- **Script:** `changed-settings-read-held-messages-again.py`.
