# Held messages counted again under new settings

- **Found by:** A model tester, at 1a80009a.
- **How it showed:** After an edit of `time` in `inputs.toml`, an exact 40 became an exact 45. The messages also had a kind that was not listed.
- **Cause:** After a restart, all of a held message was filed again, in the belief that dated readings would be known as repeats.
- **Fix:** A held message is saved with the settings of its time, and read by those unless they find nothing. At first it only named what had counted, and a second tester showed that this missed readings which counted later.
- **Cost:** Each saved message grows by its settings, some 100 bytes and more with many fields.
- **Test:** `tests/gateway/test_terms.py::test_what_counted_of_a_held_message_does_not_count_again_by_new_settings`.
- **Script:** `changed-settings-read-held-messages-again.py`.
- **Then:** A third tester added a field, and lost its held readings. The present settings now apply to each kind that the former do not find.
