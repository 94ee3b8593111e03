# The mirror was sent the first store's session token

- **Found by:** A model tester.
- **How it showed:** With temporary keys under `[default]` and plain ones under `[mirror]`, the mirror refused every request.
- **Cause:** `[default]` was the parser's default section, whose lines all others inherit.
- **Fix:** No section inherits.
- **Cost:** A `[mirror]` that relied on an inherited key is refused, by name.
- **Test:** `tests/archive/test_stores.py::test_the_mirror_takes_its_own_keys_whole_or_else_the_default_ones`.
- **Script:** `mirror-is-sent-the-first-stores-session-token.py`.
