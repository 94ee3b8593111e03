# On a full disk, a post got 503 although it had counted

- **Found by:** A model tester.
- **How it showed:** One undated post, repeated after each of twelve 503s, counted 13 times while an MQTT message waited for a setting.
- **Cause:** The answer waited for every input's held messages to be saved, after the post's readings had been filed.
- **Fix:** A post depends only on what is held of itself. Once readings with no time have counted it never gets 503: if its unlisted sensors cannot be kept it gets 422. A post that gets 503 is no longer held.
- **Test:** `tests/gateway/test_bad_disks.py`: `test_a_post_that_has_counted_gets_no_503_for_another_inputs_held_message`.
- **Script:** `full-disk-counts-posts-that-got-503.py`.
